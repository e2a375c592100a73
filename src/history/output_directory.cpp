#include "history/output_directory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <tuple>

#include "core/errors.hpp"
#include "core/host_instances.hpp"
#include "history/file_error.hpp"
#include "history/file_io.hpp"
#include "history/packed_records.hpp"
#include "history/segments.hpp"

namespace skylease {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, role_count> role_prefixes = {
    "controller-", "access-node-", "gateway-", "terminal-host-", "registry-", "api-agent-"};
constexpr std::string_view standby_infix = "-standby-";
constexpr std::string_view record_extension = ".records";
constexpr std::string_view scenario_name = "scenario.bin";
constexpr std::string_view summary_name = "run.json";
constexpr std::string_view json_report_name = "report.json";
constexpr std::string_view html_report_name = "report.html";
constexpr std::string_view history_name = "history";
constexpr std::string_view logs_name = "logs";
constexpr std::string_view data_name = "data";
constexpr std::string_view hosts_name = "hosts";

RecordFile parse_record_file_name(const fs::path& path) {
  const std::string stem = path.stem().string();
  const char* const end = stem.data() + stem.size();
  for (std::size_t role = 0; role < role_prefixes.size(); ++role) {
    if (!stem.starts_with(role_prefixes[role])) continue;
    RecordFile file{.node = {.role = static_cast<Role>(role)}, .path = path};
    const char* dot =
        std::from_chars(stem.data() + role_prefixes[role].size(), end, file.node.index).ptr;
    if (std::string_view(dot, end).starts_with(standby_infix)) {
      std::uint32_t instance_index = 0;
      dot = std::from_chars(dot + standby_infix.size(), end, instance_index).ptr;
      file.node = get_instance_address(get_host_id(file.node), instance_index);
    }
    if (dot != end) std::from_chars(dot + 1, end, file.incarnation);
    if (stem == fmt::format("{}.{}", get_file_stem(file.node), file.incarnation)) return file;
  }
  throw InputError(
      fmt::format("{}: expected the name ROLE-INDEX.INCARNATION.records", path.string()));
}

bool is_backup_or_state(const fs::path& path) { return fs::exists(path / "cluster/state.bin"); }

/// A backup and a segment of a state directory also have a scenario, as an earlier run does.
void reject_enclosing_state(const fs::path& root, bool holds_earlier_run) {
  constexpr std::array<std::string_view, 4> owned_names = {"cluster", "segments", data_name,
                                                           logs_name};
  std::string child_name;
  for (fs::path path = fs::weakly_canonical(fs::absolute(root)); path.has_relative_path();
       child_name = path.filename(), path = path.parent_path()) {
    if ((holds_earlier_run || std::ranges::count(owned_names, child_name) > 0) &&
        is_backup_or_state(path)) {
      throw InputError(
          fmt::format("output directory {} belongs to the backup or state directory {}; choose "
                      "another directory",
                      root.string(), path.string()));
    }
  }
}

/// Throws `InputError` if removing the entry `name` of `root` would remove a backup or a state
/// directory.
void reject_nested_state(const fs::path& root, std::string_view name) {
  if (!fs::is_directory(fs::symlink_status(root / name))) return;
  for (const fs::path& path : fs::recursive_directory_iterator(root / name)) {
    if (path.filename() != "cluster" || !is_backup_or_state(path.parent_path())) continue;
    throw InputError(
        fmt::format("output directory {} contains the backup or state directory {}; choose "
                    "another directory",
                    root.string(), path.parent_path().string()));
  }
}

}  // namespace

std::string get_file_stem(NodeAddress node) {
  const std::string_view prefix = role_prefixes.at(to_index(node.role));
  if (get_instance_index(node) == 0) return fmt::format("{}{}", prefix, node.index);
  return fmt::format("{}{}{}{}", prefix, to_index(get_host_id(node)), standby_infix,
                     get_instance_index(node));
}

