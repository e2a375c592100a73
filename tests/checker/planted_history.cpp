#include "checker/planted_history.hpp"

#include "customer/bookings.hpp"
#include "customer/wire_terms.hpp"
#include "history/history_writer.hpp"

namespace skylease::checker {
namespace {

constexpr std::string_view scenario_text = R"(
run = { start = 2024-11-18T12:00:00Z, duration_s = 30, warmup_s = 0, users_per_host = 2 }
shells = [{ name = "s", satellites = 1, planes = 1, altitude_km = 1000, inclination_deg = 0 }]
gateways = [
  { name = "g0", zone = "z0", lat_deg = 40, lon_deg = 0 },
  { name = "g1", zone = "z1", lat_deg = 40, lon_deg = 10 },
  { name = "g2", zone = "z2", lat_deg = 40, lon_deg = 20 },
]
ground_cells = [
  { name = "a", lat_deg = 45, lon_deg = 5 },
  { name = "b", lat_deg = 45, lon_deg = 5 },
  { name = "c", lat_deg = 45, lon_deg = 5 },
]

[[populations]]
name = "town"
kind = "fixed"
count = 4
area = { lat_deg = 45, lon_deg = 5, radius_km = 0.01 }
max_links = 2
)";

template <typename Predicate, typename... Tables>
RecordFile write_rows(NodeAddress node, std::uint32_t incarnation, Predicate is_included,
                      const Tables&... tables) {
  RecordFile file{.node = node, .incarnation = incarnation};
  HistoryWriter writer(&file.contents);
  const auto write_table = [&](const auto& table) {
    for (const auto& row : table) {
      if constexpr (requires { row.user; }) {
        if (!is_included(row.user)) continue;
      }
      if constexpr (requires { row.assignment; }) {
        writer.add_assignment(row);
      } else {
        writer.add_record(row);
      }
    }
  };
  (write_table(tables), ...);
  writer.close();
  return file;
}

}  // namespace

BookingRecord make_booking_record(int user, EpochSpan epochs, std::uint32_t rate_bps) {
  wire::BookingList list;
  wire::Booking& booking = *list.add_bookings();
  const Vec3 position = to_position({45, 5});
  *booking.mutable_itinerary() = customer::encode_itinerary(
      std::vector<Waypoint>{{epochs.start, position}, {epochs.end, position}}, 1, 0);
  *booking.mutable_terms() = customer::to_wire_terms({.min_rate_bps = rate_bps, .max_links = 1});
  booking.set_rank_epoch(5);
  return {.user = to_id<UserId>(user), .booking_list = list.SerializeAsString()};
}

PlantedHistoryTest::PlantedHistoryTest() : scenario(parse_scenario(scenario_text)) {}

void PlantedHistoryTest::add_event(int user, Time time, AdmissionEvent event,
                                   std::uint32_t sequence, std::uint32_t rate_bps) {
  const AdmissionReason reason =
      event == AdmissionEvent::refused ? AdmissionReason::no_capacity : AdmissionReason::none;
  admissions.push_back({time, to_id<UserId>(user), sequence, rate_bps, event, reason});
}

void PlantedHistoryTest::admit_user(int user, std::uint32_t rate_bps, Time time, int node) {
  add_event(user, time - 200ms, AdmissionEvent::request, 1, rate_bps);
  add_event(user, time, AdmissionEvent::admitted, 1, rate_bps);
  add_link(user, node, time);
}

LinkRecord& PlantedHistoryTest::add_link(int user, int node, Time start, Time end,
                                         LinkEndReason reason) {
  return links.emplace_back(
      LinkRecord{start, end, to_id<UserId>(user), to_id<AccessNodeId>(node), reason});
}

GrantRecord& PlantedHistoryTest::add_grant(int user, int node, EpochSpan epochs, int first_unit,
                                           int unit_count, Cqi cqi) {
  return grants.emplace_back(GrantRecord{
      .start_epoch = epochs.start,
      .end_epoch = epochs.end,
      .version = epochs.start,
      .term = 1,
      .sent = get_epoch_start(epochs.start) - 40ms,
      .received = get_epoch_start(epochs.start) - 35ms,
      .user = to_id<UserId>(user),
      .rate_bps = unit_count * get_unit_rate_bps(cqi),
      .units = {static_cast<std::uint16_t>(first_unit), static_cast<std::uint16_t>(unit_count)},
      .access_node = to_id<AccessNodeId>(node)});
}

