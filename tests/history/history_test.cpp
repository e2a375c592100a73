#include <gmock/gmock.h>

#include <cstdlib>

#include "core/errors.hpp"
#include "core/random.hpp"
#include "history/file_io.hpp"
#include "history/history_reader.hpp"
#include "history/history_writer.hpp"
#include "history/output_directory.hpp"

namespace skylease::history {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr NodeAddress host = {Role::terminal_host, 3};
constexpr NodeAddress satellite = {Role::access_node, 17};

template <typename Record>
class RoundTripTest : public testing::Test {};
using RecordTypes = testing::Types<AdmissionRecord, DemandRecord, LinkRecord, GrantRecord,
                                   PlanRecord, EpochRecord, GeneratorLagRecord>;
TYPED_TEST_SUITE(RoundTripTest, RecordTypes);

TYPED_TEST(RoundTripTest, RestoresValuesOfEveryMagnitudeInOrder) {
  Random random(1);
  std::vector<TypeParam> rows(2 * max_block_rows + 3);
  visit_columns<TypeParam>([&](auto get_field) {
    for (TypeParam& row : rows) {
      using Field = std::remove_reference_t<decltype(get_field(row))>;
      get_field(row) = static_cast<Field>(random.draw_bits() >> random.draw_index(64));
    }
  });
  RecordFile file{.node = host};
  HistoryWriter writer(&file.contents);
  for (const TypeParam& row : rows) writer.add_record(row);
  writer.close();

  std::size_t index = 0;
  HistoryReader(file).visit_rows<TypeParam>([&](const TypeParam& row) {
    EXPECT_EQ(Schema<TypeParam>::tie_columns(row), Schema<TypeParam>::tie_columns(rows.at(index)));
    ++index;
  });
  EXPECT_EQ(index, rows.size());
}

std::string write_two_blocks() {
  std::string contents;
  HistoryWriter writer(&contents);
  writer.add_record(PlanRecord{.term = 1});
  writer.flush();
  writer.add_record(PlanRecord{.term = 2});
  writer.close();
  return contents;
}

std::size_t count_plans(const RecordFile& file) {
  std::size_t row_count = 0;
  HistoryReader(file).visit_rows<PlanRecord>([&](const PlanRecord&) { ++row_count; });
  return row_count;
}

TEST(RecordFileTest, TruncationIsAnErrorOnlyForATerminalHost) {
  const std::string contents = write_two_blocks();
  std::vector<std::size_t> row_counts;
  for (std::size_t size = 0; size < contents.size(); ++size) {
    EXPECT_THROW(count_plans({.node = host, .contents = contents.substr(0, size)}), InputError);
    row_counts.push_back(count_plans({.node = satellite, .contents = contents.substr(0, size)}));
  }
  row_counts.erase(std::unique(row_counts.begin(), row_counts.end()), row_counts.end());
  EXPECT_THAT(row_counts, testing::ElementsAre(0, 1, 2));
}

TEST(RecordFileTest, EveryFlippedBitIsAnError) {
  const std::string contents = write_two_blocks();
  for (std::size_t bit = 0; bit < 8 * contents.size(); ++bit) {
    RecordFile file{.node = satellite, .contents = contents};
    file.contents[bit / 8] ^= 1 << bit % 8;
    EXPECT_THAT([&] { count_plans(file); }, ThrowsMessage<InputError>(HasSubstr("access-node-17")));
  }
}

TEST(RecordFileTest, VersionOneRowsAreReadWithoutTheLaterColumns) {
  RecordFile file{.node = satellite, .contents = std::string("SKYH\1\0\0\0", 8)};
  append_block(BlockType::admissions, 1, "\2\4\6\10\2\2", file.contents);
  append_block(BlockType::epochs, 1, "\2\4\6\10\12\14\2", file.contents);
  const HistoryReader reader(file);
  AdmissionRecord admission;
  reader.visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) { admission = row; });
  EXPECT_EQ(admission.min_rate_bps, 4);
  EXPECT_EQ(admission.reason, AdmissionReason::unprotected);
  EXPECT_EQ(admission.admission_epoch, 0);
  EpochRecord pass;
  reader.visit_rows<EpochRecord>([&](const EpochRecord& row) { pass = row; });
  EXPECT_TRUE(pass.missed);
}

TEST(RecordFileTest, VersionTwoAdmissionsHaveTheDefaultServiceClass) {
  RecordFile file{.node = satellite, .contents = std::string("SKYH\2\0\0\0", 8)};
  append_block(BlockType::admissions, 1, "\2\4\6\10\2\2\2\16", file.contents);
  AdmissionRecord admission;
  HistoryReader(file).visit_rows<AdmissionRecord>(
      [&](const AdmissionRecord& row) { admission = row; });
  EXPECT_EQ(admission.admission_epoch, 7);
  EXPECT_EQ(admission.weight, 1);
  EXPECT_EQ(admission.max_links, 0);
}

