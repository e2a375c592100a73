#include <fmt/format.h>

#include <charconv>
#include <type_traits>

#include "scenario/sections.hpp"

namespace skylease::input {
namespace {

/// TOML integers are signed, so a seed from 2^63 is written as a string.
std::optional<std::uint64_t> read_seed(const TableReader& table) {
  const toml::node* node = table.get_node("seed");
  if (node == nullptr) return std::nullopt;
  const std::string text = node->is_integer() ? std::to_string(node->as_integer()->get())
                                              : node->value_exact<std::string>().value_or("");
  std::uint64_t seed = 0;
  const char* text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, seed);
  if (error != std::errc() || end != text_end)
    table.reject_key("seed", "expected an unsigned 64-bit integer");
  return seed;
}

void read_run(const std::vector<TableReader>& tables, RunSpec& run) {
  const TableReader* last_timing_table = nullptr;
  for (const TableReader& table : tables) {
    table.check_keys(
        {"start", "duration_s", "warmup_s", "seed", "max_generator_lag_ms", "users_per_host"});
    assign_present(run.duration,
                   table.read_seconds("duration_s", {to_seconds(epoch_duration), max_time_s}));
    assign_present(run.warmup, table.read_seconds("warmup_s"));
    assign_present(run.seed, read_seed(table));
    assign_present(run.max_generator_lag_ms, table.read_number("max_generator_lag_ms", {0, 1e9}));
    assign_present(run.users_per_host, table.read_integer("users_per_host", {1, 1e6}));
    if (table.has_key("duration_s") || table.has_key("warmup_s")) last_timing_table = &table;
  }
  if (last_timing_table != nullptr && run.warmup >= run.duration) {
    last_timing_table->reject_key(
        last_timing_table->has_key("warmup_s") ? "warmup_s" : "duration_s",
        fmt::format("warmup_s ({}) must be less than duration_s ({})", to_seconds(run.warmup),
                    to_seconds(run.duration)));
  }
}

void read_tunables(const TableReader& table, Tunables& tunables) {
  KeyList keys;
  visit_tunables(tunables,
                 [&](std::string_view key, auto&&... /*unused*/) { keys.push_back(key); });
  keys.emplace_back("restore_leases");
  table.check_keys(keys);
  // Scenarios of version 0.1 can set this key. It has no effect, because terminals always claim.
  table.read_bool("restore_leases");
  visit_tunables(tunables, [&]<typename Value>(std::string_view key, Value& value, double minimum,
                                               double maximum) {
    if constexpr (std::is_same_v<Value, bool>) {
      assign_present(value, table.read_bool(key));
    } else if constexpr (std::is_integral_v<Value>) {
      assign_present(value, table.read_integer(key, {minimum, maximum}));
    } else {
      assign_present(value, table.read_number(key, {minimum, maximum}));
    }
  });
}

}  // namespace

void read_settings(const Documents& documents, Scenario& scenario) {
  read_run(documents.get_sections("run"), scenario.run);
  for (const TableReader& table : documents.get_sections("radio")) {
    table.check_keys({"elevation_mask_deg", "gso_avoidance_deg", "frequency_plan"});
    assign_present(scenario.radio.elevation_mask_deg,
                   table.read_number("elevation_mask_deg", {0, 85}));
    assign_present(scenario.radio.gso_avoidance_deg,
                   table.read_number("gso_avoidance_deg", {0, 30}));
    assign_present(scenario.radio.frequency_plan,
                   table.read_enum<FrequencyPlan>("frequency_plan", frequency_plan_names));
  }
  for (const TableReader& table : documents.get_sections("scheduler"))
    read_tunables(table, scenario.tunables);
}

}  // namespace skylease::input
