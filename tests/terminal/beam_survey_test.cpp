#include "terminal/beam_survey.hpp"

#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

constexpr int dense_node_count = 200;

/// Each of 200 candidates is node 0, whose two beams have the same room.
class BeamSurveyTest : public GroupFixture {
 protected:
  BeamSurveyTest() { radio.candidates.assign(dense_node_count, AccessNodeId{0}); }

  std::size_t count_options(std::optional<std::uint64_t> sample_seed, int free_units) {
    const HostClock clock(context);
    const NodeTable nodes(network);
    RoomCache cache(clock);
    wire::ClaimReply reply;
    reply.add_fenced_regions(0);
    for (const BeamIndex beam : {0, 1}) {
      wire::BeamRoom& room = *reply.add_rooms();
      room.set_beam(beam);
      room.set_free_units(free_units);
    }
    EXPECT_TRUE(cache.apply_reply(AccessNodeId{0}, reply));
    BeamSurvey survey(network, clock, radio, nodes, cache, sample_seed);
    EXPECT_TRUE(survey.select_visible_beams(group.get_terminal(user)));
    return survey.list_options(group.get_terminal(user), 1).size();
  }
};

TEST_F(BeamSurveyTest, SampleWithSpareUnitsEndsTheSurvey) {
  EXPECT_EQ(count_options(1, units_per_beam), 12);
}

TEST_F(BeamSurveyTest, SampleWithoutSpareUnitsIsExtendedToAllBeams) {
  EXPECT_EQ(count_options(1, 100), 2 * dense_node_count);
}

TEST_F(BeamSurveyTest, SurveyWithoutASeedCoversAllBeams) {
  EXPECT_EQ(count_options(std::nullopt, units_per_beam), 2 * dense_node_count);
}

}  // namespace
}  // namespace skylease::terminal
