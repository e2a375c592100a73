// Columns that state a rate or a radius.
#include <fmt/format.h>

#include "scenario/fixture.hpp"

namespace skylease {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class QuantityColumnsTest : public ScenarioFixture {
 protected:
  /// Returns a scenario whose first entry of `section` reads one record with a position.
  std::string make_text(const std::string& section, const std::string& heading,
                        const std::string& value, const std::string& keys = "") const {
    directory_.write_file("sites", fmt::format("lat,lon,{}\n41.1,-8.2,{}\n", heading, value));
    return fmt::format("[[{}]]\npath = 'sites'\n{}{}", section, keys, minimal_toml);
  }

  ListedUser load_user(const std::string& heading, const std::string& value,
                       const std::string& keys = "") const {
    return load_text(make_text("populations", heading, value, keys))
        .populations[0]
        .listed_users.at(0);
  }

  double load_radius_km(const std::string& heading, const std::string& value,
                        const std::string& keys = "") const {
    return load_text(make_text("ground_cells", heading, value, keys)).ground_cells[0].radius_km;
  }
};

TEST_F(QuantityColumnsTest, RateIsUsedInTheUnitOfItsHeading) {
  const std::pair<const char*, const char*> values_by_heading[] = {
      {"min_rate_kbps", "1001"},       {"min_rate_kbit/s", "1001"},
      {"MINRATEKBPS", "1001"},         {"min_rate_mbps", "1.001"},
      {"minRateMbps", "1.001"},        {"Minimum rate in Mbit/s", "1.001"},
      {"CIR (Mbit/s)", "1.001"},       {"min_rate_bps", "1001000"},
      {"Min rate [bit/s]", "1001000"}, {"min-rate-gbps", "0.001001"}};
  for (const auto& [heading, value] : values_by_heading)
    EXPECT_EQ(load_user(heading, value).min_rate_kbps, 1001) << heading;
  EXPECT_EQ(load_user("max_rate_mbps", "50").max_rate_kbps, 50'000);
  EXPECT_EQ(load_text(make_text("gateways", "Capacity (Mbps)", "2500")).gateways[0].capacity_bps,
            2'500'000'000);
}

TEST_F(QuantityColumnsTest, HeadingsNameTheBoundAndTheDirection) {
  for (const char* headings :
       {"min_rate_kbps,max_rate_kbps,min_uplink_kbps,max_uplink_kbps",
        "CIR (kbit/s),MIR (kbit/s),CIR up (kbit/s),MIR up (kbit/s)",
        "DL CIR kbps,DL MIR kbps,UL CIR kbps,UL MIR kbps",
        "cir_down_kbps,mir_down_kbps,cir_uplink_kbps,mir_uplink_kbps",
        "Min download (kbps),Max download (kbps),Min upload (kbps),Max upload (kbps)",
        "Forward CIR kbps,Forward MIR kbps,Return CIR kbps,Return MIR kbps"}) {
    EXPECT_EQ(load_user(headings, "128,2048,64,512"), (ListedUser{.min_rate_kbps = 128,
                                                                  .max_rate_kbps = 2048,
                                                                  .min_uplink_kbps = 64,
                                                                  .max_uplink_kbps = 512}))
        << headings;
  }
  EXPECT_EQ(load_user("CIR up (Mbit/s)", "2"), (ListedUser{.min_uplink_kbps = 2000}));
  EXPECT_THAT(get_error(make_text("populations", "CIR up", "2")), HasSubstr("states no unit"));
  EXPECT_THAT(get_error(make_text("populations", "cir_up_kbps,mir_up_kbps", "64,63")),
              HasSubstr("expected at least min_uplink_kbps = 64"));
}

TEST_F(QuantityColumnsTest, RadiusIsUsedInTheUnitOfItsHeading) {
  EXPECT_EQ(load_radius_km("radius_m", "1800"), 1.8);
  EXPECT_EQ(load_radius_km("Range (km)", "1.8"), 1.8);
  EXPECT_EQ(load_radius_km("radiusMeters", "1800"), 1.8);
  EXPECT_EQ(load_radius_km("radius_mi", "10"), 16.09344);
}

TEST_F(QuantityColumnsTest, UnsupportedUnitOrPartOfAnAngleIsRefusedUnlessIgnored) {
  const std::pair<std::string, std::string> cases[] = {
      {"ground_cells", "Range (NM)"}, {"ground_cells", "range_ft"}, {"gateways", "Capacity (Gb)"},
      {"gateways", "capacity_gb"},    {"ground_cells", "lat_min"},  {"populations", "lonSeconds"}};
  for (const auto& [section, heading] : cases) {
    EXPECT_THAT(get_error(make_text(section, heading, "30")), HasSubstr('"' + heading + '"'));
    EXPECT_EQ(
        get_error(make_text(section, heading, "30", "columns.ignored = ['" + heading + "']\n")),
        "no error");
  }
  EXPECT_EQ(get_error(make_text("populations", "Capacity (TEU),lat_min,lat_max", "9,41,42")),
            "no error");
}

TEST_F(QuantityColumnsTest, PopulationsMinimumDoesNotRaiseAListedLimit) {
  EXPECT_THAT(get_error(make_text("populations", "max_rate_kbps", "100", "min_rate_kbps = 500\n")),
              HasSubstr("has max_rate_kbps = 100"));
  EXPECT_EQ(
      load_user("min_rate_kbps,max_rate_kbps", "50,100", "min_rate_kbps = 500\n").max_rate_kbps,
      100);
}

TEST_F(QuantityColumnsTest, CountKeepsListedUsersAtTheirPositions) {
  EXPECT_EQ(
      load_text(make_text("populations", "name", "A", "count = 1\n")).populations[0].spread_km, 0);
}

TEST_F(QuantityColumnsTest, ShareOfUplinkMinimumsAddsNoDownlinkMinimum) {
  EXPECT_EQ(load_text(minimal_toml + "min_uplink_kbps = 16\nmin_rate_share = 1\n")
                .populations[0]
                .min_rate_kbps,
            0);
}

TEST_F(QuantityColumnsTest, JsonRateIsUsedInItsDirectionOrRefused) {
  const auto make_json_text = [&](const std::string& content) {
    directory_.write_file("sites", content);
    return "[[populations]]\npath = 'sites'\n" + minimal_toml;
  };
  const auto read_user = [&](const std::string& content) {
    return load_text(make_json_text(content)).populations[0].listed_users.at(0);
  };
  EXPECT_EQ(read_user(R"([{"lat": 1, "lon": 9, "downlink": {"min_rate_kbps": 20},
                           "uplink": {"min_rate_kbps": 5, "max_rate_kbps": 30}}])"),
            (ListedUser{.min_rate_kbps = 20, .min_uplink_kbps = 5, .max_uplink_kbps = 30}));
  EXPECT_EQ(read_user(R"([{"name": "A", "min_rate_kbps": 5,
                           "geometry": {"type": "Point", "coordinates": [9, 1]}}])"),
            (ListedUser{.name = "A", .min_rate_kbps = 5}));
  EXPECT_EQ(read_user(R"([{"uplink_station": {"name": "A", "lat": 1, "lon": 9}, "cir_kbps": 5,
                           "area": {"box": {"lat_min": 0, "lat_max": 2}}}])"),
            (ListedUser{.name = "A", .min_rate_kbps = 5}));
  for (const std::string members :
       {R"("contract": {"sla": {"min_rate_kbps": 5}})", R"("plans": [{"min_rate_kbps": 5}])",
        R"("uplink_plan": {"min_rate_kbps": 5})",
        R"("min_rate_kbps": 5, "properties": {"name": "A"},
           "geometry": {"type": "Point", "coordinates": [9, 1]})"}) {
    const std::string record = R"({"lat": 1, "lon": 9, )" + members + "}";
    for (const std::string& content : {record, "[" + record + "]"})
      EXPECT_THAT(get_error(make_json_text(content)), HasSubstr("states a rate")) << content;
  }
  EXPECT_THAT(
      get_error(make_json_text(R"({"A": {"lat": 1, "lon": 9}, "A": {"lat": 2, "lon": 9}})")),
      HasSubstr("\"A\" occurs twice"));
}

