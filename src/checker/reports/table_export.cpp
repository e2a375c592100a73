#include "checker/reports/table_export.hpp"

#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_pipeline.h>

#include <charconv>
#include <set>

#include "checker/measures/outages.hpp"
#include "checker/parallel.hpp"
#include "checker/records/host_history.hpp"
#include "checker/records/unknown_outages.hpp"
#include "history/csv_buffer.hpp"
#include "history/enum_names.hpp"
#include "history/history_reader.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

using history::CsvBuffer;

using history::get_name;

constexpr std::size_t max_buffered_parts = 12;
constexpr std::size_t max_open_files = 16;
constexpr std::size_t blocks_per_part = 16;
/// The coverage of a user grows with the run, so a part of a long run has fewer users.
constexpr Epoch max_user_epochs_per_part = 1 << 18;

struct ExportJob {
  const Recording& recording;
  UserSpan users;
  std::ostream& output;

  /// Formats parts in parallel and writes them in order.
  void write_parts(std::size_t part_count,
                   const std::function<void(std::size_t, CsvBuffer&)>& format_part) const {
    std::size_t next_index = 0;
    const auto take_index = [&](tbb::flow_control& control) {
      if (next_index == part_count) control.stop();
      return next_index++;
    };
    const auto make_buffer = [&](std::size_t index) {
      CsvBuffer csv;
      format_part(index, csv);
      return csv;
    };
    const auto write_buffer = [&](const CsvBuffer& csv) { write_text(csv.get_text()); };
    using tbb::filter_mode;
    tbb::parallel_pipeline(
        max_buffered_parts,
        tbb::make_filter<void, std::size_t>(filter_mode::serial_in_order, take_index) &
            tbb::make_filter<std::size_t, CsvBuffer>(filter_mode::parallel, make_buffer) &
            tbb::make_filter<CsvBuffer, void>(filter_mode::serial_in_order, write_buffer));
  }

  void write_users(const World& world, std::uint32_t part_size,
                   const std::function<void(UserId, CsvBuffer&)>& format_user) const {
    std::vector<std::uint32_t> part_starts;
    for (std::uint32_t index = users.start; index < users.end; ++index) {
      if (!world.has_terminal(to_id<UserId>(index))) continue;
      part_starts.push_back(index);
      index += part_size - 1;
    }
    write_parts(part_starts.size(), [&](std::size_t part, CsvBuffer& csv) {
      const std::uint32_t start = part_starts[part];
      for (std::uint32_t index = start; index < std::min(start + part_size, users.end); ++index) {
        const auto user = to_id<UserId>(index);
        if (world.has_terminal(user)) format_user(user, csv);
      }
    });
  }

  void write_text(std::string_view text) const {
    if (!(output << text).flush()) throw InputError("cannot write the table to the output");
  }

  UserSpan select_host_users(std::uint32_t host_index) const {
    return get_host_users(recording.latest.network, host_index).clip_to(users);
  }
};

void format_row(const AdmissionRecord& row, CsvBuffer& csv) {
  const ContractRates rates = row.get_rates();
  csv.add_row(row.time, row.user, row.sequence, get_name(row.event), row.min_rate_bps,
              get_name(row.reason), row.priority, row.admission_epoch, row.max_rate_bps, row.weight,
              row.max_links, get_name(row.change_refusal), rates.min_downlink_bps,
              rates.max_downlink_bps, rates.min_uplink_bps, rates.max_uplink_bps);
}

void format_row(const DemandRecord& row, CsvBuffer& csv) {
  csv.add_row(row.time, row.user, row.demand_bps, row.uplink_demand_bps);
}

void format_row(const ExternalRecord& row, CsvBuffer& csv) {
  const LatLon position = get_lat_lon(row);
  csv.add_row(get_epoch_start(row.epoch), row.user, position.lat_deg, position.lon_deg,
              row.terms.min_rate_bps, row.terms.max_links);
}

