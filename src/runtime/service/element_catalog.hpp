// Which records the element files of a cluster have listed. The stored scenario lacks
// the records that were skipped or superseded, so it cannot tell an edited file from one that
// `apply` has read.
#pragma once

#include <optional>

#include "runtime/directories/cluster_directory.hpp"
#include "scenario/network_update.hpp"

namespace skylease::runtime {

/// Returns the paths of the `[[element_files]]` of the scenario file `scenario_path`.
std::vector<std::filesystem::path> list_element_files(const std::filesystem::path& scenario_path);

/// Records the element files of the first start.
void create_element_catalog(const ClusterDirectory& directory,
                            const std::filesystem::path& scenario_path);
/// Returns what `extend_element_catalog` needs to know about the files of an `apply`.
std::string encode_element_files(const ElementFiles& files);
/// Returns the stored catalogue in the same form, or an empty string if there is none.
std::string read_encoded_catalog(const ClusterDirectory& directory);
/// Returns the union of two results of these functions.
std::string merge_element_catalogs(std::string_view encoded_catalog,
                                   std::string_view encoded_files);
/// Records the files of an `apply`. This and `find_catalog_edit` do nothing in a directory that an
/// earlier version created without a catalogue.
void extend_element_catalog(const ClusterDirectory& directory, std::string_view encoded_files);

/// Names a record that was added, removed or replaced by an older one in the element files of
/// `scenario_path`.
std::optional<std::string> find_catalog_edit(const ClusterDirectory& directory,
                                             const std::filesystem::path& scenario_path,
                                             const Scenario& stored);

}  // namespace skylease::runtime