void OutputDirectory::create(std::string_view serialized_scenario) const {
  try {
    if (fs::exists(history::get_segments_path(root_))) {
      throw InputError(
          fmt::format("output directory {} contains 'segments', as the state of `skylease up` "
                      "does; choose another directory",
                      root_.string()));
    }
    const bool holds_earlier_run = fs::exists(get_scenario_path());
    const std::array names = {summary_name, json_report_name, html_report_name, history_name,
                              logs_name,    data_name,        hosts_name};
    reject_enclosing_state(root_, holds_earlier_run);
    for (const std::string_view name : names) {
      if (holds_earlier_run) reject_nested_state(root_, name);
    }
    for (const std::string_view name : names) {
      if (holds_earlier_run) {
        fs::remove_all(root_ / name);
      } else if (fs::exists(root_ / name)) {
        throw InputError(fmt::format(
            "output directory {} contains '{}' but no earlier run; choose another directory",
            root_.string(), name));
      }
    }
    fs::create_directories(root_);
    history::write_file(get_scenario_path(), serialized_scenario);
    for (const std::string_view name : {history_name, logs_name, data_name}) {
      fs::create_directory(root_ / name);
    }
  } catch (const fs::filesystem_error& error) {
    throw history::FileError("cannot create output directory " + root_.string(), error.code());
  }
}

fs::path OutputDirectory::get_scenario_path() const { return root_ / scenario_name; }

fs::path OutputDirectory::get_history_path(NodeAddress node, std::uint32_t incarnation) const {
  return root_ / history_name /
         fmt::format("{}.{}{}", get_file_stem(node), incarnation, record_extension);
}

fs::path OutputDirectory::get_log_path(NodeAddress node) const {
  return root_ / logs_name / (get_file_stem(node) + ".log");
}

fs::path OutputDirectory::get_data_path(NodeAddress node) const {
  return root_ / data_name / get_file_stem(node);
}

fs::path OutputDirectory::get_hosts_path() const { return root_ / hosts_name; }

std::vector<fs::path> OutputDirectory::list_collected_directories() const {
  std::error_code error;  // Most runs have no such directory.
  std::vector<fs::path> paths(fs::directory_iterator(get_hosts_path(), error), {});
  std::ranges::sort(paths);
  return paths;
}

fs::path OutputDirectory::get_json_report_path() const { return root_ / json_report_name; }

fs::path OutputDirectory::get_html_report_path() const { return root_ / html_report_name; }

void OutputDirectory::write_summary(const RunSummary& summary) const {
  history::replace_file(root_ / summary_name, serialize_run_summary(summary));
}

bool OutputDirectory::has_summary() const { return fs::exists(root_ / summary_name); }

std::string OutputDirectory::read_serialized_scenario() const {
  return history::read_file(get_scenario_path());
}

RunSummary OutputDirectory::read_summary() const {
  const fs::path path = root_ / summary_name;
  if (!has_summary()) {
    throw InputError(fmt::format("{} is missing: the run has not finished", path.string()));
  }
  const std::string text = history::read_file(path);
  try {
    return parse_run_summary(text);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::vector<RecordFile> OutputDirectory::list_record_files() const {
  const fs::path directory = root_ / history_name;
  std::error_code error;
  std::vector<RecordFile> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() != record_extension ||
        entry.path().filename() == history::pack_name) {
      continue;
    }
    files.push_back(parse_record_file_name(entry.path()));
  }
  if (error)
    throw InputError(fmt::format("cannot list {}: {}", directory.string(), error.message()));
  // The pack is written before its files are removed, so this order misses none.
  if (fs::exists(directory / history::pack_name, error)) {
    auto packed = history::read_pack(directory / history::pack_name);
    std::erase_if(files,
                  [&](const RecordFile& file) { return packed.contains(file.path.filename()); });
    for (auto& [name, contents] : packed) {
      RecordFile& file = files.emplace_back(parse_record_file_name(directory / name));
      file.contents = std::move(contents);
      file.is_loaded = true;
    }
  }
  std::ranges::sort(files, {},
                    [](const RecordFile& file) { return std::tie(file.node, file.incarnation); });
  return files;
}

}  // namespace skylease