void format_row(const LinkRecord& row, CsvBuffer& csv) {
  csv.add_row(row.user, row.access_node, row.start, row.end, get_name(row.end_reason));
}

void format_row(const GrantRecord& row, CsvBuffer& csv) {
  csv.add_row(row.user, row.access_node, row.beam, row.units.first_unit, row.units.unit_count,
              row.start_epoch, row.end_epoch, row.version, row.region, row.term, row.rate_bps,
              get_name(row.origin), row.sent, row.received, row.adopted);
}

void format_row(const PlanRecord& row, CsvBuffer& csv) {
  csv.add_row(row.time, row.access_node, row.region, row.term, row.sequence, get_name(row.result));
}

void format_row(const FloorRecord& row, const Network& network, CsvBuffer& csv) {
  // Exports also show the rows that the checker rejects.
  const Bandwidth bandwidth = to_index(row.access_node) < network.get_access_node_count()
                                  ? network.get_bandwidth(row.access_node)
                                  : Bandwidth{};
  csv.add_row(row.epoch, row.access_node, row.beam, row.user, row.unit_count,
              row.unit_count * get_unit_rate_bps(std::min(row.cqi, max_cqi), bandwidth),
              row.is_first_unit);
}

void format_row(const GatewayLeaseRecord& row, CsvBuffer& csv) {
  csv.add_row(row.access_node, row.gateway, row.start_epoch, row.end_epoch, row.rate_bps);
}

void format_row(const EpochRecord& row, CsvBuffer& csv) {
  csv.add_row(row.region, row.epoch, row.term, row.user_count, row.changed_count, row.compute_us,
              row.missed, row.deferred_count, row.settling_epochs);
}

template <typename Record>
constexpr bool is_per_user =
    requires(Record row) { row.user; } && !std::is_same_v<Record, FloorRecord>;

// A terminal host that outlives a gap keeps the start of its links and grants, whose earlier part
// the closing rows before the gap have. It also repeats those that start in the gap. These return
// false if nothing of `row` remains.
bool try_remove_exported_part(const history::LinkedSegment& segment, LinkRecord& row) {
  if (segment.precedes_gap && row.end == infinite_time) {
    if (row.start >= segment.summary.end) return false;
    row.end = segment.summary.end;
  }
  if (row.start >= segment.gap_start.value_or(Time::min())) return true;
  row.start = segment.gap_end;
  return row.start < row.end;
}

bool try_remove_exported_part(const history::LinkedSegment& segment, GrantRecord& row) {
  if (segment.precedes_gap && segment.checkpoint && row.received >= segment.summary.end)
    return false;
  if (!row.adopted || row.received >= segment.gap_start.value_or(Time::min())) return true;
  row.start_epoch = std::max(row.start_epoch, get_epoch(segment.gap_end));
  return row.start_epoch < row.end_epoch;
}

bool try_remove_exported_part(const history::LinkedSegment& /*segment*/, auto& /*row*/) {
  return true;
}

/// `segment` is null unless `files` belong to one of several exported segments.
template <typename Record>
void export_files(const ExportJob& job, std::span<const RecordFile* const> files,
                  const history::LinkedSegment* segment) {
  std::vector<std::unique_ptr<HistoryReader>> readers(files.size());
  run_batches(files.size(), 1, Threading::all_cores, [&](std::size_t index, std::size_t) {
    readers[index] = std::make_unique<HistoryReader>(*files[index]);
  });
  std::vector<std::pair<const HistoryReader*, Span<std::size_t>>> parts;
  for (const auto& reader : readers) {
    Span<std::size_t> blocks{0, reader->get_block_count()};
    if (is_per_user<Record> && segment) {
      using enum history::BlockType;
      if (segment->continues_previous) blocks.start = reader->find_block(opening_marker);
      if (segment->is_continued) blocks.end = reader->find_block(closing_marker);
    }
    for (std::size_t block = blocks.start; block < blocks.end; block += blocks_per_part) {
      parts.emplace_back(reader.get(), blocks.clip_to({block, block + blocks_per_part}));
    }
  }
  job.write_parts(parts.size(), [&](std::size_t index, CsvBuffer& csv) {
    const auto [reader, blocks] = parts[index];
    reader->visit_rows<Record>(blocks.start, blocks.end, [&](Record row) {
      if constexpr (requires { row.user; }) {
        if (!job.users.contains(to_index(row.user))) return;
      }
      if (segment && !try_remove_exported_part(*segment, row)) return;
      if constexpr (std::is_same_v<Record, FloorRecord>) {
        format_row(row, job.recording.latest.network, csv);
      } else {
        format_row(row, csv);
      }
    });
  });
}

