#pragma once

#include "runtime/service/deployer.hpp"

namespace skylease::runtime {

/// Takes this machine's steps of a key rotation. See docs/security.md.
class KeyRotator {
 public:
  KeyRotator(const ServiceEnvironment& environment, Deployer& deployer);

  // Only the main loop may call these two.
  /// Makes a new key, or that of the key file, the newest one.
  void begin_rotation();
  /// `part` is the newest keys part of the specification.
  void follow_phase(const wire::SpecificationPart& part);
  /// Call after each step of the deployer.
  void confirm_keys();

  bool is_rotating() const { return environment_.setup.keys.is_rotating() || !is_confirmed_; }
  /// Returns the keys that all local nodes have loaded.
  const KeyRing& get_loaded_keys() const { return loaded_keys_; }

 private:
  void publish_keys(KeyRing keys);

  const ServiceEnvironment& environment_;
  Deployer& deployer_;
  KeyRing loaded_keys_;
  bool is_confirmed_ = false;  ///< `loaded_keys_` are those of `MachineSetup`.
  std::uint64_t seen_version_ = 0;
  Time seen_time_{};
};

}  // namespace skylease::runtime
