// Most messages are accepted only inside a session, with the right term and incarnation. So this
// target does not invent messages: it edits those that the real nodes of a cluster exchange.
#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "deployment/deployment.hpp"
#include "deployment/impairments.hpp"
#include "deployment/nodes.hpp"
#include "fuzz/targets.hpp"
#include "fuzz/wire_editor.hpp"
#include "protocol/messages.pb.h"
#include "raft/message.hpp"
#include "support/fake_context.hpp"

namespace skylease::fuzz {
namespace {

constexpr Duration hop_delay = 10ms;
constexpr Duration slow_sync_interval = 400ms;
constexpr Time start_time = -1s;

struct Schedule {
  Time edit_start = start_time;
  Time disk_stall_start = infinite_time;
  /// The first leader stops. From then on, disks sync once per `slow_sync_interval`.
  Time leader_failure = infinite_time;
  Time cell_failure = infinite_time;
  Time end = 1500ms;

  bool is_sync_due(Time now) const {
    return now < disk_stall_start || (now >= leader_failure && now % slow_sync_interval == 0ms);
  }
};

struct EventCounts {
  std::size_t grant_count = 0;
  std::size_t commit_timeout_count = 0;
  std::size_t relayed_message_count = 0;
  std::size_t claim_request_count = 0;
  std::size_t claim_reply_count = 0;
  std::size_t claim_report_count = 0;

  void add_message(const std::string& payload) {
    wire::Message message;
    if (!message.ParseFromString(payload)) return;
    relayed_message_count += message.has_relayed_message();
    claim_request_count += message.has_claim_request();
    claim_reply_count += message.claim_reply().rooms_size() > 0;
    wire::LeaseReport report;
    claim_report_count += report.ParseFromString(message.session_segment().segment().payload()) &&
                          report.claims_size() > 0;
  }
};

/// Two terminal hosts, with minimums, changes of demand, and releases until `last_departure_s`.
Scenario make_scenario(int last_departure_s) {
  return parse_scenario(R"(
    run = { duration_s = 6, users_per_host = 10 }
    shells = [{ satellites = 1, inclination_deg = 0 }]
    gateways = [{ lat_deg = 0, lon_deg = 0 }]
    ground_cells = [{ lat_deg = 0, lon_deg = 0, radius_km = 50 }]

    [scheduler]
    region_user_count = 10
    protection_grants = true
    beacon_link_count = 1

    [[populations]]
    count = 20
    area = { lat_deg = 0, lon_deg = 0, radius_km = 20 }
    min_rate_share = 0.5
    on_s = 0.5
    off_s = 0.5
    arrival_s = [0, 0.5]
    departure_s = [0.7, )" +
                        std::to_string(last_departure_s) + "]");
}

/// The large minimums do not fit on the satellite alone once it rains.
constexpr const char* shortage_scenario_toml = R"(
  run = { duration_s = 6, users_per_host = 10 }
  shells = [{ satellites = 1, inclination_deg = 0 }]
  gateways = [{ lat_deg = 0, lon_deg = 0 }]
  ground_cells = [{ lat_deg = 0, lon_deg = 0, radius_km = 50 }]
  fades = [{ start_s = 1, end_s = 6, area = { lat_deg = 0, lon_deg = 0, radius_km = 50 }, loss_db = 12 }]

  [[populations]]
  count = 20
  area = { lat_deg = 0, lon_deg = 0, radius_km = 20 }
  min_rate_share = 0.9
  min_rate_kbps = 40000
  arrival_s = [0, 1]
)";

/// Raft tolerates no Byzantine member: a replica stops rather than skip a committed entry that it
/// cannot decode. So edits must not change the replicated log.
bool carries_log_data(const std::string& payload) {
  wire::Message message;
  if (!message.ParseFromString(payload)) return false;
  const auto raft_message = raft::parse_message(message.raft());
  return raft_message &&
         (raft_message->append().entries_size() > 0 || raft_message->append().has_chunk());
}

/// Reads the input as pairs of a count of messages to pass unchanged and an edit of the next.
class MessageEditor {
 public:
  explicit MessageEditor(std::string_view input) : input_(input), pass_count_(read_pass_count()) {}

  /// Returns the payloads to deliver in place of `payload`.
  std::vector<std::string> edit_payload(const std::string& payload) {
    if (input_.is_empty() || pass_count_-- > 0) return {payload};
    const std::uint8_t options = input_.read_byte();
    const int edit_count = options % 4;
    const bool keeps_original = (options & 4) != 0;
    std::string edited(edit_count > 0 ? payload : input_.read_bytes(options / 8));
    for (int index = 0; index < edit_count; ++index) edited = edit_message(edited, input_);
    edited.resize(std::min(edited.size(), max_payload_bytes));
    pass_count_ = read_pass_count();
    if (carries_log_data(edited)) return {payload};
    if (keeps_original) return {edited, payload};
    return {edited};
  }

 private:
  /// Mostly small, because one run is slow and should try many edits.
  int read_pass_count() {
    const int value = input_.read_byte();
    return value < 240 ? value % 12 : 24 * (value - 239);
  }