template <typename Record>
void export_selected_files(const ExportJob& job, std::span<const RecordFile> files,
                           const history::LinkedSegment* segment) {
  std::vector<const RecordFile*> batch;
  for (const RecordFile& file : files) {
    if ((file.node.role == Role::terminal_host) != is_per_user<Record>) continue;
    if (is_per_user<Record> && job.select_host_users(to_index(get_host_id(file.node))).is_empty())
      continue;
    batch.push_back(&file);
    if (batch.size() == max_open_files)
      export_files<Record>(job, std::exchange(batch, {}), segment);
  }
  export_files<Record>(job, batch, segment);
}

/// Throws InputError if a file of a terminal host is missing.
void require_host_files(const Recording& recording) {
  const RecordedRun& latest = recording.latest;
  find_host_files(latest.history, latest.network);
  for (const history::Window& window : recording.windows) {
    const RunHistory history = load_window(window);
    const auto is_host = [](const RecordFile& file) {
      return file.node.role == Role::terminal_host && get_instance_index(file.node) == 0;
    };
    // An earlier window can have fewer customer hosts. Its own network is slow to build.
    if (std::ranges::count_if(history.files, is_host) == latest.network.get_terminal_host_count()) {
      find_host_files(history, latest.network);
    } else {
      const RecordedRun run = load_recorded_window(window);
      find_host_files(run.history, run.network);
    }
  }
}

template <typename Record>
void export_records(const ExportJob& job) {
  if constexpr (is_per_user<Record>) require_host_files(job.recording);
  if (job.recording.windows.empty()) {
    export_selected_files<Record>(job, job.recording.latest.history.files, nullptr);
  }
  for (const history::LinkedSegment& segment : link_segments(job.recording.windows)) {
    export_selected_files<Record>(job, segment.list_record_files(), &segment);
    if (!segment.is_retained()) {
      throw InputError(fmt::format("{} was deleted by the retention limit during the export",
                                   segment.directory.get_root().string()));
    }
  }
}

/// Exports a table that is computed from one window at a time.
template <void (*export_window)(const ExportJob&, const RunContext&)>
void export_windows(const ExportJob& job) {
  job.recording.visit_contexts(std::bind_front(export_window, std::cref(job)));
}

void export_users(const ExportJob& job) {
  const RecordedRun& latest = job.recording.latest;
  const auto is_external = [](const Population& population) { return population.spec.external; };
  if (std::ranges::any_of(latest.world.get_populations(), is_external))
    require_host_files(job.recording);
  World world = job.recording.windows.empty() ? latest.world : make_world(latest.scenario);
  for (const history::Window& window : job.recording.windows) {
    add_external_users(load_window(window), latest.network, world);
  }
  job.write_users(world, users_per_task, [&](UserId user, CsvBuffer& csv) {
    const UserProfile profile = world.get_user(user);
    const LatLon position = to_lat_lon(world.get_position(user, 0));
    csv.add_row(user, world.get_populations()[profile.population_index].spec.name,
                user_kind_names[to_index(profile.kind)], profile.vehicle, position.lat_deg,
                position.lon_deg, profile.terms.min_rate_bps, world.get_user_name(user));
  });
}