void PlantedHistoryTest::add_plan(Time time, Term term, PlanResult result,
                                  std::uint32_t incarnation) {
  plans_by_incarnation[incarnation].push_back(
      {time, term, 1, to_id<AccessNodeId>(cell_a), RegionId{}, result});
}

FaultRecord& PlantedHistoryTest::add_fault(std::string action, Role role, std::uint32_t index,
                                           Time start, Time end) {
  return summary.faults.emplace_back(
      FaultRecord{start, end, std::move(action), "target", NodeAddress{role, index}});
}

FaultRecord& PlantedHistoryTest::isolate_node(int node, Time start, Time end) {
  FaultRecord& cut = add_fault("cut", Role::access_node, node, start, end);
  cut.peers = {{Role::controller, 0}, {Role::controller, 1}, {Role::controller, 2}};
  return cut;
}

void PlantedHistoryTest::add_fade(Time start, Time end, Fade effect) {
  scenario.fades.push_back({start, end, {{45, 5}, 10}, effect.rain_loss_db, effect.blocked});
}

void PlantedHistoryTest::plant_cell_kill(std::uint32_t rate_bps, Epoch restore_epoch) {
  admit_user(0, rate_bps);
  links.back().end = 10'300ms;
  links.back().end_reason = LinkEndReason::map_timeout;
  add_link(0, cell_b, 1s);
  add_grant(0, cell_a, {10, 103});
  add_fault("kill", Role::access_node, cell_a, 10'050ms);
  add_grant(0, cell_b, {restore_epoch, end_epoch});
}

RecordedRun PlantedHistoryTest::record_run() const {
  const World world = make_world(scenario);
  RecordedRun run{scenario, world, make_network(scenario, world), {summary}};
  std::vector<RecordFile>& files = run.history.files;
  for (const std::uint32_t host : {0, 1}) {
    const auto is_on_host = [&](UserId user) {
      return to_index(user) / scenario.run.users_per_host == host;
    };
    files.push_back(write_rows({Role::terminal_host, host}, 0, is_on_host, admissions, demand,
                               links, grants, generator_lags));
  }
  const auto is_any_user = [](UserId) { return true; };
  for (const auto& [incarnation, plans] : plans_by_incarnation) {
    files.push_back(write_rows({Role::access_node, cell_a}, incarnation, is_any_user, plans));
  }
  if (!floors.empty())
    files.push_back(write_rows({Role::access_node, cell_a}, 0, is_any_user, floors));
  for (const GatewayLeaseRecord& lease : gateway_leases)
    files.push_back(write_rows(to_address(lease.access_node), 0, is_any_user, std::array{lease}));
  for (const GrantRecord& grant : grants) {
    const NodeAddress node = to_address(grant.access_node);
    if (std::ranges::count(files, node, &RecordFile::node) == 0) files.push_back({node});
  }
  files.push_back(write_rows({Role::controller, 0}, 0, is_any_user, planning_passes, ledger));
  for (const auto& [index, rows] : registry_terms)
    files.push_back(write_rows({Role::registry, index}, 0, is_any_user, rows));
  return run;
}

Verdict PlantedHistoryTest::check_run(Threading threading) const {
  const RecordedRun run = record_run();
  return check_history(run.scenario, run.network, run.world, run.history, threading, bounds_mode,
                       deadline_percent);
}

Counts PlantedHistoryTest::count_violations() const {
  Counts counts = get_nonzero_counts("violations");
  if (plants_shortage) counts.erase("uncaused_suspension");
  return counts;
}

Counts PlantedHistoryTest::get_nonzero_counts(const std::string& key) const {
  Counts counts = get_report()[key];
  std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
  return counts;
}

}  // namespace skylease::checker
