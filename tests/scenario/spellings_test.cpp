#include "scenario/coordinates.hpp"
#include "scenario/fixture.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::input {
namespace {

TEST(SpellingsTest, ParsesCoordinates) {
  for (const char* text : {"-8.61", "\u22128,61", "8.61W", "W 8.61", "8.61° w", "-8.61°",
                           "8°36'36\"W", "8° 36′ 36″ W", "8º36’36’’W", "008°36.6'W", "-8 36 36",
                           "8:36:36W", "8-36-36W", "8d36m36sW", "8.61 deg W"}) {
    EXPECT_NEAR(parse_coordinate(text, Axis::longitude).value_or(0), -8.61, 1e-12) << text;
  }
  EXPECT_EQ(parse_coordinate("-0°30'", Axis::latitude), -0.5);
  EXPECT_EQ(parse_coordinate("0d30m0s", Axis::latitude), 0.5);
  EXPECT_EQ(parse_coordinate("0.5s", Axis::latitude), -0.5);
}

TEST(SpellingsTest, RejectsContradictoryCoordinates) {
  for (const char* text :
       {"", "n/a", "91", "8.61W", "-8.61S", "8°61'N", "8.5°30'N", "8 60", "4109N"})
    EXPECT_EQ(parse_coordinate(text, Axis::latitude), std::nullopt) << text;
}

TEST(SpellingsTest, ParsesTimes) {
  for (const char* text :
       {"2024-11-18T12:00:00Z", "2024-323T12:00:00", "2024-11-18 12:00 UTC", "20241118T120000Z",
        "2024/11/18 13:30:00+01:30", "2024-11-18 07:00:00 -0500", "2024-11-18 12:00:00+00",
        "18.11.2024 12:00:00,0", "18/11/2024 12:00", "11/18/2024 12:00:00 PM", "18-Nov-2024 12:00",
        "November 18th, 2024, 12:00", "Mon, 18 Nov 2024 12:00:00 GMT"}) {
    EXPECT_EQ(parse_utc_time(text), UtcTime(1'731'931'200s)) << text;
  }
  EXPECT_EQ(parse_utc_time("1/1/1970 12:00:01.0000019 AM"), UtcTime(1'000'001us));
  EXPECT_EQ(parse_scenario("run.start = 1970-01-02" + minimal_toml).run.start, UtcTime(24h));
}

TEST(SpellingsTest, RejectsAmbiguousAndImpossibleTimes) {
  for (const char* text : {"", "03/04/2024", "18-11-24", "2024-02-30", "2024-11-18 12:00 EST",
                           "2024-11-18 13:00 AM", "2024-11-18T24:30:00", "45730.5", "2024"}) {
    EXPECT_EQ(parse_utc_time(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace skylease::input
