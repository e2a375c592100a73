#include "runtime/service/element_catalog.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "runtime/network/keys.hpp"
#include "runtime/system/posix.hpp"
#include "scenario/sections.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

using CatalogIds = std::set<std::uint64_t>;

struct ElementCatalog {
  CatalogIds catalog_ids;              ///< Of all files.
  std::set<std::string> file_digests;  ///< Of the catalogue numbers of each file.
  std::set<std::string> record_digests;
  bool has_all_records = false;  ///< An earlier version recorded none.

  bool operator==(const ElementCatalog&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ElementCatalog, catalog_ids, file_digests,
                                                record_digests, has_all_records)

fs::path get_catalog_path(const ClusterDirectory& directory) {
  return directory.get_cluster_path() / "element_catalog.json";
}

CatalogIds list_catalog_ids(const std::vector<ElementRecord>& records) {
  CatalogIds ids;
  for (const ElementRecord& record : records) ids.insert(record.elements.catalog_id);
  return ids;
}

std::string compute_file_digest(const std::vector<ElementRecord>& records) {
  return compute_digest(nlohmann::json(list_catalog_ids(records)).dump());
}

std::string compute_record_digest(const ElementSet& set) {
  constexpr std::size_t digit_count = 12;
  return compute_digest(fmt::format("{} {} {} {} {} {} {} {} {}", set.catalog_id,
                                    set.epoch.time_since_epoch().count(),
                                    set.mean_motion_rev_per_day, set.eccentricity,
                                    set.inclination_deg, set.raan_deg, set.argument_of_perigee_deg,
                                    set.mean_anomaly_deg, set.bstar))
      .substr(0, digit_count);
}

ElementFiles read_element_files(const fs::path& scenario_path) {
  ElementFiles files;
  std::vector<SkippedRecord> skipped;
  for (const fs::path& path : list_element_files(scenario_path))
    files.push_back(read_element_file(path, skipped));
  return files;
}

std::optional<ElementCatalog> read_catalog(const ClusterDirectory& directory) try {
  if (!fs::exists(get_catalog_path(directory))) return std::nullopt;
  return nlohmann::json::parse(history::read_file(get_catalog_path(directory)))
      .get<ElementCatalog>();
} catch (const nlohmann::json::exception& error) {
  throw InputError(fmt::format("{} is damaged, and can be deleted: {}",
                               get_catalog_path(directory).string(), error.what()));
}

bool has_all_files(const ElementCatalog& catalog, const ElementFiles& files) {
  return std::ranges::all_of(files, [&](const auto& records) {
    return catalog.file_digests.contains(compute_file_digest(records));
  });
}

ElementCatalog add_files(ElementCatalog catalog, const ElementFiles& files) {
  for (const std::vector<ElementRecord>& records : files) {
    catalog.catalog_ids.merge(list_catalog_ids(records));
    catalog.file_digests.insert(compute_file_digest(records));
    for (const ElementRecord& record : records)
      catalog.record_digests.insert(compute_record_digest(record.elements));
  }
  return catalog;
}

ElementCatalog add_encoded_files(ElementCatalog catalog, std::string_view encoded_files) {
  ElementCatalog added = nlohmann::json::parse(encoded_files);
  catalog.catalog_ids.merge(added.catalog_ids);
  catalog.file_digests.merge(added.file_digests);
  catalog.record_digests.merge(added.record_digests);
  return catalog;
}

void store_catalog(const ClusterDirectory& directory, const ElementCatalog& catalog) {
  store_private_file(get_catalog_path(directory), nlohmann::json(catalog).dump());
}

/// An `apply` on a full disk can have failed to record its files.
void add_stored_orbits(const Scenario& stored, ElementCatalog& catalog) {
  for (const Satellite& satellite : stored.satellites) {
    const Orbit& orbit =
        satellite.updates.empty() ? satellite.orbit : satellite.updates.back().orbit;
    if (const auto* const elements = std::get_if<ElementSet>(&orbit)) {
      catalog.catalog_ids.insert(elements->catalog_id);
      catalog.record_digests.insert(compute_record_digest(*elements));
    }
  }
}

/// `find_scenario_edit` accepts any record that is older than a satellite's stored orbits.
std::optional<std::string> find_replaced_record(const ElementCatalog& catalog,
                                                const ElementFiles& files, const Scenario& stored) {
  if (!catalog.has_all_records) return std::nullopt;
  std::map<std::string, bool> has_known_record;  // By satellite name.
  for (const std::vector<ElementRecord>& records : files) {
    for (const ElementRecord& record : records) {
      has_known_record[std::to_string(record.elements.catalog_id)] |=
          catalog.record_digests.contains(compute_record_digest(record.elements));
    }
  }
  for (const Satellite& satellite : stored.satellites) {
    const auto entry = has_known_record.find(satellite.name);
    if (entry != has_known_record.end() && !entry->second &&
        satellite.lifetime.end_epoch == Lifetime::unbounded)
      return fmt::format("satellite {} has another element set", satellite.name);
  }
  return std::nullopt;
}

}  // namespace

