// How `Service` replaces keys and API tokens. See docs/security.md.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/service.hpp"

namespace skylease::runtime {
namespace {

/// Datagrams that were signed with the old key arrive within this time.
constexpr Duration old_key_grace_period = 2s;

}  // namespace

nlohmann::json Service::rotate_token(const Json& request) {
  if (!options_.rotate_token) throw InputError("the cluster was started with --no-http");
  return options_.rotate_token(request.at("is_read_only"), from_seconds(request.at("grace_s")));
}

nlohmann::json Service::rotate_keys(const Json& /*request*/) {
  KeyRing keys = setup_.keys;
  const Key run_key =
      options_.host ? derive_run_key(options_, state_.get_scenario_digest()) : generate_key();
  if (keys.is_newest_key(run_key)) {
    if (keys.is_rotating()) return {};
    throw InputError(fmt::format("--key-file {} holds the key in use; write a new one to it first",
                                 options_.host->key_file.string()));
  }
  if (keys.is_rotating() && keys.has_switched())
    throw InputError("the previous key rotation is not complete; see `skylease status`");
  keys.begin_rotation(run_key, derive_token_key(run_key));
  // In this order, a crash or a failed write loses neither token key.
  directory_.store_previous_keys(keys.get_previous_keys());
  if (!options_.host) state_.store_token_key(derive_token_key(run_key));
  setup_.keys = std::move(keys);
  publish_keys();
  return {};
}

void Service::advance_key_rotation() {
  const Time now = clock_.get_time();
  try {
    if (!are_keys_published_) return;
    KeyRing keys = setup_.keys;
    if (!keys.is_rotating() || !list_lagging_hosts(keys.has_switched()).empty()) return;
    if (keys.has_switched()) {
      old_key_end_ = std::min(old_key_end_, now + old_key_grace_period);
      if (now < old_key_end_) return;
      keys.finish_rotation(now);
    } else {
      old_key_end_ = infinite_time;
      keys.switch_keys();
    }
    directory_.store_previous_keys(keys.get_previous_keys());
    setup_.keys = std::move(keys);
    publish_keys();
    if (!setup_.keys.is_rotating()) progress_.print_timed_line("rotated the keys");
  } catch (const std::runtime_error& error) {
    progress_.print_timed_line(fmt::format("cannot update the keys: {}", error.what()));
  }
}

std::set<std::string> Service::list_lagging_hosts(bool needs_switch) {
  std::set<std::string> names;
  if (!setup_.keys.is_rotating()) return names;
  const std::string key_id = setup_.keys.get_status().key_id();
  for (const NodeAddress node : deployment_.nodes) {
    if (supervisor_.is_local(node)) continue;
    const std::size_t host_index = deployment_.get_host_index(node);
    const wire::KeyStatus& status = host_channel_->get_key_status(host_index);
    if (status.key_id() != key_id || (needs_switch && !status.has_switched()))
      names.insert(deployment_.scenario.hosts[host_index].name);
  }
  return names;
}

}  // namespace skylease::runtime
