#include "scenario/network_update.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "core/errors.hpp"
#include "scenario/names.hpp"
#include "scenario/payload_section.hpp"
#include "scenario/sections.hpp"
#include "scenario/selector.hpp"
#include "topology/avoidance.hpp"
#include "topology/backhaul.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {
namespace {

/// The checker reads one scenario for a window of history, which is shorter than this.
constexpr Duration superseded_orbit_retention = 1h;

/// Files that round coordinates differently describe the same site.
constexpr double min_move_km = 0.02;

/// The age of an element set hardly changes within this time.
constexpr Duration max_repetition_delay = 10min;

/// Two satellites that stay closer than this, as seen from below, make most tiles avoid both.
constexpr double same_slot_angle_deg = 5;

Epoch round_up_to_interval(Epoch epoch) {
  return get_interval_start(epoch + avoidance_interval_epochs - 1);
}

std::vector<ElementRecord> read_usable_sets(const NetworkUpdate& update, UtcTime time,
                                            NetworkChanges& changes) {
  std::vector<SkippedRecord>& skipped = changes.skipped_records;
  std::vector<ElementRecord> records;
  for (const std::filesystem::path& path : update.element_files) {
    std::vector<ElementRecord> file_records = read_element_file(path, skipped);
    changes.element_files.push_back(file_records);
    std::ranges::move(file_records, std::back_inserter(records));
  }
  SetSelector selector(time);
  selector.add_sets(records);
  return remove_duplicate_sets(
      selector.select_sets(records, {.max_age_days = update.max_age_days}, skipped), time, skipped);
}

void add_orbit_update(Satellite& satellite, const OrbitUpdate& update, Time now) {
  std::vector<OrbitUpdate>& updates = satellite.updates;
  std::erase_if(updates,
                [&](const OrbitUpdate& each) { return each.first_epoch >= update.first_epoch; });
  updates.push_back(update);
  discard_superseded_orbits(satellite, now);
}

/// The previous `end_epoch` of each node that `--retire` matches.
using RetirementMatches = std::map<std::size_t, Epoch>;

/// Finds the satellites or cells of one update by name, and adds others.
template <typename Node>
class NodeList {
 public:
  NodeList(std::vector<Node>& nodes, std::vector<std::string>& added_names,
           const RetirementMatches& matches, Epoch epoch, Epoch current_epoch,
           std::uint32_t revision)
      : nodes_(nodes),
        added_names_(added_names),
        matches_(matches),
        epoch_(epoch),
        revision_(revision) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index].lifetime.end_epoch <= current_epoch) continue;
      if (matches.contains(index)) {
        matched_indexes_[nodes[index].name] = index;
      } else {
        indexes_[nodes[index].name].push_back(index);
      }
    }
  }

  /// Returns the newest first, without those that are retired already or that this update retires.
  /// A name has several nodes while a replacement is pending.
  std::vector<Node*> list_nodes(const std::string& name) const {
    std::vector<Node*> nodes;
    if (const auto found = indexes_.find(name); found != indexes_.end()) {
      for (const std::size_t index : found->second) nodes.insert(nodes.begin(), &nodes_[index]);
    }
    return nodes;
  }

  /// Returns the first of `list_nodes`, or null.
  Node* find_node(const std::string& name) const {
    const std::vector<Node*> nodes = list_nodes(name);
    return nodes.empty() ? nullptr : nodes.front();
  }

  /// Returns false if this update repeats the one that added `node`, which is then not retired.
  bool add_node(Node node) {
    node.lifetime.first_epoch = epoch_;
    if (const auto match = matched_indexes_.find(node.name); match != matched_indexes_.end()) {
      Node previous = nodes_[match->second];
      previous.lifetime.end_epoch = matches_.at(match->second);
      Node repeated = node;
      repeated.revision = previous.revision;
      if (previous.lifetime.first_epoch == round_up_to_interval(epoch_))
        repeated.lifetime.first_epoch = previous.lifetime.first_epoch;
      if (repeated == previous) {
        nodes_[match->second] = std::move(previous);
        return false;
      }
    }
    node.revision = revision_;
    added_names_.push_back(node.name);
    nodes_.push_back(std::move(node));
    return true;
  }

 private:
  std::vector<Node>& nodes_;
  std::vector<std::string>& added_names_;
  const RetirementMatches& matches_;
  Epoch epoch_;
  std::uint32_t revision_;
  std::map<std::string, std::vector<std::size_t>> indexes_;
  std::map<std::string, std::size_t> matched_indexes_;
};