void export_access_nodes(const ExportJob& job) {
  const Network& network = job.recording.latest.network;
  CsvBuffer csv;
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    const auto node = to_id<AccessNodeId>(index);
    csv.add_row(node, network.is_satellite(node) ? "satellite" : "cell",
                network.get_access_node_name(node), network.get_beam_count(node),
                fmt::to_string(network.get_bandwidth(node).get_mhz()));
  }
  job.write_text(csv.get_text());
}

void export_faults(const ExportJob& job) {
  CsvBuffer csv;
  const auto& [latest, windows, gaps] = job.recording;
  for (const FaultRecord& fault :
       windows.empty() ? latest.history.summary.faults : join_faults(windows)) {
    std::vector<std::string> peer_names(fault.peers.size());
    std::ranges::transform(fault.peers, peer_names.begin(),
                           std::bind_front(get_node_name, std::cref(latest.network)));
    csv.add_row(fault.start, fault.end, fault.action, fault.node_name, fault.region,
                fmt::to_string(fmt::join(peer_names, ";")), fault.sync_duration);
  }
  job.write_text(csv.get_text());
}

void write_channels(const ExportJob& job, const RunContext& context, const auto& format_channel) {
  const auto part_size = static_cast<std::uint32_t>(std::clamp<Epoch>(
      max_user_epochs_per_part / (context.epochs.get_length() + 1), 1, users_per_task));
  tbb::enumerable_thread_specific<Visibility> visibilities([&] { return Visibility(context); });
  job.write_users(context.world, part_size, [&](UserId user, CsvBuffer& csv) {
    const UserChannel channel(context, visibilities.local(), user, context.world.get_user(user));
    format_channel(user, channel, csv);
  });
}

template <bool includes_uplink>
void export_coverage(const ExportJob& job, const RunContext& context) {
  write_channels(job, context, [&](UserId user, const UserChannel& channel, CsvBuffer& csv) {
    for (const AccessNodeId node : channel.find_candidates()) {
      std::map<std::tuple<BeamIndex, Cqi, double>, EpochSet> coverage;
      channel.visit_coverage(
          node, context.epochs, max_cqi, [&](BeamIndex beam, EpochSpan epochs, Cqi cqi) {
            if (cqi == 0) return;
            const double block_snr_db =
                includes_uplink ? get_block_snr_db(channel.get_uplink(node, cqi, epochs.start)) : 0;
            coverage[{beam, cqi, block_snr_db}].add_span(epochs);
          });
      const ReturnCarrier carrier = get_return_carrier(context.network.get_payload(node));
      for (const auto& [key, epochs] : coverage) {
        const auto [beam, cqi, block_snr_db] = key;
        const std::uint32_t unit_rate_bps = get_unit_rate_bps(cqi, carrier.forward_bandwidth);
        for (const auto [start, end] : to_times(epochs)) {
          if constexpr (includes_uplink) {
            csv.add_row(user, node, beam, start, end, unit_rate_bps, cqi,
                        carrier.forward_bandwidth.get_mhz(), carrier.bandwidth_ratio, block_snr_db);
          } else {
            csv.add_row(user, node, beam, start, end, unit_rate_bps);
          }
        }
      }
    }
  });
}

void export_backhaul(const ExportJob& job, const RunContext& context) {
  const Network& network = context.network;
  if (network.payloads.empty() && context.backhaul.get_leased_rates().empty()) return;
  const auto format_limit = [](std::optional<std::uint64_t> limit_bps) {
    return limit_bps ? std::to_string(*limit_bps) : "";
  };
  job.write_parts(network.get_access_node_count(), [&](std::size_t node_index, CsvBuffer& csv) {
    const auto node = to_id<AccessNodeId>(node_index);
    for (std::size_t index = 0; index < network.gateways.size(); ++index) {
      const auto gateway = to_id<GatewayId>(index);
      for (const auto [start, end] :
           context.gateway_reach.get_visible_epochs(node, gateway) & context.epochs) {
        csv.add_row(node, gateway, start, end, format_limit(network.get_payload(node).feeder_bps),
                    format_limit(network.gateways[index].capacity_bps));
      }
    }
  });
}

