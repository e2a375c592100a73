// How `Service` replaces keys and API tokens. See docs/security.md.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/service.hpp"

namespace skylease::runtime {

nlohmann::json Service::rotate_token(const Json& request) {
  if (!options_.rotate_token) throw InputError("the cluster was started with --no-http");
  std::filesystem::path path;
  run_disk_task([&] {
    path = options_.rotate_token(request.at("is_read_only"), from_seconds(request.at("grace_s")));
  });
  return path;
}

nlohmann::json Service::rotate_keys(const Json& /*request*/) {
  KeyRing keys = setup_.keys;
  Key run_key{};
  run_disk_task([&] {
    run_key =
        options_.host ? derive_run_key(options_, state_.get_scenario_digest()) : generate_key();
  });
  if (keys.is_newest_key(run_key)) {
    if (keys.is_rotating()) return {};
    throw InputError(fmt::format("--key-file {} holds the key in use; write a new one to it first",
                                 options_.host->key_file.string()));
  }
  keys.begin_rotation(run_key, derive_token_key(run_key));
  // In this order, a crash or a failed write loses neither token key.
  run_disk_task([&] {
    directory_.store_previous_keys(keys.get_previous_keys());
    if (!options_.host) state_.store_token_key(derive_token_key(run_key));
  });
  setup_.keys = std::move(keys);
  publish_keys();
  return {};
}

void Service::advance_key_rotation() {
  const Time now = clock_.get_time();
  try {
    if (!are_keys_published_) return;
    if (!setup_.keys.is_rotating()) return;
    std::vector<PeerKeyStatus> peers;
    for (const std::size_t host_index : layout_.list_peer_hosts())
      peers.push_back(host_channel_->get_key_status(host_index));
    KeyRing keys = setup_.keys;
    const bool has_changed = keys.advance_rotation(peers, now);
    if (has_changed)
      run_disk_task([&] { directory_.store_previous_keys(keys.get_previous_keys()); });
    setup_.keys = std::move(keys);
    if (!has_changed) return;
    publish_keys();
    if (!setup_.keys.is_rotating()) progress_.print_timed_line("rotated the keys");
  } catch (const std::runtime_error& error) {
    progress_.print_timed_line(fmt::format("cannot update the keys: {}", error.what()));
  }
}

std::set<std::string> Service::list_lagging_hosts() {
  std::set<std::string> names;
  if (!setup_.keys.is_rotating()) return names;
  const std::string key_id = setup_.keys.get_status().key_id();
  for (const std::size_t host_index : layout_.list_peer_hosts()) {
    const std::optional<wire::KeyStatus>& status = host_channel_->get_key_status(host_index).latest;
    if (!status || status->key_id() != key_id)
      names.insert(deployment_.scenario.hosts[host_index].name);
  }
  return names;
}

}  // namespace skylease::runtime
