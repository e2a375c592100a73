#include "fuzz/targets.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>

#include "core/errors.hpp"
#include "history/file_io.hpp"

namespace skylease::fuzz {
namespace {

template <Role role>
Target make_message_target() {
  return {[](std::string_view input) { fuzz_messages(role, input); }, make_messages_seed};
}

template <Role role>
Target make_shortage_target() {
  return {[](std::string_view input) { fuzz_shortage(role, input); }, make_messages_seed};
}

}  // namespace

const std::map<std::string, Target>& get_targets() {
  static const std::map<std::string, Target> targets{
      {"scenario", {fuzz_scenario}},
      {"element_file", {fuzz_element_file}},
      {"site_file", {fuzz_site_file}},
      {"stored_scenario", {fuzz_stored_scenario, make_stored_scenario_seed}},
      {"network_file", {fuzz_network_file, make_network_file_seed}},
      {"network_excerpt", {fuzz_network_excerpt, make_network_file_seed}},
      {"run_summary", {fuzz_run_summary, make_run_summary_seed}},
      {"history_file", {fuzz_history_file, make_history_file_seed}},
      {"history_block", {fuzz_history_block, make_history_block_seed}},
      {"raft_file", {fuzz_raft_file, make_raft_file_seed}},
      {"raft_records", {fuzz_raft_records, make_raft_records_seed}},
      {"datagram", {fuzz_datagram, make_datagram_seed}},
      {"controller", make_message_target<Role::controller>()},
      {"stalled_controller", {fuzz_stalled_controller, make_messages_seed}},
      {"access_node", make_message_target<Role::access_node>()},
      {"shortage_access_node", make_shortage_target<Role::access_node>()},
      {"shortage_controller", make_shortage_target<Role::controller>()},
      {"shortage_terminal_host", make_shortage_target<Role::terminal_host>()},
      {"gateway", make_message_target<Role::gateway>()},
      {"terminal_host", make_message_target<Role::terminal_host>()}};
  return targets;
}

std::vector<std::string> load_corpus(const std::string& name) {
  std::vector<std::string> inputs;
  if (const auto make_seed = get_targets().at(name).make_seed) inputs.push_back(make_seed());
  const auto directory = std::filesystem::path(SKYLEASE_CORPUS_DIRECTORY) / name;
  if (std::filesystem::exists(directory)) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      inputs.push_back(history::read_file(entry.path()));
    }
  }
  std::ranges::sort(inputs);
  return inputs;
}

bool run_target(const Target& target, std::string_view input) {
  spdlog::set_level(spdlog::level::off);
  try {
    target.parse_input(input);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

}  // namespace skylease::fuzz