class ScenarioUpdater {
 public:
  ScenarioUpdater(Scenario& scenario, const Network& network, const NetworkUpdate& update, Time now)
      : scenario_(scenario), network_(network), update_(update), now_(now) {}

  NetworkChanges apply_update() {
    for (const std::string& selector : update_.retired_nodes) retire_nodes(selector);
    update_satellites();
    if (!update_.cell_file.empty()) add_cells();
    if (!update_.gateway_file.empty()) update_gateways();
    const std::vector<SlotReplacement> replacements = list_slot_replacements();
    delay_retirements();
    for (const auto& [retired, added] : replacements)
      added->first_epoch = round_up_to_interval(added->first_epoch);
    delay_retirements();  // The other retirements also wait for the later additions.
    for (const auto& [retired, added] : replacements) retired->end_epoch = added->first_epoch;
    if (std::ranges::none_of(scenario_.satellites, [](const Satellite& satellite) {
          return satellite.lifetime.end_epoch == Lifetime::unbounded;
        })) {
      throw InputError("--retire: no satellite would remain");
    }
    return std::move(changes_);
  }

 private:
  /// A satellite that takes the orbital slot of another must share no avoidance interval with it.
  struct SlotReplacement {
    Lifetime* retired = nullptr;
    Lifetime* added = nullptr;
  };

  /// Lists the pending replacements whose lifetimes would share an interval.
  std::vector<SlotReplacement> list_slot_replacements() {
    std::vector<SlotReplacement> replacements;
    if (!network_.has_interference()) return replacements;
    for (Satellite& added : scenario_.satellites) {
      const Epoch first_epoch = added.lifetime.first_epoch;
      if (first_epoch < epoch_ || added.lifetime.end_epoch != Lifetime::unbounded) continue;
      for (Satellite& retired : scenario_.satellites) {
        const Epoch end_epoch = retired.lifetime.end_epoch;
        if (end_epoch >= epoch_ && end_epoch > first_epoch - avoidance_interval_epochs &&
            end_epoch <= first_epoch + avoidance_interval_epochs &&
            retired.lifetime.first_epoch < first_epoch && is_same_slot(retired, added))
          replacements.push_back({&retired.lifetime, &added.lifetime});
      }
    }
    return replacements;
  }

  bool is_same_slot(const Satellite& retired, const Satellite& added) const {
    const Time start = get_epoch_start(round_up_to_interval(added.lifetime.first_epoch));
    // Satellites of crossing planes are close at only one of these times.
    return std::ranges::all_of(std::array{start, start + 1min}, [&](Time time) {
      const auto first = propagate_orbit(retired.get_orbit(time), scenario_.run.start, time);
      const auto second = propagate_orbit(added.get_orbit(time), scenario_.run.start, time);
      return first && second &&
             get_length(first->position_km - second->position_km) <
                 to_radians(same_slot_angle_deg) *
                     (get_length(first->position_km) - earth_radius_km);
    });
  }

  void retire_nodes(const std::string& text) {
    const std::optional<Selector> selector = parse_selector(text);
    const auto retire_matches = [&](auto& nodes, std::vector<std::string>& retired_names,
                                    RetirementMatches& matches) {
      bool has_match = false;
      for (auto& node : nodes) {
        if (!matches_pattern(selector->argument, node.name)) continue;
        has_match = true;
        matches.try_emplace(&node - nodes.data(), node.lifetime.end_epoch);
        if (node.lifetime.end_epoch < epoch_ && node.lifetime.end_epoch > get_epoch(now_)) {
          changes_.skipped_records.push_back(
              {"--retire", node.name, "retires earlier",
               fmt::format("in epoch {}; add it again to cancel that", node.lifetime.end_epoch)});
        }
        if (node.lifetime.end_epoch <= epoch_) continue;
        node.lifetime.end_epoch = epoch_;
        retired_names.push_back(node.name);
      }
      if (!has_match) throw InputError(fmt::format("--retire {} matches no node", text));
    };
    if (selector && selector->kind == SelectorKind::satellite) {
      retire_matches(scenario_.satellites, changes_.retired_satellites, satellite_matches_);
    } else if (selector && selector->kind == SelectorKind::cell) {
      retire_matches(scenario_.ground_cells, changes_.retired_cells, cell_matches_);
    } else {
      throw InputError(fmt::format("--retire {}: expected satellite:NAME or cell:NAME", text));
    }
  }

