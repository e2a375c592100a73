#include "api/http_module/tls_context.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <csignal>
#include <fstream>
#include <sstream>

namespace skylease::api {
namespace {

namespace ssl = boost::asio::ssl;

constexpr Duration reload_interval = 1s;

/// Returns nothing for a file that cannot be read.
std::string read_text(const std::filesystem::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

}  // namespace

TlsContext::TlsContext(TlsFiles files) : files_(std::move(files)) {
  load_files();
  thread_ = std::jthread(std::bind_front(&TlsContext::follow_files, this));
}

std::shared_ptr<ssl::context> TlsContext::get_context() const {
  const std::lock_guard lock(mutex_);
  return context_;
}

void TlsContext::follow_files(const std::stop_token& stop) {
  sigset_t signals;  // They are for the launcher's thread.
  sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!std::condition_variable_any().wait_for(lock, stop, reload_interval,
                                                 [&] { return stop.stop_requested(); })) {
    try {
      load_files();
    } catch (const std::runtime_error& error) {
      files_.report_error(fmt::format("keeping the previous certificate: {}", error.what()));
    }
  }
}

void TlsContext::load_files() {
  const std::pair contents(read_text(files_.certificate_path), read_text(files_.key_path));
  if (std::exchange(contents_, contents) == contents && get_context()) return;
  const auto context = std::make_shared<ssl::context>(ssl::context::tls_server);
  ::SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  // OpenSSL would otherwise ask the terminal.
  context->set_password_callback([](std::size_t, ssl::context::password_purpose) { return ""; });
  boost::system::error_code error;
  context->use_certificate_chain(boost::asio::buffer(contents.first), error);
  if (error) {
    throw std::runtime_error(fmt::format("--tls-certificate {}: expected a PEM certificate: {}",
                                         files_.certificate_path.string(), error.message()));
  }
  context->use_private_key(boost::asio::buffer(contents.second), ssl::context::pem, error);
  if (error || ::SSL_CTX_check_private_key(context->native_handle()) != 1) {
    throw std::runtime_error(
        fmt::format("--tls-key {}: expected the unencrypted PEM key of the certificate in {}",
                    files_.key_path.string(), files_.certificate_path.string()));
  }
  const std::lock_guard lock(mutex_);
  context_ = context;
}

}  // namespace skylease::api