std::vector<fs::path> list_element_files(const fs::path& scenario_path) {
  const input::Documents documents(input::read_text_file(scenario_path),
                                   scenario_path.parent_path());
  std::vector<fs::path> paths;
  for (const input::TableReader& table : documents.get_entries("element_files")) {
    table.require_keys({"path"});
    paths.push_back(table.resolve_path(*table.read_string("path")));
  }
  return paths;
}

void create_element_catalog(const ClusterDirectory& directory, const fs::path& scenario_path) {
  store_catalog(directory, add_files({.has_all_records = true}, read_element_files(scenario_path)));
}

std::string encode_element_files(const ElementFiles& files) {
  return nlohmann::json(add_files({}, files)).dump();
}

std::string read_encoded_catalog(const ClusterDirectory& directory) try {
  const std::optional<ElementCatalog> catalog = read_catalog(directory);
  return catalog ? nlohmann::json(*catalog).dump() : "";
} catch (const InputError&) {
  return "";  // `up` reports a damaged catalogue.
}

std::string merge_element_catalogs(std::string_view encoded_catalog,
                                   std::string_view encoded_files) {
  ElementCatalog catalog;
  if (!encoded_catalog.empty()) catalog = nlohmann::json::parse(encoded_catalog);
  return nlohmann::json(add_encoded_files(std::move(catalog), encoded_files)).dump();
}

void extend_element_catalog(const ClusterDirectory& directory, std::string_view encoded_files) {
  const std::optional<ElementCatalog> catalog = read_catalog(directory);
  if (!catalog) return;
  const ElementCatalog extended = add_encoded_files(*catalog, encoded_files);
  if (extended != *catalog) store_catalog(directory, extended);
}

std::optional<std::string> find_catalog_edit(const ClusterDirectory& directory,
                                             const fs::path& scenario_path,
                                             const Scenario& stored) {
  // Without an orbit update, `find_scenario_edit` knows which records the files must have.
  const bool has_updates = std::ranges::any_of(stored.satellites, [](const Satellite& satellite) {
    return !satellite.updates.empty() || satellite.revision > 0;
  });
  std::optional<ElementCatalog> catalog = read_catalog(directory);
  if (!catalog || !has_updates) return std::nullopt;
  add_stored_orbits(stored, *catalog);
  const ElementFiles files = read_element_files(scenario_path);
  if (auto edit = find_replaced_record(*catalog, files, stored)) return edit;
  if (has_all_files(*catalog, files)) return std::nullopt;
  CatalogIds listed_ids;
  for (const auto& records : files) listed_ids.merge(list_catalog_ids(records));
  for (const auto id : listed_ids) {
    if (!catalog->catalog_ids.contains(id)) return fmt::format("satellite {} is new", id);
  }
  for (const Satellite& satellite : stored.satellites) {
    const auto* const elements = std::get_if<ElementSet>(&satellite.orbit);
    if (elements && satellite.lifetime == Lifetime{} && !listed_ids.contains(elements->catalog_id))
      return fmt::format("satellite {} has no element set", satellite.name);
  }
  return std::nullopt;
}

}  // namespace skylease::runtime