  /// Makes `node` serve from `epoch_` on: advances its pending addition, and cancels its pending
  /// retirement. Returns false if it has neither.
  bool extend_lifetime(auto& node, std::vector<std::string>& added_names) const {
    const Epoch end_epoch = node.lifetime.end_epoch;
    const bool is_retiring = end_epoch != Lifetime::unbounded;
    if (!is_retiring && node.lifetime.first_epoch <= epoch_) return false;
    node.lifetime = {.first_epoch = std::min(node.lifetime.first_epoch, epoch_)};
    added_names.push_back(node.name);
    return true;
  }

  void delay_retirements() {
    std::vector<Lifetime*> lifetimes;
    lifetimes.reserve(scenario_.satellites.size() + scenario_.ground_cells.size());
    for (Satellite& satellite : scenario_.satellites) lifetimes.push_back(&satellite.lifetime);
    for (GroundCell& cell : scenario_.ground_cells) lifetimes.push_back(&cell.lifetime);
    std::set<Epoch, std::greater<>> first_epochs;
    for (const Lifetime* lifetime : lifetimes) first_epochs.insert(lifetime->first_epoch);
    for (Lifetime* lifetime : lifetimes) {
      const auto addition = first_epochs.lower_bound(lifetime->end_epoch);
      if (lifetime->end_epoch < epoch_ || addition == first_epochs.end()) continue;
      lifetime->end_epoch = std::max(lifetime->end_epoch, *addition + replacement_overlap_epochs);
    }
  }

  void update_satellites() {
    NodeList satellites(scenario_.satellites, changes_.added_satellites, satellite_matches_, epoch_,
                        get_epoch(now_), revision_);
    for (const ElementRecord& record :
         read_usable_sets(update_, scenario_.run.start + time_, changes_)) {
      const std::string name = std::to_string(record.elements.catalog_id);
      const Satellite* const known = satellites.find_node(name);
      const Satellite listed{
          .name = name,
          .orbit = record.elements,
          .payload_number =
              known ? known->payload_number
                    : (update_.adds_satellites ? input::get_element_payload_number(scenario_)
                                               : std::uint16_t{})};
      if (const auto reason = update_satellite(satellites, listed, update_.adds_satellites)) {
        changes_.skipped_records.push_back(
            {record.location, record.name, *reason, "catalogue number " + name});
      }
    }
    if (update_.shell_file.empty()) return;
    Scenario shells{.payloads = scenario_.payloads, .terminal_types = scenario_.terminal_types};
    const input::Documents documents(input::read_text_file(update_.shell_file),
                                     update_.shell_file.parent_path());
    input::read_payloads(documents, shells);
    input::read_terminal_types(documents, shells);
    input::read_shells(documents, shells);
    scenario_.payloads = shells.payloads;
    scenario_.terminal_types = shells.terminal_types;
    if (shells.satellites.empty() && documents.get_entries("terminal_types").empty()) {
      throw InputError(fmt::format(
          "--shells {}: expected at least one entry in [[shells]] or [[terminal_types]]",
          update_.shell_file.string()));
    }
    for (const Satellite& listed : shells.satellites) {
      if (const auto reason = update_satellite(satellites, listed, /*may_add=*/true))
        changes_.skipped_records.push_back({update_.shell_file, listed.name, *reason});
    }
  }

  /// Returns why `listed` is skipped, if it is.
  std::optional<std::string> update_satellite(NodeList<Satellite>& satellites,
                                              const Satellite& listed, bool may_add) {
    Satellite* const satellite = satellites.find_node(listed.name);
    if (!may_add && (satellite == nullptr || satellite->lifetime.end_epoch <= epoch_))
      return "is not a satellite of the running cluster";
    if (satellite == nullptr) {
      if (satellites.add_node(listed)) return std::nullopt;
      return "is already in use";
    }
    if (satellite->payload_number != listed.payload_number)
      return "would change the payload of a satellite";
    const bool is_kept = may_add && extend_lifetime(*satellite, changes_.added_satellites);
    const bool has_later_update =
        !satellite->updates.empty() && satellite->updates.back().first_epoch > epoch_;
    if (!has_later_update && satellite->get_orbit(time_) == listed.orbit) {
      if (is_kept) return std::nullopt;
      return "is already in use";
    }
    const auto old_state = propagate_orbit(satellite->get_orbit(time_), scenario_.run.start, time_);
    const auto new_state = propagate_orbit(listed.orbit, scenario_.run.start, time_);
    if (old_state && new_state) {
      changes_.max_displacement_km =
          std::max(changes_.max_displacement_km,
                   get_length(new_state->position_km - old_state->position_km));
    }
    add_orbit_update(*satellite, {epoch_, listed.orbit}, now_);
    changes_.updated_satellites.push_back(listed.name);
    return std::nullopt;
  }