TEST(RecordFileTest, VersionFourRowsHaveNoUplink) {
  RecordFile file{.node = satellite, .contents = std::string("SKYH\4\0\0\0", 8)};
  append_block(BlockType::admissions, 1, "\2\4\6\10\2\2\2\16\20\2\6\2\2", file.contents);
  append_block(BlockType::demand, 1, "\2\4\6", file.contents);
  const HistoryReader reader(file);
  AdmissionRecord admission;
  reader.visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) { admission = row; });
  EXPECT_EQ(admission.get_rates(), (ContractRates{4, 8, 0, 0}));
  DemandRecord demand;
  reader.visit_rows<DemandRecord>([&](const DemandRecord& row) { demand = row; });
  EXPECT_EQ(demand.demand_bps, 3);
  EXPECT_EQ(demand.uplink_demand_bps, 0);
}

TEST(RecordFileTest, VersionFourTerminalsHaveTheDefaultType) {
  RecordFile file{.node = satellite, .contents = std::string("SKYH\4\0\0\0", 8)};
  append_block(BlockType::external, 1, "\2\4\6\10\12\2\2\2", file.contents);
  ExternalRecord terminal;
  HistoryReader(file).visit_rows<ExternalRecord>(
      [&](const ExternalRecord& row) { terminal = row; });
  EXPECT_EQ(terminal.terms.min_rate_bps, 5);
  EXPECT_EQ(terminal.terminal_type_number, 0);
}

TEST(RunSummaryTest, SurvivesSerializationAndMergesWithoutDuplicateFaults) {
  const FaultRecord cut = {1s,        infinite_time, "cut",  "controller:0.1",
                           satellite, RegionId{2},   {host}, false};
  const FaultRecord rerequest = {2s, 2s, "rerequest", "population:ferries"};
  const RunSummary share = {30s, true, "price", {"late"}, 7, {1, 2, 3, 4}, 5, {cut, rerequest}};
  RunSummary total = parse_run_summary(serialize_run_summary(share));
  EXPECT_EQ(serialize_run_summary(total), serialize_run_summary(share));
  merge_run_summary(share, total);
  EXPECT_EQ(total.faults, share.faults);
  EXPECT_EQ(total.process_count, 14);
  EXPECT_EQ(total.cpu_cores.gateways, 6);
  EXPECT_THAT([] { parse_run_summary(R"({"version": 2})"); },
              ThrowsMessage<InputError>(HasSubstr("version is 2")));
  EXPECT_THROW(parse_run_summary(R"({"version": 1})"), InputError);
}

class OutputDirectoryTest : public testing::Test {
 protected:
  static fs::path create_temporary_directory() {
    std::string path = fs::temp_directory_path() / "skylease-history-XXXXXX";
    SKYLEASE_ASSERT(mkdtemp(path.data()) != nullptr);
    return path;
  }

  void TearDown() override { fs::remove_all(root); }

  fs::path root = create_temporary_directory();
  OutputDirectory output{root};
};

TEST_F(OutputDirectoryTest, FlushedRowsOutliveAWriterThatIsNeverClosed) {
  output.create("scenario");
  {
    HistoryWriter writer(output.get_history_path(satellite, 12));
    writer.add_record(PlanRecord{});
    writer.flush();
    writer.add_record(PlanRecord{});
  }
  const std::vector<RecordFile> files = output.list_record_files();
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files[0].node, satellite);
  EXPECT_EQ(files[0].incarnation, 12);
  EXPECT_EQ(count_plans(files[0]), 1);
}

TEST_F(OutputDirectoryTest, NewRunRemovesOnlyTheFilesOfAnEarlierRun) {
  output.create("first");
  HistoryWriter(output.get_history_path(host, 0)).close();
  output.write_summary({});
  write_file(root / "notes.txt", "text");
  output.create("second");
  EXPECT_EQ(output.read_serialized_scenario(), "second");
  EXPECT_TRUE(output.list_record_files().empty());
  EXPECT_THROW(output.read_summary(), InputError);
  EXPECT_EQ(read_file(root / "notes.txt"), "text");
}

TEST_F(OutputDirectoryTest, RefusesToRemoveADataDirectoryThatNoRunCreated) {
  fs::create_directory(root / "data");
  write_file(root / "data/towns.csv", "text");
  EXPECT_THROW(output.create("scenario"), InputError);
  EXPECT_EQ(read_file(root / "data/towns.csv"), "text");
}

TEST_F(OutputDirectoryTest, ReaderKeepsNoContinuationOpen) {
  RecordFile file{.node = {Role::terminal_host, 0}, .path = root / "first"};
  HistoryWriter writer(file.path);
  constexpr int rotation_count = 20;
  for (int index = 0; index < rotation_count; ++index) {
    writer.add_record(DemandRecord{});
    writer.add_marker(history::BlockType::closing_marker);
    writer.close();
    writer = HistoryWriter(file.continuation_paths.emplace_back(root / std::to_string(index)));
    writer.add_marker(history::BlockType::opening_marker);
  }
  writer.close();
  const auto count_open_files = [] {
    return std::distance(fs::directory_iterator("/proc/self/fd"), {});
  };
  const auto expected_count = count_open_files();
  const HistoryReader reader(file);
  int row_count = 0;
  reader.visit_rows<DemandRecord>([&](const DemandRecord&) { ++row_count; });
  EXPECT_EQ(row_count, rotation_count);
  EXPECT_EQ(count_open_files(), expected_count);
}

}  // namespace
}  // namespace skylease::history
