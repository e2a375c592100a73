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

struct ElementCatalog {
  CatalogIds catalog_ids;              ///< Of all files.
  std::set<std::string> file_digests;  ///< Of the catalogue numbers of each file.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ElementCatalog, catalog_ids, file_digests)

fs::path get_catalog_path(const ClusterDirectory& directory) {
  return directory.get_cluster_path() / "element_catalog.json";
}

std::string compute_file_digest(const CatalogIds& ids) {
  return compute_digest(nlohmann::json(ids).dump());
}

std::vector<CatalogIds> read_catalog_ids(const fs::path& scenario_path) {
  std::vector<CatalogIds> files;
  std::vector<SkippedRecord> skipped;
  for (const fs::path& path : list_element_files(scenario_path))
    files.push_back(list_catalog_ids(read_element_file(path, skipped)));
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

bool has_all_files(const ElementCatalog& catalog, const std::vector<CatalogIds>& files) {
  return std::ranges::all_of(files, [&](const CatalogIds& ids) {
    return catalog.file_digests.contains(compute_file_digest(ids));
  });
}

void store_catalog(const ClusterDirectory& directory, ElementCatalog catalog,
                   const std::vector<CatalogIds>& added_files) {
  for (const CatalogIds& ids : added_files) {
    catalog.catalog_ids.insert(ids.begin(), ids.end());
    catalog.file_digests.insert(compute_file_digest(ids));
  }
  store_private_file(get_catalog_path(directory), nlohmann::json(catalog).dump());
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
  store_catalog(directory, {}, read_catalog_ids(scenario_path));
}

void extend_element_catalog(const ClusterDirectory& directory,
                            const std::vector<CatalogIds>& files) {
  if (const auto catalog = read_catalog(directory); catalog && !has_all_files(*catalog, files))
    store_catalog(directory, *catalog, files);
}

std::optional<std::string> find_catalog_edit(const ClusterDirectory& directory,
                                             const fs::path& scenario_path,
                                             const Scenario& stored) {
  // Without an orbit update, `find_scenario_edit` knows which records the files must have.
  const bool has_updates = std::ranges::any_of(stored.satellites, [](const Satellite& satellite) {
    return !satellite.updates.empty() || satellite.revision > 0;
  });
  const std::optional<ElementCatalog> catalog = read_catalog(directory);
  if (!catalog || !has_updates) return std::nullopt;
  const std::vector<CatalogIds> files = read_catalog_ids(scenario_path);
  if (has_all_files(*catalog, files)) return std::nullopt;
  CatalogIds listed_ids;
  for (const CatalogIds& ids : files) listed_ids.insert(ids.begin(), ids.end());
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
