#include "runtime/network/key_ring.hpp"

#include <gtest/gtest.h>

#include "core/random.hpp"
#include "protocol/token.hpp"
#include "runtime/network/sealed_key_ring.hpp"
#include "runtime/test_cluster.hpp"
#include "specification/procedures.hpp"

namespace skylease::runtime {
namespace {

wire::SpecificationPart make_phase_part(const wire::KeyPhase& phase, std::uint64_t version = 1) {
  wire::SpecificationPart part;
  part.set_version(version);
  part.set_value(specification::encode_key_phase(phase));
  return part;
}

/// Makes `keys` sign with its newest key and, with `drop_time`, drop the others.
void switch_keys(KeyRing& keys, std::optional<Time> drop_time = {}) {
  wire::KeyPhase phase;
  phase.set_signing_id(keys.get_status().newest_id());
  if (drop_time) *phase.mutable_obsolete_ids() = keys.get_status().accepted_ids();
  keys.follow_phase(make_phase_part(phase), drop_time.value_or(0s));
}

/// Returns the keys before a rotation and after each of its steps, as a restart would load them.
std::vector<KeyRing> list_rotation_steps() {
  KeyRing keys({1}, {2});
  std::vector steps{keys};
  keys.begin_rotation({3}, {4});
  steps.emplace_back(Key{3}, Key{4}, keys.get_previous_keys());
  switch_keys(keys);
  steps.emplace_back(Key{3}, Key{4}, keys.get_previous_keys());
  switch_keys(keys, 0s);
  steps.emplace_back(Key{3}, Key{4}, keys.get_previous_keys());
  return steps;
}

struct TokenVerifier : Node {
  explicit TokenVerifier(const KeyRing& keys) {
    load_token_keys(keys.make_credential(satellite, test_nodes), *this);
  }

  void handle_message(const Envelope& /*envelope*/, std::string_view /*payload*/) override {}
  void handle_timer() override {}
  Time get_next_timer() const override { return infinite_time; }
  void set_token_keys(const TokenKey& signing_key, std::span<const SecondaryTokenKey> keys) final {
    key = signing_key;
    secondary_keys.assign(keys.begin(), keys.end());
  }

  bool accepts_token(const KeyRing& signer, Time now) const {
    const AdmissionToken token =
        sign_token(TokenVerifier(signer).key, {.expiry_epoch = UINT32_MAX});
    return is_token_valid(key, token, get_epoch(now), secondary_keys);
  }