void export_tiles(const ExportJob& job, const RunContext& context) {
  write_channels(job, context, [&](UserId user, const UserChannel& channel, CsvBuffer& csv) {
    const Network& network = context.network;
    for (const auto& [epochs, tile] : channel.get_path().tile_spans) {
      // Each split of the tile's region during the stay starts another row.
      std::set<Epoch> boundaries = {epochs.start, epochs.end};
      for (const Region* region = &network.get_region(network.get_tile_region(tile));
           region->parent; region = &network.get_region(*region->parent)) {
        if (epochs.contains(region->first_epoch)) boundaries.insert(region->first_epoch);
      }
      for (auto start = boundaries.begin(); *start < epochs.end; ++start) {
        csv.add_row(user, tile, network.get_tile_region(tile, *start), get_epoch_start(*start),
                    get_epoch_start(*std::next(start)));
      }
    }
  });
}

void format_outages(const UserTimeline& user, CsvBuffer& csv) {
  for (const Outage& outage : find_outages(user, get_lost_minimum_epochs(user))) {
    const EpochSpan epochs = outage.epochs.clip_to(user.context.measured_epochs);
    if (epochs.is_empty()) continue;
    csv.add_row(user.id, get_epoch_start(epochs.start), get_epoch_start(epochs.end),
                outage_cause_texts[to_index(outage.cause)].name);
  }
}

void write_timelines(const ExportJob& job, const RunContext& context, bool selects_minimums,
                     void (*format_timeline)(const UserTimeline&, CsvBuffer&)) {
  job.write_parts(context.host_files.size(), [&](std::size_t host_index, CsvBuffer& csv) {
    const UserSpan users = job.select_host_users(host_index);
    if (users.is_empty()) return;
    const HostHistory host(context, to_id<TerminalHostId>(host_index), users);
    HostCursor cursor(host);
    Visibility visibility(context);
    for (std::uint32_t index = users.start; index < users.end; ++index) {
      const auto id = to_id<UserId>(index);
      const UserRecords records = cursor.read_user_records(id);
      if (selects_minimums && replay_admissions(records.admissions).terms.highest_min_rate_bps == 0)
        continue;
      format_timeline(UserTimeline(context, visibility, id, records), csv);
    }
  });
}

void export_recorded_outages(const ExportJob& job, const RunContext& context) {
  write_timelines(job, context, /*selects_minimums=*/true, format_outages);
}

void export_outages(const ExportJob& job) {
  export_windows<export_recorded_outages>(job);
  CsvBuffer csv;
  for (const auto& [user, times] : list_unknown_outages(job.recording, job.users))
    csv.add_row(user, times.start, times.end, "no_history");
  job.write_text(csv.get_text());
}

void export_interference(const ExportJob& job, const RunContext& context) {
  write_timelines(job, context, /*selects_minimums=*/false,
                  [](const UserTimeline& user, CsvBuffer& csv) {
                    for (const auto& [grant, epochs] : user.interfered_grants) {
                      csv.add_row(user.id, grant->access_node, grant->beam, grant->units.first_unit,
                                  grant->version, epochs.start, epochs.end);
                    }
                  });
}

struct Table {
  std::string_view name;
  std::string_view header;
  void (*write_rows)(const ExportJob&);
};