  ByteReader input_;
  int pass_count_;
};

class Cluster {
 public:
  Cluster(const Deployment& deployment, Schedule schedule, Role edited_role, std::string_view input)
      : schedule_(schedule), edited_role_(edited_role), editor_(input) {
    for (const NodeAddress address : deployment.nodes) {
      Process& process = processes_[address];
      process.context.now = start_time;
      process.context.random = Random(processes_.size());
      NodeOptions options{.address = address, .tunables = deployment.scenario.tunables};
      options.first_start = true;
      process.node = make_node(deployment.network, &deployment.world, options, process.context);
    }
  }

  EventCounts run_schedule() try {
    for (Time now = start_time; now < schedule_.end; now += hop_delay) run_step(now);
    return stop_nodes();
  } catch (const InputError& error) {
    // No message may stop a node, so here this is a failure too.
    throw std::logic_error(error.what());
  }

 private:
  struct Process {
    FakeContext context;
    std::unique_ptr<Node> node;
  };

  void run_step(Time now) {
    if (now >= schedule_.leader_failure) processes_.erase({Role::controller, 0});
    if (now >= schedule_.cell_failure) processes_.erase({Role::access_node, 1});
    for (auto& [address, process] : processes_) process.context.now = now;
    for (const auto& [sender, message] : std::exchange(in_flight_, {})) {
      deliver_message(sender, message);
    }
    for (auto& [address, process] : processes_) {
      if (schedule_.is_sync_due(now)) complete_writes(process);
      if (process.node->get_next_timer() <= now) process.node->handle_timer();
      for (SentMessage& message : std::exchange(process.context.messages, {})) {
        in_flight_.emplace_back(address, std::move(message));
      }
    }
  }

  static void complete_writes(Process& process) {
    for (const DiskWrite& write : std::exchange(process.context.writes, {})) {
      process.node->handle_write_result(write.id, true);
    }
  }

  EventCounts stop_nodes() {
    EventCounts counts = message_counts_;
    for (auto& [address, process] : processes_) {
      process.node->get_metrics();
      process.node->handle_stop();
      counts.grant_count += process.context.grants.size();
      counts.commit_timeout_count += std::ranges::count(
          process.context.admissions, AdmissionReason::commit_timeout, &AdmissionRecord::reason);
    }
    return counts;
  }

  void deliver_message(NodeAddress sender, const SentMessage& message) {
    const Envelope& envelope = message.envelope;
    const auto receiver = processes_.find(get_next_hop(envelope, sender));
    if (receiver == processes_.end()) return;
    Node& node = *receiver->second.node;
    if (receiver->first.role != edited_role_ ||
        receiver->second.context.now < schedule_.edit_start) {
      return node.handle_message(envelope, message.payload);
    }
    message_counts_.add_message(message.payload);
    for (const std::string& payload : editor_.edit_payload(message.payload)) {
      node.handle_message(envelope, payload);
    }
  }

  Schedule schedule_;
  Role edited_role_;
  MessageEditor editor_;
  EventCounts message_counts_;  ///< Of the messages that the input can edit.
  std::map<NodeAddress, Process> processes_;
  std::vector<std::pair<NodeAddress, SentMessage>> in_flight_;
};

}  // namespace

void fuzz_messages(Role role, std::string_view input) {
  static const Deployment deployment(make_scenario(/*last_departure_s=*/3));
  const EventCounts counts = Cluster(deployment, {}, role, input).run_schedule();
  SKYLEASE_ASSERT(counts.grant_count > 0 || !input.empty());
}

void fuzz_stalled_controller(std::string_view input) {
  static const Deployment deployment(make_scenario(/*last_departure_s=*/20));
  const Schedule schedule{
      .edit_start = 3400ms, .disk_stall_start = 200ms, .leader_failure = 4s, .end = 5s};
  const EventCounts counts = Cluster(deployment, schedule, Role::controller, input).run_schedule();
  SKYLEASE_ASSERT((counts.commit_timeout_count > 0 && counts.relayed_message_count > 0) ||
                  !input.empty());
}

void fuzz_shortage(Role role, std::string_view input) {
  static const Deployment deployment(parse_scenario(shortage_scenario_toml));
  const Schedule schedule{.edit_start = 1s, .cell_failure = 1200ms, .end = 2500ms};
  const EventCounts counts = Cluster(deployment, schedule, role, input).run_schedule();
  if (!input.empty()) return;
  SKYLEASE_ASSERT(counts.claim_request_count > 0 || role != Role::access_node);
  SKYLEASE_ASSERT(counts.claim_reply_count > 0 || role != Role::terminal_host);
  SKYLEASE_ASSERT(counts.claim_report_count > 0 || role != Role::controller);
}

std::string make_messages_seed() {
  Random random(1);
  std::string input(1024, 0);
  for (char& byte : input) byte = static_cast<char>(random.draw_index(240));
  return input;
}

}  // namespace skylease::fuzz
