#include <fmt/format.h>

#include "scenario/names.hpp"
#include "scenario/payload_section.hpp"
#include "scenario/sections.hpp"
#include "scenario/site_source.hpp"

namespace skylease::input {
namespace {

constexpr Interval cell_radius_range_km{0.01, 500};
constexpr Interval gateway_capacity_range_gbps{0.001, 1e6};

struct Site {
  std::string name;
  Vec3 position;
  std::string location;
  std::string zone;                     ///< From the record of a gateway.
  std::optional<double> radius_km;      ///< From the record of a cell.
  std::optional<double> capacity_gbps;  ///< From the record of a gateway.
};

/// Reads the fields that only one kind of site has. Throws `RecordError`.
using FieldReader = void (*)(const Record&, Site&);

void read_gateway_fields(const Record& record, Site& site) {
  forbid_placeholder(record, "zone");
  site.zone = read_name_field(record, "zone");
  if (!record.get_text("capacity_gbps").empty())
    site.capacity_gbps = record.get_number("capacity_gbps", gateway_capacity_range_gbps);
}

void read_radius_field(const Record& record, Site& site) {
  if (!record.get_text("radius_km").empty())
    site.radius_km = record.get_number("radius_km", cell_radius_range_km);
}

/// Reads the entries of one kind of site.
class SiteReader {
 public:
  SiteReader(FeatureUse use, std::string default_name, std::size_t max_count,
             FieldReader read_fields, Scenario& scenario)
      : use_(use),
        default_name_(std::move(default_name)),
        max_count_(max_count),
        read_fields_(read_fields),
        skipped_(scenario.skipped_records) {}

  std::vector<Site> read_sites(const TableReader& table) {
    std::vector<Site> sites =
        table.has_key("path") ? read_file_sites(table) : read_inline_site(table);
    site_count_ += sites.size();
    if (site_count_ > max_count_) {
      table.reject_key(
          table.has_key("path") ? "path" : "name",
          fmt::format("the total of {} sites exceeds the limit of {}", site_count_, max_count_));
    }
    return sites;
  }

 private:
  std::vector<Site> read_inline_site(const TableReader& table) {
    const std::string name = names_.read_name(table, default_name_);
    const Vec3 position = to_position(table.read_position());
    return {{name, position, table.format_location()}};
  }

  std::vector<Site> read_file_sites(const TableReader& table) {
    table.forbid_keys({"lat_deg", "lon_deg"}, "this key conflicts with `path`");
    const std::string prefix = table.read_string("name").value_or(default_name_);
    if (!is_valid_name(prefix)) table.reject_key("name", name_requirement);
    std::vector<Site> sites;
    const std::size_t first_skipped_index = skipped_.size();
    const SiteSource source = read_site_source(table, use_, skipped_);
    for (const Feature& feature : source.file.features) {
      Site site{.position = to_position(feature.points.front()),
                .location = feature.record->location};
      try {
        site.name = read_name_field(*feature.record, "name");
        read_fields_(*feature.record, site);
      } catch (const RecordError& error) {
        skipped_.push_back(feature.record->make_skipped(error));
        continue;
      }
      if (site.name.empty()) site.name = fmt::format("{}-{}", prefix, sites.size() + 1);
      site.name = names_.add_unique_name(site.name, site.location);
      sites.push_back(std::move(site));
    }
    if (sites.empty())
      reject_unusable_file(table, std::span(skipped_).subspan(first_skipped_index));
    return sites;
  }

  FeatureUse use_;
  std::string default_name_;
  std::size_t max_count_;
  FieldReader read_fields_;
  std::vector<SkippedRecord>& skipped_;
  NameRegistry names_;
  std::size_t site_count_ = 0;
};

}  // namespace

void read_gateways(const Documents& documents, Scenario& scenario) {
  ZoneSpellings zone_spellings;
  SiteReader reader(FeatureUse::gateways, "gateway", max_node_count, read_gateway_fields, scenario);
  for (const TableReader& table : documents.get_entries("gateways")) {
    check_site_keys(table, {"name", "zone", "lat_deg", "lon_deg", "capacity_gbps"});
    const std::optional<double> capacity_gbps =
        table.read_number("capacity_gbps", gateway_capacity_range_gbps);
    const std::string default_zone = table.read_string("zone").value_or("");
    if (!is_valid_name(default_zone)) table.reject_key("zone", name_requirement);
    for (const Site& site : reader.read_sites(table)) {
      const std::string& zone = site.zone.empty() ? default_zone : site.zone;
      zone_spellings.add_zone(zone, site.location);
      scenario.gateways.push_back({site.name, zone, site.position});
      scenario.gateways.back().capacity_bps =
          to_limit_bps(site.capacity_gbps ? site.capacity_gbps : capacity_gbps);
    }
  }
}

void read_ground_cells(const Documents& documents, Scenario& scenario) {
  SiteReader reader(FeatureUse::cells, "cell", max_node_count - scenario.satellites.size(),
                    read_radius_field, scenario);
  for (const TableReader& table : documents.get_entries("ground_cells")) {
    check_site_keys(table, {"name", "lat_deg", "lon_deg", "radius_km"});
    const std::optional<double> radius_km = table.read_number("radius_km", cell_radius_range_km);
    for (const Site& site : reader.read_sites(table)) {
      GroundCell cell{site.name, site.position};
      assign_present(cell.radius_km, radius_km);
      assign_present(cell.radius_km, site.radius_km);
      scenario.ground_cells.push_back(std::move(cell));
    }
  }
}

}  // namespace skylease::input