constexpr Table tables[] = {
    {"users", "user,population,kind,vehicle,lat_deg,lon_deg,min_rate_bps,name", export_users},
    {"access_nodes", "access_node,kind,name,beam_count,bandwidth_mhz", export_access_nodes},
    {"admissions",
     "time_ms,user,sequence,event,min_rate_bps,reason,priority,admission_epoch,max_rate_bps,weight,"
     "max_links,change_refusal,min_downlink_bps,max_downlink_bps,min_uplink_bps,max_uplink_bps",
     export_records<AdmissionRecord>},
    {"demand", "time_ms,user,demand_bps,uplink_demand_bps", export_records<DemandRecord>},
    {"external", "time_ms,user,lat_deg,lon_deg,min_rate_bps,max_links",
     export_records<ExternalRecord>},
    {"links", "user,access_node,start_ms,end_ms,end_reason", export_records<LinkRecord>},
    {"grants",
     "user,access_node,beam,first_unit,unit_count,start_epoch,end_epoch,version,region,term,"
     "rate_bps,origin,sent_ms,received_ms,adopted",
     export_records<GrantRecord>},
    {"plans", "time_ms,access_node,region,term,sequence,result", export_records<PlanRecord>},
    {"floors", "epoch,access_node,beam,user,unit_count,rate_bps,first_unit",
     export_records<FloorRecord>},
    {"gateway_leases", "access_node,gateway,start_epoch,end_epoch,rate_bps",
     export_records<GatewayLeaseRecord>},
    {"epochs",
     "region,epoch,term,user_count,changed_count,compute_us,missed,deferred_count,settling_epochs",
     export_records<EpochRecord>},
    {"faults", "start_ms,end_ms,action,node,region,peers,sync_ms", export_faults},
    {"backhaul", "access_node,gateway,start_epoch,end_epoch,feeder_bps,capacity_bps",
     export_windows<export_backhaul>},
    {"coverage", "user,access_node,beam,start_ms,end_ms,unit_rate_bps",
     export_windows<export_coverage<false>>},
    {"uplink_coverage",
     "user,access_node,beam,start_ms,end_ms,unit_rate_bps,cqi,bandwidth_mhz,uplink_ratio,"
     "uplink_block_snr_db",
     export_windows<export_coverage<true>>},
    {"interference", "user,access_node,beam,first_unit,version,start_epoch,end_epoch",
     export_windows<export_interference>},
    {"tiles", "user,tile,region,start_ms,end_ms", export_windows<export_tiles>},
    {"outages", "user,start_ms,end_ms,cause", export_outages},
};

std::optional<std::uint32_t> parse_index(std::string_view text) {
  std::uint32_t index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), index);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return index;
}

}  // namespace

std::vector<std::string> get_table_names() {
  std::vector<std::string> names;
  for (const Table& table : tables) names.emplace_back(table.name);
  return names;
}

UserSpan parse_user_range(std::string_view text, std::uint32_t user_count) {
  const std::size_t dash = text.find('-');
  const auto first = parse_index(text.substr(0, dash));
  const auto last = dash == std::string_view::npos ? first : parse_index(text.substr(dash + 1));
  if (!first || !last || *first > *last || *first >= user_count) {
    throw InputError(fmt::format("--users {}: expected A-B or A, with A <= B and A from 0 to {}",
                                 text, user_count - 1));
  }
  return {*first, std::min(*last, user_count - 1) + 1};
}

void export_table(const Recording& recording, std::string_view table_name,
                  std::optional<UserSpan> users, std::ostream& output) {
  const Table* table = std::ranges::find(tables, table_name, &Table::name);
  if (table == std::end(tables)) {
    throw InputError(fmt::format("unknown table '{}'; expected one of {}", table_name,
                                 fmt::join(get_table_names(), ", ")));
  }
  if (users && table->header.find("user,") == std::string_view::npos) {
    throw InputError(fmt::format("--users: table '{}' has no user column", table_name));
  }
  const ExportJob job{recording,
                      users.value_or(UserSpan{0, recording.latest.network.get_end_user()}), output};
  job.write_text(fmt::format("{}\n", table->header));
  table->write_rows(job);
}

}  // namespace skylease::checker
