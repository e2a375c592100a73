#include "fuzz/byte_reader.hpp"
#include "fuzz/targets.hpp"
#include "history/history_reader.hpp"
#include "history/history_writer.hpp"
#include "raft/log_file.hpp"
#include "runtime/network/authenticator.hpp"
#include "scenario/element_file.hpp"
#include "scenario/scenario.hpp"
#include "scenario/site_file.hpp"
#include "storage/checksummed_records.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::fuzz {
namespace {

constexpr NodeAddress controller{Role::controller, 0};
constexpr NodeAddress access_node{Role::access_node, 0};
constexpr NodeAddress gateway{Role::gateway, 0};

const TemporaryDirectory& get_temporary_directory() {
  static const TemporaryDirectory directory;
  return directory;
}

Scenario make_seed_scenario() {
  return parse_scenario(R"(
    shells = [{ satellites = 2 }]
    gateways = [{ lat_deg = 0, lon_deg = 0 }]
    ground_cells = [{ lat_deg = 0, lon_deg = 0 }]
    populations = [{ kind = "train", count = 4, route = [[0, 0], [1, 1]] }]
    fades = [{ blocked = true, area = { lat_deg = 0, lon_deg = 0, radius_km = 1 } }]
    relay = [{ delay_ms = [20, 80] }]
    faults = [{ at_s = 1, action = "kill", target = "cell:*" }])");
}

template <typename... Records>
void decode_all_rows(const HistoryReader& reader) {
  (reader.visit_rows<Records>([](const Records&) {}), ...);
}

}  // namespace

void fuzz_scenario(std::string_view input) {
  // Without separators and escapes, no `path` or `include` leaves the temporary directory.
  if (input.find_first_of("/\\") != std::string_view::npos) return;
  const Scenario scenario = parse_scenario(input, get_temporary_directory().get_path());
  std::uint64_t user_count = 0;
  for (const PopulationSpec& population : scenario.populations) user_count += population.count;
  constexpr std::size_t max_fast_count = 100;
  if (user_count > max_fast_count || scenario.satellites.size() > max_fast_count) return;
  SKYLEASE_ASSERT(deserialize_scenario(serialize_scenario(scenario)).faults == scenario.faults);
  make_world(scenario);
}

void fuzz_stored_scenario(std::string_view input) { deserialize_scenario(input); }

std::string make_stored_scenario_seed() { return serialize_scenario(make_seed_scenario()); }

void fuzz_element_file(std::string_view input) {
  std::vector<SkippedRecord> skipped;
  read_element_file(get_temporary_directory().write_file("elements", input), skipped);
}

void fuzz_site_file(std::string_view input) {
  const auto file = input::read_text_file(get_temporary_directory().write_file("sites", input));
  const std::vector<input::Column> columns = input::make_site_columns();
  std::vector<SkippedRecord> skipped;
  std::vector<input::Feature> features = input::read_site_file(file, columns, skipped).features;
  input::parse_weights(features, skipped);
  input::apply_site_filter({.max_count = 2}, features, skipped);
  for (input::Feature& feature : features) {
    if (feature.is_line) input::normalize_route(feature.points);
  }
}

void fuzz_network_file(std::string_view input) {
  parse_network(serialize_network(parse_network(input)));
}

void fuzz_network_excerpt(std::string_view input) {
  // The seed has two satellites and one cell, so the last index names no access node.
  for (std::uint32_t index = 0; index < 4; ++index) {
    const auto id = to_id<AccessNodeId>(index);
    const Network network = parse_network_excerpt(input, id);
    if (index < network.get_access_node_count()) network.get_access_node_name(id);
    SKYLEASE_ASSERT(network.excerpt &&
                    network.excerpt->satellites.size() == network.excerpt->satellite_ids.size());
  }
}

std::string make_network_file_seed() {
  const Scenario scenario = make_seed_scenario();
  return serialize_network(make_network(scenario, make_world(scenario)));
}

void fuzz_run_summary(std::string_view input) { parse_run_summary(input); }

std::string make_run_summary_seed() {
  RunSummary summary;
  summary.invalid_reasons = {"reason"};
  summary.faults.emplace_back();
  return serialize_run_summary(summary);
}

