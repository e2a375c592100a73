#include "runtime/hosts/history_transfer.hpp"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <asio/ip/tcp.hpp>
#include <future>

#include "history/file_io.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::runtime {
namespace {

class HistoryTransferTest : public testing::Test {
 protected:
  static Endpoint find_free_endpoint() {
    asio::io_context io;
    const auto address = asio::ip::address_v4::loopback();
    return {address.to_uint(), asio::ip::tcp::acceptor(io, {address, 0}).local_endpoint().port()};
  }

  auto start_collector() const {
    return std::async(std::launch::async, receive_histories, options, destination.get_path());
  }

  TemporaryDirectory source;
  TemporaryDirectory destination;
  TransferOptions options{find_free_endpoint(), generate_key(), {"first", "second"}};
};

TEST_F(HistoryTransferTest, CopiesResultsButNoKeys) {
  const std::string contents(2'500'000, 'x');
  source.write_file("history/large", contents);
  source.write_file("logs/empty", "");
  source.write_file("cluster/keys/secret", "key");
  auto missing_hosts = start_collector();
  send_history(options, 1, source.get_path());
  EXPECT_THAT(missing_hosts.get(), testing::IsEmpty());
  const auto copy = destination.get_path() / "hosts/second";
  EXPECT_EQ(history::read_file(copy / "history/large"), contents);
  EXPECT_EQ(history::read_file(copy / "logs/empty"), "");
  EXPECT_FALSE(std::filesystem::exists(copy / "cluster"));
}

TEST_F(HistoryTransferTest, HostWithoutRecordsGetsAnEmptyHistoryDirectory) {
  source.write_file("run.json", "{}");
  auto missing_hosts = start_collector();
  send_history(options, 1, source.get_path());
  EXPECT_THAT(missing_hosts.get(), testing::IsEmpty());
  EXPECT_TRUE(std::filesystem::is_directory(destination.get_path() / "hosts/second/history"));
}

TEST_F(HistoryTransferTest, SilentConnectionsDoNotBlockAHost) {
  // Several threads log at once, and TSan cannot see the guard of the library's first use.
  spdlog::default_logger_raw();
  source.write_file("run.json", "{}");
  options.timeout = 20s;
  auto missing_hosts = start_collector();
  asio::io_context io;
  std::vector<asio::ip::tcp::socket> silent_sockets;
  while (silent_sockets.size() < 48) {
    asio::ip::tcp::socket socket(io);
    std::error_code error;
    socket.connect({asio::ip::address_v4::loopback(), options.collector.port}, error);
    if (!error) silent_sockets.push_back(std::move(socket));
  }
  send_history(options, 1, source.get_path());
  EXPECT_THAT(missing_hosts.get(), testing::IsEmpty());
}

TEST_F(HistoryTransferTest, StoresNothingFromAHostWithAnotherKey) {
  source.write_file("run.json", "{}");
  options.timeout = 600ms;
  auto missing_hosts = start_collector();
  options.run_key = generate_key();
  EXPECT_THROW(send_history(options, 1, source.get_path()), std::runtime_error);
  EXPECT_THAT(missing_hosts.get(), testing::ElementsAre("second"));
}

}  // namespace
}  // namespace skylease::runtime