  static Scenario read_site_file(const std::string& option, const std::string& section,
                                 const std::filesystem::path& path, const std::string& name_prefix,
                                 void (*read_section)(const input::Documents&, Scenario&)) {
    std::ostringstream text;
    text << toml::table{
        {section, toml::array{toml::table{{"path", path.string()}, {"name", name_prefix}}}}};
    Scenario sites;
    read_section(input::Documents(input::TextFile(option, text.str()), ""), sites);
    return sites;
  }

  void add_skipped_records(const Scenario& sites) {
    std::ranges::copy(sites.skipped_records, std::back_inserter(changes_.skipped_records));
  }

  void add_cells() {
    NodeList cells(scenario_.ground_cells, changes_.added_cells, cell_matches_, epoch_,
                   get_epoch(now_), revision_);
    const Scenario sites = read_site_file("--cells", "ground_cells", update_.cell_file, "cell",
                                          input::read_ground_cells);
    add_skipped_records(sites);
    for (const GroundCell& listed : sites.ground_cells) add_cell(cells, listed);
  }

  void add_cell(NodeList<GroundCell>& cells, const GroundCell& listed) {
    const std::vector<GroundCell*> known = cells.list_nodes(listed.name);
    const auto get_distance_km = [&](const GroundCell* cell) {
      return get_surface_distance_km(cell->position, listed.position);
    };
    const auto match = std::ranges::find_if(known, [&](const GroundCell* cell) {
      return get_distance_km(cell) < min_move_km && cell->radius_km == listed.radius_km;
    });
    const auto is_retired = [&](const GroundCell* cell) {
      return cell->lifetime.end_epoch <= epoch_;
    };
    if (match == known.end() && std::ranges::all_of(known, is_retired)) {
      if (!cells.add_node(listed))
        changes_.skipped_records.push_back({update_.cell_file, listed.name, "is already in use"});
    } else if (match != known.end() && extend_lifetime(**match, changes_.added_cells)) {
      // This withdraws a pending move.
      for (GroundCell* const cell : known) {
        if (cell == *match || cell->lifetime.end_epoch != Lifetime::unbounded) continue;
        cell->lifetime.end_epoch = epoch_;
        changes_.retired_cells.push_back(cell->name);
      }
    } else {
      const GroundCell* const cell = match == known.end() ? known.front() : *match;
      changes_.skipped_records.push_back(
          {update_.cell_file, listed.name, "is already a cell of the running cluster",
           fmt::format("{:.0f} km from its position, with radius_km = {}", get_distance_km(cell),
                       cell->radius_km)});
    }
  }

  void update_gateways() {
    const auto read_gateways = [&](const std::string& name_prefix) {
      return read_site_file("--gateways", "gateways", update_.gateway_file, name_prefix,
                            input::read_gateways);
    };
    Scenario sites = read_gateways("gateway");
    add_skipped_records(sites);
    // A generated name depends on the prefix. It must not move the gateway that has the same one.
    const Scenario renamed_sites = read_gateways("unnamed");
    for (auto renamed = renamed_sites.gateways.begin(); GatewayInput & listed : sites.gateways) {
      const bool has_name = listed.name == renamed++->name;
      const auto known = std::ranges::find(network_.gateways, listed.name, &GatewaySite::name);
      if (known != network_.gateways.end()) {
        move_gateway(to_id<GatewayId>(known - network_.gateways.begin()), listed, has_name);
        continue;
      }
      if (listed.zone.empty())
        listed.zone =
            get_zone_name(sort_gateways_by_distance(network_, listed.position, time_).front());
      check_zone_spelling(listed.zone);
      // Access nodes lease capacity only in a network that has had a limit from its start.
      if (listed.capacity_bps && !has_gateway_limits(network_)) {
        listed.capacity_bps.reset();
        changes_.skipped_records.push_back({update_.gateway_file, listed.name,
                                            "has a capacity_gbps that is not applied: the cluster "
                                            "started without gateway limits"});
      }
      listed.first_epoch = epoch_;
      listed.revision = revision_;
      changes_.added_gateways.push_back(listed.name);
      scenario_.gateways.push_back(std::move(listed));
    }
  }

