#include "history/segments.hpp"

#include <gmock/gmock.h>

#include "core/errors.hpp"
#include "core/random.hpp"
#include "history/file_io.hpp"
#include "history/history_reader.hpp"
#include "history/history_writer.hpp"
#include "history/packed_records.hpp"
#include "history/recording_gaps.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/service/retention.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::runtime {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr NodeAddress terminal_host{Role::terminal_host, 0};
constexpr NodeAddress controller{Role::controller, 0};

/// A state directory with one node, whose demand rows carry the start of their segment.
class Machine {
 public:
  explicit Machine(NodeAddress node, RetentionLimits limits = {}) : node_(node), limits_(limits) {
    directory_.create("scenario");
    std::filesystem::create_directory(history::get_segments_path(get_root()));
    restart_launcher();
  }

  const std::filesystem::path& get_root() const { return directory_.get_root(); }
  void restart_launcher() { store_.emplace(directory_, limits_); }

  void record_segment(Time start, Time end, std::size_t padding_bytes = 0) {
    HistoryWriter writer(directory_.find_unused_history_path(node_));
    history::write_file(get_root() / "history/padding", std::string(padding_bytes, ' '));
    const std::uint64_t number = store_->open_segment();
    writer.add_record(DemandRecord{start});
    writer.add_marker(history::BlockType::opening_marker);
    writer.add_record(DemandRecord{start + 1s});
    writer.add_marker(history::BlockType::closing_marker);
    writer.add_record(DemandRecord{start + 2s});
    writer.close();
    store_->complete_segment(number, {.end = end, .start = start});
  }

 private:
  NodeAddress node_;
  RetentionLimits limits_;
  TemporaryDirectory parent_;
  ClusterDirectory directory_{parent_.get_path() / "state"};
  std::optional<SegmentStore> store_;
};

std::vector<std::pair<Time, Time>> list_spans(const std::vector<std::filesystem::path>& roots) {
  std::vector<std::pair<Time, Time>> spans;
  for (const history::Window& window : history::list_windows(roots))
    spans.emplace_back(window.start, window.end);
  return spans;
}

TEST(SegmentsTest, JoinedFilesKeepOnlyTheOuterOpeningAndClosingRows) {
  Machine machine(terminal_host);
  for (const Time start : {0s, 10s, 20s}) machine.record_segment(start, start + 10s);
  const RunHistory run = load_window(history::list_windows(std::vector{machine.get_root()}).at(0));
  std::vector<Time> times;
  HistoryReader(run.files.at(0)).visit_rows<DemandRecord>([&](const DemandRecord& row) {
    times.push_back(row.time);
  });
  EXPECT_THAT(times, ElementsAre(0s, 1s, 11s, 21s, 22s));
}

