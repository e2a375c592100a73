// Fuzz targets. Each must either accept its input or throw `InputError`.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "core/identifiers.hpp"

namespace skylease::fuzz {

struct Target {
  void (*parse_input)(std::string_view input) = nullptr;
  /// Binary formats generate a valid input, so that it follows changes of the format.
  std::string (*make_seed)() = nullptr;
};

const std::map<std::string, Target>& get_targets();
/// Returns the generated seed and the files in corpus/`name`.
std::vector<std::string> load_corpus(const std::string& name);
/// Returns false if the target threw `InputError`.
bool run_target(const Target& target, std::string_view input);

void fuzz_scenario(std::string_view input);
void fuzz_stored_scenario(std::string_view input);
void fuzz_element_file(std::string_view input);
void fuzz_site_file(std::string_view input);
void fuzz_network_file(std::string_view input);
void fuzz_network_excerpt(std::string_view input);
void fuzz_run_summary(std::string_view input);
void fuzz_history_file(std::string_view input);
void fuzz_history_block(std::string_view input);
void fuzz_raft_file(std::string_view input);
void fuzz_raft_records(std::string_view input);
void fuzz_datagram(std::string_view input);
/// Runs a small cluster, in which `input` edits the messages to nodes of `role`.
void fuzz_messages(Role role, std::string_view input);
/// Edits the messages to controllers, whose disks stall until requests are overdue. The leader
/// then fails, so that its successor queues uplinks.
void fuzz_stalled_controller(std::string_view input);

/// Edits the messages to `role` in a shortage during rain. They include claims, replies and
/// reports.
void fuzz_shortage(Role role, std::string_view input);

std::string make_stored_scenario_seed();
std::string make_network_file_seed();
std::string make_run_summary_seed();
std::string make_history_file_seed();
std::string make_history_block_seed();
std::string make_raft_file_seed();
std::string make_raft_records_seed();
std::string make_datagram_seed();
std::string make_messages_seed();

}  // namespace skylease::fuzz
