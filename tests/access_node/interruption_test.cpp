#include "access_node/node_fixture.hpp"
#include "core/timing.hpp"

namespace skylease {
namespace {

/// One floor fills beam 0.
class InterruptionTest : public AccessNodeTest {
 protected:
  InterruptionTest() {
    open_session(leader);
    send_claim(make_claim(0, units_per_beam, units_per_beam));
    run_for(1s);
  }

  void cut_gateways(Duration duration) {
    probe_loss = 1;
    run_for(duration);
    probe_loss = 0;
    run_for(1s);
  }

  std::ptrdiff_t count_interruptions() const {
    return std::ranges::count_if(hosts.at(0).maps, &wire::GrantMap::was_interrupted);
  }
};

TEST_F(InterruptionTest, ShortCutIsAnnouncedOnceInEveryPhaseOfTheEpoch) {
  for (int count = 1; count <= 20; ++count) {
    cut_gateways(min_detected_interruption + 5ms);
    ASSERT_EQ(count_interruptions(), count);
  }
}

TEST_F(InterruptionTest, LossAndReorderingAreNoInterruption) {
  probe_loss = 0.1;
  probe_reorder = 0.2;
  run_for(20s);
  EXPECT_EQ(count_interruptions(), 0);
}

TEST_F(InterruptionTest, NodeWithoutAContendedBeamSendsNoFurtherProbes) {
  send_claim(make_claim(0, 10, 10));
  run_for((contention_epochs + 2) * epoch_duration);
  messages.clear();
  run_for(1s);
  EXPECT_LT(select_messages(wire::Message::kTimeRequest).size(), 1s / shortage_probe_interval);
}

}  // namespace
}  // namespace skylease