  void check_zone_spelling(const std::string& name) const {
    const auto has_name = [&](const auto& zone) { return zone.name == name; };
    if (std::ranges::any_of(network_.zones, has_name)) return;
    for (const auto& zone : network_.zones) {
      input::ZoneSpellings spellings;
      spellings.add_zone(zone.name, "");
      spellings.add_zone(name, update_.gateway_file.string());
    }
  }

  void move_gateway(GatewayId id, const GatewayInput& listed, bool has_name) {
    const auto skip_record = [&](const char* reason) {
      changes_.skipped_records.push_back(
          {update_.gateway_file, listed.name, reason, "in zone " + get_zone_name(id)});
    };
    if (!listed.zone.empty() && listed.zone != get_zone_name(id))
      return skip_record("would change the zone of a gateway");
    GatewayInput& gateway = scenario_.gateways[to_index(id)];
    if (listed.capacity_bps && listed.capacity_bps != gateway.capacity_bps)
      skip_record("has a capacity_gbps that is not applied: a gateway keeps its first capacity");
    std::vector<GatewayMove>& moves = gateway.moves;
    const bool has_later_move = !moves.empty() && moves.back().first_epoch > epoch_;
    const double distance_km =
        get_surface_distance_km(network_.get_gateway(id).get_position(time_), listed.position);
    const bool is_advanced =
        gateway.first_epoch > epoch_ && (has_name || distance_km < min_move_km);
    if (is_advanced) {
      gateway.first_epoch = epoch_;
      changes_.added_gateways.push_back(listed.name);
    }
    if (!has_name || (distance_km < min_move_km && !has_later_move)) {
      if (!is_advanced) skip_record("is already a gateway of the running cluster");
      return;
    }
    std::erase_if(moves, [&](const GatewayMove& move) { return move.first_epoch >= epoch_; });
    moves.push_back({epoch_, listed.position});
    changes_.moved_gateways.push_back(listed.name);
  }

  const std::string& get_zone_name(GatewayId id) const {
    return network_.zones[to_index(network_.get_gateway(id).zone)].name;
  }

  Scenario& scenario_;
  const Network& network_;
  const NetworkUpdate& update_;
  Time now_;
  Epoch epoch_ = update_.first_epoch;
  Time time_ = get_epoch_start(epoch_);
  std::uint32_t revision_ = scenario_.revision + 1;
  RetirementMatches satellite_matches_;
  RetirementMatches cell_matches_;
  NetworkChanges changes_;
};

}  // namespace

void discard_superseded_orbits(Satellite& satellite, Time now) {
  std::vector<OrbitUpdate>& updates = satellite.updates;
  while (!updates.empty() &&
         get_epoch_start(updates.front().first_epoch) < now - superseded_orbit_retention) {
    satellite.orbit = updates.front().orbit;
    updates.erase(updates.begin());
  }
}

void check_update_epoch(Epoch first_epoch, Time now) {
  const Epoch min_epoch = get_epoch(now + min_update_lead);
  const Epoch max_epoch = get_epoch(now + std::chrono::years(1));
  if (first_epoch >= min_epoch && first_epoch <= max_epoch) return;
  throw InputError(fmt::format("epoch {}: expected an epoch from {}, which is {} s ahead, to {}",
                               first_epoch, min_epoch, to_seconds(min_update_lead), max_epoch));
}

NetworkChanges update_scenario(Scenario& scenario, const Network& network,
                               const NetworkUpdate& update, Time now) {
  check_update_epoch(update.first_epoch, now);
  const Scenario original = scenario;
  NetworkChanges changes = ScenarioUpdater(scenario, network, update, now).apply_update();
  input::check_radio_update(original, scenario);
  if (scenario == original) {
    return {.skipped_records = std::move(changes.skipped_records),
            .element_files = std::move(changes.element_files)};
  }
  ++scenario.revision;
  scenario.update_epoch = update.first_epoch;
  return changes;
}

std::optional<NetworkChanges> find_repetition(Scenario scenario, const Network& network,
                                              NetworkUpdate update, Time now) {
  const Time time = get_epoch_start(scenario.update_epoch);
  if (scenario.update_epoch == 0 || update.first_epoch < scenario.update_epoch ||
      get_epoch_start(update.first_epoch) > time + max_repetition_delay)
    return std::nullopt;
  update.first_epoch = scenario.update_epoch;
  NetworkChanges changes =
      update_scenario(scenario, network, update, std::min(now, time - min_update_lead));
  return scenario.revision == network.revision ? std::optional(std::move(changes)) : std::nullopt;
}

}  // namespace skylease
