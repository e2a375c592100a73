#include "runtime/service/key_rotator.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"

namespace skylease::runtime {
namespace {

/// Datagrams that were signed with an obsolete key arrive within this time.
constexpr Duration old_key_grace_period = 2s;

}  // namespace

KeyRotator::KeyRotator(const ServiceEnvironment& environment, Deployer& deployer)
    : environment_(environment), deployer_(deployer) {
  confirm_keys();
}

void KeyRotator::begin_rotation() {
  const LaunchOptions& options = environment_.options;
  KeyRing keys = environment_.setup.keys;
  Key run_key{};
  Key contact_key{};
  environment_.run_disk_task([&] {
    run_key = options.host ? derive_run_key(options, environment_.state.get_scenario_digest())
                           : generate_key();
    if (options.host) contact_key = read_contact_key(*options.host);
  });
  if (run_key == keys.get_newest_key()) {
    if (keys.is_rotating() || keys.has_recently_rotated(environment_.get_time())) return;
    throw InputError(fmt::format("--key-file {} holds the key in use; write a new one to it first",
                                 options.host->key_file.string()));
  }
  keys.begin_rotation(run_key, derive_token_key(run_key));
  // In this order, a crash or a failed write loses neither token key.
  environment_.run_disk_task([&] {
    environment_.directory.store_previous_keys(keys.get_previous_keys());
    if (!options.host) environment_.state.store_token_key(derive_token_key(run_key));
  });
  if (options.host) environment_.setup.host->contact_key = contact_key;
  publish_keys(std::move(keys));
}

void KeyRotator::follow_phase(const wire::SpecificationPart& part) {
  const Time now = environment_.get_time();
  if (std::exchange(seen_version_, part.version()) != part.version()) seen_time_ = now;
  if (!is_confirmed_ || (now < seen_time_ + old_key_grace_period &&
                         !specification::decode_key_phase(part).obsolete_ids().empty()))
    return;
  KeyRing keys = environment_.setup.keys;
  if (!keys.follow_phase(part, now)) {
    loaded_keys_ = environment_.setup.keys = std::move(keys);
    return;
  }
  environment_.run_disk_task(
      [&] { environment_.directory.store_previous_keys(keys.get_previous_keys()); });
  if (!keys.is_rotating()) environment_.progress.print_timed_line("rotated the keys");
  publish_keys(std::move(keys));
}

void KeyRotator::publish_keys(KeyRing keys) {
  environment_.setup.keys = std::move(keys);
  is_confirmed_ = false;
  deployer_.publish_keys();
}

void KeyRotator::confirm_keys() {
  if (is_confirmed_ || !deployer_.is_idle()) return;
  is_confirmed_ = true;
  loaded_keys_ = environment_.setup.keys;
  if (environment_.hosts) environment_.hosts->set_keys(loaded_keys_);
}

}  // namespace skylease::runtime