TEST_F(QuantityColumnsTest, EachJsonObjectHasItsOwnUnit) {
  const std::string text = make_text("ground_cells", "", "");
  directory_.write_file("sites", R"([{"lat": 1, "lon": 2, "radius_m": 300},
      {"type": "Feature", "geometry": {"type": "Point", "coordinates": [3, 4]},
       "properties": {"radius_mi": 10}}, {"lat": 5, "lon": 6, "radius_km": 300}])");
  std::vector<double> radii_km;
  for (const GroundCell& cell : load_text(text).ground_cells) radii_km.push_back(cell.radius_km);
  EXPECT_THAT(radii_km, testing::UnorderedElementsAre(0.3, 16.09344, 300));
}

TEST_F(QuantityColumnsTest, KeyOfColumnsStatesTheUnit) {
  EXPECT_EQ(load_radius_km("range", "300", "columns.radius_m = 'range'"), 0.3);
  EXPECT_EQ(load_user("Plan", "2", "columns.min_rate_mbps = 2").min_rate_kbps, 2000);
  EXPECT_EQ(load_user("Plan", "2", "columns.min_rate_kbps = 'Plan'").min_rate_kbps, 2);
  EXPECT_THAT(
      get_error(make_text("populations", "Plan (Mbit/s)", "2", "columns.min_rate_kbps = 2")),
      HasSubstr("states Mbit/s, but `columns` selects it as kbit/s"));
  EXPECT_THAT(
      get_error(make_text("ground_cells", "r", "2", "columns = {radius_km = 2, radius_m = 2}")),
      HasSubstr("another key selects this field"));
}