TEST(SegmentsTest, PackHoldsOnlyClosedSmallFilesAndListsTheSameRows) {
  const TemporaryDirectory parent;
  const OutputDirectory segment(parent.get_path() / "segment");
  segment.create("scenario");
  const auto get_path = [&](Role role, std::uint32_t index) {
    return segment.get_history_path({role, index}, 0);
  };
  const auto write_rows = [](HistoryWriter&& writer, std::uint64_t row_count) {
    for (std::uint64_t row = 0; row < row_count; ++row)
      writer.add_record(DemandRecord{Time(mix_bits(row) >> 8)});
    writer.close();
  };
  write_rows(HistoryWriter(get_path(Role::access_node, 0)), 3);
  write_rows(HistoryWriter(get_path(Role::access_node, 1)), 20'000);
  write_rows(HistoryWriter(get_path(Role::terminal_host, 0)), 5);
  history::write_file(get_path(Role::access_node, 2), history::encode_file_header());
  const auto count_rows = [&] {
    std::vector<int> row_counts;
    for (const RecordFile& file : segment.list_record_files()) {
      int& row_count = row_counts.emplace_back();
      HistoryReader(file).visit_rows<DemandRecord>([&](const DemandRecord&) { ++row_count; });
    }
    return row_counts;
  };
  const std::string packed_contents = history::read_file(get_path(Role::access_node, 0));

  history::pack_record_files(segment);
  const std::filesystem::path pack_path = segment.get_root() / "history" / history::pack_name;
  EXPECT_THAT(history::read_pack(pack_path),
              ElementsAre(FieldsAre("access-node-0.0.records", packed_contents)));
  EXPECT_FALSE(std::filesystem::exists(get_path(Role::access_node, 0)));
  EXPECT_THAT(count_rows(), ElementsAre(3, 20'000, 0, 5));

  // A crash can precede the removal of a packed file.
  history::write_file(get_path(Role::access_node, 0), packed_contents);
  EXPECT_THAT(count_rows(), ElementsAre(3, 20'000, 0, 5));
  std::filesystem::resize_file(pack_path, 30);
  EXPECT_THROW(count_rows(), InputError);
}

TEST(SegmentsTest, WindowsEndAtARestartAMissingSegmentAndTenMinutes) {
  Machine machine(terminal_host);
  machine.record_segment(0min, 1min);
  machine.restart_launcher();
  for (Time start = 1min; start < 16min; start += 1min) machine.record_segment(start, start + 1min);
  std::filesystem::remove_all(history::get_segment_directory(machine.get_root(), 4).get_root());
  EXPECT_THAT(list_spans({machine.get_root()}),
              ElementsAre(FieldsAre(0min, 1min), FieldsAre(1min, 2min), FieldsAre(3min, 6min),
                          FieldsAre(6min, 16min)));
}

TEST(SegmentsTest, SegmentsAreLinkedAcrossWindowsButNotAcrossRestarts) {
  Machine machine(terminal_host);
  for (const Time start : {0min, 6min}) machine.record_segment(start, start + 6min);
  machine.restart_launcher();
  machine.record_segment(13min, 14min);
  Machine ground(controller);
  ground.record_segment(1s, 14min);
  std::vector<std::tuple<Time, bool, bool, bool>> links;
  for (const auto& each :
       link_segments(history::list_windows(std::vector{machine.get_root(), ground.get_root()}))) {
    links.emplace_back(each.summary.start, each.continues_previous, each.is_continued,
                       each.precedes_gap);
  }
  EXPECT_THAT(
      links,
      ElementsAre(FieldsAre(0min, false, true, false), FieldsAre(1s, false, false, false),
                  FieldsAre(6min, true, false, true), FieldsAre(13min, false, false, false)));
}

TEST(SegmentsTest, WindowsContinueWhileAnotherTerminalMachineIsDown) {
  Machine first(terminal_host);
  Machine second({Role::terminal_host, 1});
  first.record_segment(0s, 10s);
  first.restart_launcher();
  first.record_segment(20s, 30s);
  second.record_segment(0s, 31s);
  const std::vector roots = {first.get_root(), second.get_root()};
  ASSERT_THAT(list_spans(roots),
              ElementsAre(FieldsAre(0s, 10s), FieldsAre(10s, 20s), FieldsAre(20s, 30s)));
  const auto windows = history::list_windows(roots);
  EXPECT_THAT(load_window(windows[1]).unrecorded_hosts, ElementsAre(0));
  EXPECT_THAT(load_window(windows[2]).unrecorded_hosts, ElementsAre());
  EXPECT_THAT(history::list_recording_gaps(roots, windows).at(0),
              FieldsAre(first.get_root(), 10s, 20s, "segment 2 is incomplete or deleted", true,
                        testing::SizeIs(2)));
}

std::vector<std::pair<Time, Time>> list_gaps_that_prevent_a_pass(
    const std::vector<std::filesystem::path>& roots) {
  std::vector<std::pair<Time, Time>> spans;
  for (const auto& gap : history::list_recording_gaps(roots, history::list_windows(roots))) {
    if (gap.prevents_pass) spans.emplace_back(gap.start, gap.end);
  }
  return spans;
}

TEST(SegmentsTest, OnlyAMachineForControllersCanStartLateAndEndEarly) {
  Machine complete(terminal_host);
  Machine replaced({Role::terminal_host, 1});
  Machine joined(controller);
  complete.record_segment(0s, 30s);
  replaced.record_segment(10s, 20s);
  joined.record_segment(10s, 20s);
  EXPECT_THAT(list_gaps_that_prevent_a_pass({complete.get_root(), joined.get_root()}),
              ElementsAre());
  EXPECT_THAT(list_gaps_that_prevent_a_pass({complete.get_root(), replaced.get_root()}),
              ElementsAre(FieldsAre(0s, 10s), FieldsAre(20s, infinite_time)));
}

TEST(SegmentsTest, TheOnlyTerminalMachineHasAGapWhileAnotherMachineRecords) {
  Machine terminals(terminal_host);
  Machine controllers(controller);
  terminals.record_segment(0s, 10s);
  controllers.record_segment(0s, 30s);
  EXPECT_THAT(list_gaps_that_prevent_a_pass({terminals.get_root(), controllers.get_root()}),
              ElementsAre(FieldsAre(10s, infinite_time)));
}

TEST(SegmentsTest, TerminalsOfACrashedMachineHoldFloorsOnlyUntilSoonAfterItsLastRows) {
  Machine crashed(terminal_host);
  Machine running({Role::terminal_host, 1});
  crashed.record_segment(0s, 10s);
  running.record_segment(0s, 100s);
  HistoryWriter writer(
      history::get_segment_directory(crashed.get_root(), 2).get_history_path(terminal_host, 0));
  writer.add_record(GeneratorLagRecord{30s});
  writer.flush();
  const auto windows = history::list_windows(std::vector{crashed.get_root(), running.get_root()});
  EXPECT_THAT(windows.at(1).unobserved_periods, ElementsAre(FieldsAre(10s, 42'240ms)));
}

TEST(SegmentsTest, TerminalsOfAReplacedMachineCanHoldFloorsUntilItsFirstSegment) {
  Machine replaced(terminal_host);
  Machine running({Role::terminal_host, 1});
  replaced.record_segment(60s, 100s);
  running.record_segment(0s, 100s);
  const auto windows = history::list_windows(std::vector{replaced.get_root(), running.get_root()});
  EXPECT_THAT(windows.at(0).unobserved_periods, testing::Contains(FieldsAre(0s, 62s)));
}

TEST(SegmentsTest, MissingFileOfATerminalHostInOneSegmentIsAnError) {
  Machine machine(terminal_host);
  for (const Time start : {0s, 10s, 20s}) machine.record_segment(start, start + 10s);
  std::filesystem::remove(
      history::get_segment_directory(machine.get_root(), 2).get_history_path(terminal_host, 0));
  EXPECT_THROW(load_window(history::list_windows(std::vector{machine.get_root()}).at(0)),
               InputError);
}

TEST(SegmentsTest, FaultThatSpansWindowsIsListedOnce) {
  const auto make_window = [](Time start, std::vector<FaultRecord> faults) {
    return history::Window{
        start, start + 10s, {{{OutputDirectory(""), {.faults = std::move(faults)}}}}};
  };
  const FaultRecord ended{1s, 12s, "kill", "a"};
  const std::vector windows = {
      make_window(0s, {{1s, infinite_time, "kill", "a"}, {2s, infinite_time, "cut", "b"}}),
      make_window(10s, {ended})};
  EXPECT_THAT(join_faults(windows), ElementsAre(FaultRecord{2s, 10s, "cut", "b"}, ended));
}

TEST(SegmentsTest, SizeLimitCountsTheSegmentsOfEarlierSessions) {
  Machine machine(terminal_host, {.history_mib = 1});
  for (Time start = 0s; start < 6s; start += 1s) {
    machine.record_segment(start, start + 1s, 400'000);
    if (start == 4s) machine.restart_launcher();
  }
  EXPECT_THAT(list_spans({machine.get_root()}), ElementsAre(FieldsAre(4s, 5s), FieldsAre(5s, 6s)));
}

TEST(SegmentsTest, NodesOfAMachineAreDeadWhereItHasNoHistory) {
  Machine edge(terminal_host);
  Machine ground(controller);
  edge.record_segment(0s, 30s);
  ground.record_segment(0s, 10s);
  ground.restart_launcher();
  ground.record_segment(15s, 29s);
  const auto windows = history::list_windows(std::vector{ground.get_root(), edge.get_root()});
  ASSERT_EQ(windows.size(), 1);
  EXPECT_THAT(load_window(windows[0]).summary.faults,
              ElementsAre(FaultRecord{10s, 15s, "kill", "controller-0", controller}));
}

}  // namespace
}  // namespace skylease::runtime