  TokenKey key{};
  std::vector<SecondaryTokenKey> secondary_keys;
};

TEST(KeyRingTest, NodesAtAdjacentStepsCommunicateAndTheOldKeyEnds) {
  const std::vector<KeyRing> steps = list_rotation_steps();
  TransportCounters counters;
  Authenticator sender{make_authentication(host), counters};
  Authenticator receiver{make_authentication(satellite), counters};
  for (int sender_step = 0; sender_step < 4; ++sender_step) {
    sender.set_credential(steps[sender_step].make_credential(host, test_nodes));
    for (int receiver_step = 0; receiver_step < 4; ++receiver_step) {
      receiver.set_credential(steps[receiver_step].make_credential(satellite, test_nodes));
      const bool is_expected = sender_step < 2 ? receiver_step < 3 : receiver_step > 0;
      EXPECT_EQ(
          receiver.open_datagram(*sender.seal_datagram(satellite, uplink, 0s, "x"), 0s).has_value(),
          is_expected)
          << sender_step << " " << receiver_step;
      EXPECT_EQ(TokenVerifier(steps[receiver_step]).accepts_token(steps[sender_step], 0s),
                sender_step < 2 || receiver_step > 0);
    }
  }
}

TEST(KeyRingTest, NewCredentialKeepsTheReplayFilterAndDropsRetiredPeers) {
  const KeyRing keys = list_rotation_steps()[1];
  TransportCounters counters;
  Authenticator sender{make_authentication(host), counters};
  Authenticator receiver{make_authentication(satellite), counters};
  const std::string bytes = *sender.seal_datagram(satellite, uplink, 0s, "x");
  ASSERT_TRUE(receiver.open_datagram(bytes, 0s));
  receiver.set_credential(keys.make_credential(satellite, test_nodes));
  EXPECT_FALSE(receiver.open_datagram(bytes, 0s));
  EXPECT_EQ(counters.replayed, 1);
  receiver.set_credential(keys.make_credential(satellite, std::array{satellite, gateway}));
  EXPECT_FALSE(receiver.open_datagram(*sender.seal_datagram(satellite, uplink, 0s, "x"), 0s));
}

TEST(KeyRingTest, EachOldTokenKeyLastsOneTokenLifetime) {
  const std::vector<KeyRing> steps = list_rotation_steps();
  KeyRing keys = steps.back();
  keys.begin_rotation({5}, {6});
  switch_keys(keys, 1min);
  const TokenVerifier verifier(keys);
  EXPECT_TRUE(verifier.accepts_token(steps.front(), token_lifetime - 1s));
  EXPECT_FALSE(verifier.accepts_token(steps.front(), token_lifetime));
  EXPECT_TRUE(verifier.accepts_token(steps.back(), token_lifetime));
  EXPECT_TRUE(keys.make_credential(host, test_nodes).secondary_token_keys().empty());
}

TEST(KeyRingTest, RotationOfFormatVersion1Continues) {
  wire::PreviousKeys stored;
  stored.set_run_key(Key{1}.data(), key_bytes);
  stored.set_token_key(Key{2}.data(), key_bytes);
  EXPECT_EQ(KeyRing({3}, {4}, stored).list_run_keys(), (std::vector<Key>{{1}, {3}}));
  stored.set_has_switched(true);
  EXPECT_EQ(KeyRing({3}, {4}, stored).list_run_keys(), (std::vector<Key>{{3}, {1}}));
}

TEST(KeyRingTest, MachineFromAnOldBackupSwitchesWhileAnotherIsDown) {
  KeyRing keys({3}, {4}, KeyRing({1}, {2}).get_previous_keys());
  KeyRing other({3}, {4});
  switch_keys(other);
  keys.follow_phase(other.get_phase(), 0s);
  EXPECT_EQ(keys.list_run_keys().front(), Key{3});
}

TEST(KeyRingTest, NoOrderOfRotationsAndRestartsSeparatesTwoMachines) {
  constexpr std::size_t machine_count = 3;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    std::vector rings(machine_count, KeyRing({1}, {1}));
    Key key{1};
    Scenario layout;
    layout.hosts.resize(machine_count, {.roles = {Role::controller}});
    const Network network;
    wire::SpecificationPart part;
    specification::Observation observation;
    observation.machines.resize(machine_count);
    const auto run_step = [&] {
      const std::size_t index = random.draw_index(machine_count);
      KeyRing& ring = rings[index];
      wire::MachineStatus& status = observation.machines[index].status;
      if (random.draw_bernoulli(0.03)) {
        ring = KeyRing(key, key, ring.get_previous_keys());
      } else if (random.draw_bernoulli(0.2)) {
        ring.begin_rotation(key, key);
      } else if (random.draw_bernoulli(0.4)) {
        *status.mutable_keys() = ring.get_status();
        *status.mutable_applied_versions() =
            specification::encode_versions({0, 0, ring.get_phase().version()});
      } else if (random.draw_bernoulli(0.7)) {
        ring.follow_phase(part, 0s);
      } else if (const std::optional<wire::KeyPhase> next =
                     get_next_action({{0, 0, part.version()},
                                      layout,
                                      network,
                                      specification::decode_key_phase(part)},
                                     observation)
                         .key_phase) {
        part = make_phase_part(*next, part.version() + 1);
      }
    };
    for (int step = 0; step < 2500; ++step) {
      // Few values, so that the operator also returns to earlier keys.
      if (step < 1700 && random.draw_bernoulli(0.04)) key[0] = 1 + random.draw_index(3);
      run_step();
      for (const KeyRing& sender : rings) {
        for (const KeyRing& receiver : rings) {
          ASSERT_EQ(std::ranges::count(receiver.list_run_keys(), sender.list_run_keys().front()), 1)
              << "seed " << seed << ", step " << step;
        }
      }
    }
    for (const KeyRing& ring : rings) EXPECT_EQ(ring.list_run_keys(), std::vector{key}) << seed;
  }
}

TEST(KeyRingTest, SealedRingOpensWithEachOfItsKeysAndRevealsNone) {
  const std::vector run_keys{generate_key(), generate_key()};
  KeyRing keys(run_keys[0], {2});
  const wire::PreviousKeys unrotated = keys.get_previous_keys();
  keys.begin_rotation(run_keys[1], {4});
  const std::vector rings = seal_key_rings(seal_key_rings({keys.get_previous_keys(), unrotated}));
  const wire::PreviousKeys& sealed = rings[0];
  EXPECT_EQ(KeyRing(run_keys[1], {4}, rings[1]).list_run_keys(), run_keys);
  for (const Key& key : run_keys)
    EXPECT_EQ(sealed.SerializeAsString().find(std::string(key.begin(), key.end())),
              std::string::npos);
  EXPECT_EQ(KeyRing(run_keys[0], {2}, sealed).list_run_keys(), run_keys);
  EXPECT_EQ(KeyRing(run_keys[1], {4}, sealed).list_run_keys(), run_keys);

  const KeyRing later_keys({5}, {6}, sealed);
  EXPECT_EQ(later_keys.list_run_keys(), std::vector(3, Key{5}));
  EXPECT_TRUE(later_keys.accepts_key(keys.get_status().signing_id()));
}

}  // namespace
}  // namespace skylease::runtime
