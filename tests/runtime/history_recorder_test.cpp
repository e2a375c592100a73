#include "runtime/node/history_recorder.hpp"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <sstream>

#include "history/history_reader.hpp"
#include "runtime/node/background_logging.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::runtime {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HistoryRecorderTest : public testing::Test {
 protected:
  static constexpr std::size_t max_backlog_bytes = 1 << 20;

  /// No later write runs until the result is set or destroyed.
  std::promise<void> stall_output() {
    std::promise<void> stall;
    thread.submit_task(0, [end = stall.get_future().share()] { end.wait(); });
    return stall;
  }

  void wait_for_output() {
    thread.wait_for_task(thread.submit_task(0, [] {}));
  }

  std::vector<std::uint64_t> read_sequences(const char* name, Role role = Role::access_node) {
    const RecordFile file{.node = {role, 0}, .path = directory.get_path() / name};
    std::vector<std::uint64_t> sequences;
    HistoryReader(file).visit_rows<PlanRecord>(
        [&](const PlanRecord& plan) { sequences.push_back(plan.sequence); });
    return sequences;
  }

  /// Returns whether `plan` would survive a kill.
  bool record_plan(PlanRecord plan, Time now = 0s, bool has_timer = true) {
    plan.sequence = ++plan_count;
    recorder.get_writer().add_record(plan);
    recorder.write_due_rows(now, has_timer);
    wait_for_output();
    return read_sequences("first").size() == plan_count;
  }

  TemporaryDirectory directory;
  TaskThread thread{max_backlog_bytes};
  HistoryRecorder recorder{thread, Role::access_node, directory.get_path() / "first"};
  std::uint64_t plan_count = 0;
};

TEST_F(HistoryRecorderTest, DefersOnlyPlansThatRepeatTheAcceptedTerm) {
  EXPECT_TRUE(record_plan({.term = 2}));
  EXPECT_FALSE(record_plan({.term = 2}));
  EXPECT_TRUE(record_plan({.term = 2, .region = RegionId{1}}));
  EXPECT_TRUE(record_plan({.term = 3}));
  EXPECT_TRUE(record_plan({.term = 2, .result = PlanResult::stale_term}));
  EXPECT_FALSE(record_plan({.term = 3}));
  // The checker must see each accepted stale term.
  EXPECT_TRUE(record_plan({.term = 2}));
  EXPECT_TRUE(record_plan({.term = 2}));
}

TEST_F(HistoryRecorderTest, WritesDeferredRowsAfterASecondOrBeforeSleeping) {
  EXPECT_TRUE(record_plan({.term = 1}));
  EXPECT_FALSE(record_plan({.term = 1}, 900ms));
  EXPECT_TRUE(record_plan({.term = 1}, 1s));
  EXPECT_TRUE(record_plan({.term = 1}, 1s, /*has_timer=*/false));
}

TEST_F(HistoryRecorderTest, StalledDiskBlocksNoCallAndLosesNoRow) {
  std::promise<void> stall = stall_output();
  recorder.get_writer().add_record(PlanRecord{.term = 1, .sequence = 1});
  recorder.write_due_rows(0s, /*has_timer=*/true);
  recorder.get_writer().add_record(PlanRecord{.term = 1, .sequence = 2});
  recorder.rotate_file(directory.get_path() / "second");
  recorder.get_writer().add_record(PlanRecord{.term = 1, .sequence = 3});
  EXPECT_TRUE(recorder.is_rotating());
  EXPECT_THAT(read_sequences("first"), IsEmpty());

  stall.set_value();
  recorder.close_file();
  EXPECT_FALSE(recorder.is_rotating());
  // The reader requires an end marker in the file of a terminal host.
  EXPECT_THAT(read_sequences("first", Role::terminal_host), ElementsAre(1, 2));
  EXPECT_THAT(read_sequences("second", Role::terminal_host), ElementsAre(3));
}

TEST_F(HistoryRecorderTest, FullBacklogBlocksUntilTheDiskResumes) {
  std::promise<void> stall = stall_output();
  thread.submit_task(max_backlog_bytes, [] {});
  auto submission = std::async(std::launch::async, [&] { thread.submit_task(1, [] {}); });
  EXPECT_EQ(submission.wait_for(20ms), std::future_status::timeout);
  stall.set_value();
  submission.get();
}

TEST_F(HistoryRecorderTest, ClosingReportsAFailedFile) {
  recorder.rotate_file(directory.get_path() / "missing/second");
  EXPECT_THAT([&] { recorder.close_file(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("missing/second")));
}

TEST_F(HistoryRecorderTest, RecordingResumesInTheFileAfterAFullDisk) {
  recorder.rotate_file("/dev/full");
  recorder.get_writer().add_record(PlanRecord{.sequence = 1});
  recorder.rotate_file(directory.get_path() / "third");
  wait_for_output();
  EXPECT_TRUE(recorder.is_failing());

  recorder.get_writer().add_record(PlanRecord{.sequence = 2});
  recorder.rotate_file(directory.get_path() / "fourth");
  recorder.close_file();
  EXPECT_FALSE(recorder.is_failing());
  EXPECT_THAT(read_sequences("third", Role::terminal_host), ElementsAre(2));
}

TEST_F(HistoryRecorderTest, StalledDiskDelaysLogMessages) {
  std::ostringstream log;
  spdlog::sink_ptr& sink = spdlog::default_logger_raw()->sinks().front();
  const auto original = std::exchange(sink, std::make_shared<spdlog::sinks::ostream_sink_mt>(log));
  {
    const BackgroundLogging logging(thread);
    const std::promise<void> stall = stall_output();
    spdlog::critical("term {}", 7);
    EXPECT_THAT(log.str(), IsEmpty());
  }
  wait_for_output();
  sink = original;
  EXPECT_THAT(log.str(), testing::HasSubstr("term 7"));
}

}  // namespace
}  // namespace skylease::runtime