void fuzz_history_file(std::string_view input) {
  const RecordFile file{.node = access_node, .contents = std::string(input)};
  decode_all_rows<AdmissionRecord, DemandRecord, LinkRecord, GrantRecord, PlanRecord, EpochRecord,
                  GeneratorLagRecord>(HistoryReader(file));
}

std::string make_history_file_seed() {
  std::string file;
  HistoryWriter writer(&file);
  writer.add_record(PlanRecord{});
  // Enough rows for a compressed block.
  for (Epoch epoch = 0; epoch < 200; ++epoch) writer.add_record(GrantRecord{epoch, epoch + 1});
  writer.close();
  return file;
}

// A fuzzer cannot guess checksums, so this input is a type, a row count and a payload.
void fuzz_history_block(std::string_view input) {
  ByteReader reader(input);
  const auto type = static_cast<history::BlockType>(reader.read_byte());
  const std::size_t row_count = reader.read_byte();
  std::string file = history::encode_file_header();
  history::append_block(type, row_count, reader.read_bytes(input.size()), file);
  fuzz_history_file(file);
}

std::string make_history_block_seed() {
  return {static_cast<char>(history::BlockType::demand), 1, 2, 4, 6, 8};
}

void fuzz_raft_file(std::string_view input) {
  const raft::PersistentState state = raft::decode_file(input).state;
  SKYLEASE_ASSERT(state.commit_index <= state.log.get_last_index());
  const raft::DecodedFile rewritten = raft::decode_file(raft::encode_file(state));
  SKYLEASE_ASSERT(rewritten.condition == raft::FileCondition::intact);
}

std::string make_raft_file_seed() {
  raft::PersistentState state;
  state.term = 3;
  state.commit_index = 5;
  state.snapshot = std::make_shared<raft::Snapshot>(raft::Snapshot{{2, 5}, "snapshot"});
  state.log = raft::Log(state.snapshot->position);
  state.log.append_entry({2, "first"});
  const std::string file = raft::encode_file(state);
  state.log.append_entry({3, "second"});
  return file + raft::encode_update(state, state.log.get_last_index());
}

// This input is a list of records, each behind a one-byte length and without checksums.
void fuzz_raft_records(std::string_view input) {
  std::string file;
  for (ByteReader reader(input); !reader.is_empty();) {
    storage::append_record(file, reader.read_bytes(reader.read_byte()));
  }
  fuzz_raft_file(file);
}

std::string make_raft_records_seed() {
  std::string empty_record;
  storage::append_record(empty_record, "");
  const std::string file = make_raft_file_seed();
  std::string records;
  for (ByteReader reader(file); !reader.is_empty();) {
    const char length = reader.read_bytes(empty_record.size()).front();
    records.append(1, length).append(reader.read_bytes(length));
  }
  return records;
}

// The input is tried as it is, and as a header and payload with an authentic tag.
void fuzz_datagram(std::string_view input) {
  static const wire::Credential credential =
      runtime::derive_credential({}, gateway, std::array{controller, access_node, gateway});
  runtime::TransportCounters counters;
  runtime::Authenticator authenticator({gateway, credential}, counters);
  SKYLEASE_ASSERT(!authenticator.open_datagram(input, Time::zero()));

  std::string tagged(input);
  runtime::Cipher().seal_message(*runtime::find_pair_key(credential, controller), tagged,
                                 std::min(input.size(), runtime::header_bytes));
  const auto datagram = authenticator.open_datagram(tagged, Time::zero());
  if (!datagram) throw InputError("the datagram was rejected");
  SKYLEASE_ASSERT(datagram->envelope.source == controller);
  SKYLEASE_ASSERT(runtime::encode_datagram(*datagram) == input);
  SKYLEASE_ASSERT(!authenticator.open_datagram(tagged, Time::zero()) && counters.replayed == 1);
}

std::string make_datagram_seed() {
  return runtime::encode_datagram({{controller, access_node, GatewayId{}}, 1, 1ms, "payload"});
}

}  // namespace skylease::fuzz