TEST_F(QuantityColumnsTest, UnusableColumnIsRefusedByNameUnlessIgnored) {
  const std::array<const char*, 3> cases[] = {{"ground_cells", "range", "states no unit"},
                                              {"ground_cells", "radius_ft", "states a radius"},
                                              {"ground_cells", "Cell range (m)", "states a radius"},
                                              {"populations", "min_rate", "states no unit"},
                                              {"populations", "min_rate_MBps", "bytes"},
                                              {"populations", "Min rate (Mb/s)", "states a rate"},
                                              {"populations", "plan_mbps", "states a rate"},
                                              {"populations", "Bandwidth", "states a rate"},
                                              {"populations", "Guaranteed rate", "states a rate"},
                                              {"gateways", "backhaul_gbps", "states a rate"}};
  for (const auto& [section, heading, problem] : cases) {
    EXPECT_THAT(get_error(make_text(section, heading, "2")),
                AllOf(HasSubstr(fmt::format("the column \"{}\"", heading)), HasSubstr(problem)));
    EXPECT_EQ(get_error(make_text(section, heading, "2",
                                  fmt::format("columns.ignored = ['{}']", heading))),
              "no error");
  }
  EXPECT_THAT(get_error(make_text("populations", "min_rate_kbps,min_rate_mbps", "2,2")),
              HasSubstr("\"min_rate_mbps\" states a rate"));
}

TEST_F(QuantityColumnsTest, IgnoredColumnHidesNoOther) {
  EXPECT_EQ(load_radius_km("radius,radius_m", "5,300", "columns.ignored = ['radius']"), 0.3);
}

TEST_F(QuantityColumnsTest, OtherHeadingsAreAccepted) {
  for (const char* heading : {"birth_rate", "speed_kmh", "range", "orbits", "capacity"})
    EXPECT_EQ(get_error(make_text("populations", heading, "2")), "no error") << heading;
  for (const char* heading : {"ip_range", "height_m", "bandwidth"})
    EXPECT_EQ(get_error(make_text("ground_cells", heading, "2")), "no error") << heading;
}

TEST_F(QuantityColumnsTest, RangeAppliesToTheConvertedValue) {
  EXPECT_THAT(get_error(make_text("ground_cells", "radius_m", "5")),
              HasSubstr("radius_km = \"5 m\": expected a number from 0.01"));
}

}  // namespace
}  // namespace skylease
