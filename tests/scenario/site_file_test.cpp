#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "scenario/fixture.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

const std::string clean_csv =
    "name,lat,lon,population\nPorto,41.15,-8.61,231800\nHorta,38.5,-28.625,14334\n";
const std::vector<Place> expected_places = {{{41.15, -8.61}, 231'800}, {{38.5, -28.625}, 14'334}};

class SiteFileTest : public ScenarioFixture {
 protected:
  /// `entry` starts the table that refers to the file.
  std::string make_scenario_text(const std::string& content, const std::string& keys = "",
                                 const std::string& entry = "[[populations]]\ncount = 1") {
    directory_.write_file("sites", content);
    return entry + "\npath = 'sites'\n" + keys + minimal_toml;
  }

  std::vector<Place> read_places(const std::string& content, const std::string& keys = "") {
    return load_text(make_scenario_text(content, keys)).populations[0].places;
  }
};

TEST_F(SiteFileTest, SpreadsheetAndWindowsVariantsGiveTheSamePlaces) {
  std::string utf16 = "\xFF\xFE";
  for (const char character : boost::replace_all_copy(clean_csv, ",", "\t"))
    utf16 += {character, '\0'};
  const std::string spaced_header = "Name, Lat (deg), Lon (deg), Weight\n";
  const std::vector<std::string> variants = {
      clean_csv,
      utf16,
      "\uFEFF" + boost::replace_all_copy(clean_csv, "\n", "\r\n"),
      boost::replace_all_copy(clean_csv, "\n", "\r"),
      "Towns, 2024\n\n" + boost::replace_all_copy(clean_csv, "\n", ",,\n,,,,,\n"),
      clean_csv + "Total,79.65,-37.235,246134\n",
      boost::replace_first_copy(clean_csv, "\n", "\n,deg,deg,people\n"),
      "sep=;\nNAME;Latitude;Longitude;Pop\nPorto;41,15;-8,61;231.800\nHorta;38,5;-28,625;14 334\n",
      spaced_header + "\"Porto,\nPT\", +41.15 ,\u22128.61,\"231,800\"\nHorta,38.5,-28.625,1.4334E4",
      R"({"type": "FeatureCollection", "features": [
        {"type": "Feature", "properties": {"POP_MAX": 231800},
         "geometry": {"type": "Point", "coordinates": [-8.61, 41.15, 80]}},
        {"type": "Feature", "properties": {"POP_MAX": "14334"},
         "geometry": {"type": "MultiPoint", "coordinates": [[-28.625, 38.5]]}}]})"};
  for (const std::string& content : variants)
    EXPECT_EQ(read_places(content), expected_places) << content;
}

TEST_F(SiteFileTest, ColumnsAreSelectedByNameOrIndex) {
  const std::string rows = "231800,-8.61,41.15\n14334,-28.625,38.5\n";
  EXPECT_EQ(read_places(rows, "columns = {lat = 2, lon = 1, weight = 0}"), expected_places);
  EXPECT_EQ(read_places("a,b,c\n" + rows, "columns = {lat = 2, lon = 1, weight = 0}"),
            expected_places);
  EXPECT_EQ(read_places("a,b,c\n" + rows, "columns = {lat = 'c', lon = 1, weight = 'A'}"),
            expected_places);
}

TEST_F(SiteFileTest, GeoNamesTableNeedsNoColumnsAndHasNoQuoting) {
  EXPECT_EQ(
      read_places(
          "1\tPorto\tPorto\t\"Oporto\t41.15\t-8.61\tP\tPPL\tPT\t\t\t\t\t\t231800\t\t9\tUTC\t2012\n"
          "2\tHorta\tHorta\tOrta\"\t38.5\t-28.625\tP\tPPL\tPT\t\t\t\t\t\t14334\t\t9\tUTC\t2012\n"),
      expected_places);
}

TEST_F(SiteFileTest, EveryRecordIsUsedOrListed) {
  const Scenario scenario = load_text(make_scenario_text(
      "Towns\nlat,lon,weight\n1,1,5\n,,5\n2,2,0\n70,3,5\n4,4,500\n5,-179,6\n",
      "filter = {lat_deg = [-60, 60], lon_deg = [0, 190], weight = [0, 100], max_count = 1}"));
  EXPECT_THAT(scenario.populations[0].places, ElementsAre(Place{{5, -179}, 6}));
  EXPECT_THAT(
      list_skipped(scenario.skipped_records),
      ElementsAre("sites:1 precedes the table", "sites:4 has no coordinates",
                  "sites:5 has no positive weight", "sites:6 is outside filter.lat_deg = [-60, 60]",
                  "sites:7 is outside filter.weight = [0, 100]",
                  "sites:3 is beyond filter.max_count = 1"));
}

TEST_F(SiteFileTest, LinesBecomeRoutes) {
  const std::vector<Route> expected = {{{1, 2}, {3, 4}}, {{5, 6}, {7, 8}}};
  for (
      const char* content :
      {R"({"type": "MultiLineString", "coordinates": [[[2, 1], [4, 3]], [[6, 5], [8, 7]], [[9, 9]]]})",
       "route,lat,lon\na,1,2\nb,5,6\na,3,4\nb,7,8\nc,9,9\n"}) {
    const Scenario scenario = load_text(make_scenario_text(content));
    EXPECT_EQ(scenario.populations[0].routes, expected);
    EXPECT_THAT(list_skipped(scenario.skipped_records), ElementsAre(HasSubstr("fewer than 2")));
  }
}

TEST_F(SiteFileTest, SitesGetUniqueNamesAndTheEntrysDefaults) {
  const Scenario scenario =
      load_text(make_scenario_text("name,lat,lon,radius_km\n\xC9vora,1,1,5\n\xC9vora,2,2,\n,3,3,\n",
                                   "radius_km = 7\nencoding = 'windows-1252'", "[[ground_cells]]"));
  const auto is_cell = [](const char* name, double radius_km) {
    return AllOf(Field(&GroundCell::name, name), Field(&GroundCell::radius_km, radius_km));
  };
  EXPECT_THAT(scenario.ground_cells,
              ElementsAre(is_cell("Évora", 5), is_cell("Évora-2", 7), is_cell("cell-3", 7)));
}

TEST_F(SiteFileTest, PlainJsonAndPastedTextGiveTheSamePlaces) {
  const std::string porto = R"({"lat": 41.15, "lon": -8.61, "pop": 231800, "tags": ["port"]})";
  const std::string horta = R"({"location": {"lat": "38.5", "lng": -28.625}, "pop": 14334})";
  const std::vector<std::string> variants = {
      fmt::format("[{}, {}]", porto, horta),
      fmt::format("{}\n{}\n", porto, horta),
      fmt::format(R"({{"bbox": [1, 2], "data": {{"sites": [{}, {}]}}}})", porto, horta),
      fmt::format(R"({{"a": {}, "b": {}}})", porto, horta),
      "```csv\n" + clean_csv + "```\n",
      "Coordinates\tPopulation 2020\n41.15, -8.61\t231,800\n38°30'N 28°37'30\"W\t14334",
      "WKT,Total population (2020 est.)\nPOINT (-8.61 41.15),231800\nPOINT(-28.625 38.5),14334",
      "Latitude (°N),Longitude [deg E],pop\n４１．１５,(8.61),231800\n38.5° N,28.625-,14334"};
  for (const std::string& content : variants) {
    const Scenario scenario = load_text(make_scenario_text(content));
    EXPECT_EQ(scenario.populations[0].places, expected_places) << content;
    EXPECT_THAT(list_skipped(scenario.skipped_records), ElementsAre()) << content;
  }
}

TEST_F(SiteFileTest, UnusableRecordIsSkippedAndNamed) {
  const std::string json_start = R"([{"lat": 41.15, "lon": -8.61, "pop": 231800},
    {"lat": 38.5, "lon": -28.625, "pop": 14334}, )";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {clean_csv + "Faro,97,-7.9,1", "sites:4: Faro: lat = \"97\""},
      {clean_csv + "Faro,n/a,-7.9,1", "sites:4: Faro: lat = \"n/a\""},
      {clean_csv + "Faro,37,,1", "sites:4: Faro: lon = \"\""},
      {clean_csv + "Faro,37,-7.9,NaN", "sites:4: Faro: weight = \"NaN\""},
      {clean_csv + "Faro,37,0,-7,9,1", "sites:4: Faro,37,0,-7,9,1"},
      {clean_csv + "\"Faro,37,-7.9,1", "sites:4: \"Faro"},
      {"name,lat,lon,pop\n\"Faro,37,-7,1\nPorto,41.15,-8.61,231800\n\"Horta\",38.5,-28.625,14334",
       "sites:2: \"Faro"},
      {json_start + "null]", "sites:2 (record 3): null"},
      {json_start + R"({"name": "NaN\"", "lat": NaN, "lon": 1}])", R"(NaN": lat = "NaN")"},
      {json_start + R"({"type": "Point", "coordinates": [null, 1]}])", "[null,1]"}};
  for (const auto& [content, expected] : cases) {
    const Scenario scenario = load_text(make_scenario_text(content));
    EXPECT_EQ(scenario.populations[0].places, expected_places) << content;
    EXPECT_EQ(scenario.skipped_records.size(), 1U) << content;
    EXPECT_THAT(summarize_skipped_records(scenario.skipped_records, 1), HasSubstr(expected));
  }
}

TEST_F(SiteFileTest, SiteIsSkippedOnlyForAFieldThatItsKindUses) {
  const std::string content = "lat,lon,zone,radius_km,pop\n1,1,n/a,5,1\n2,2,NA,n/a,1\n3,3,EU,5,n/a";
  const auto list_skipped_sites = [&](const char* entry) {
    return list_skipped(load_text(make_scenario_text(content, "", entry)).skipped_records);
  };
  EXPECT_THAT(list_skipped_sites("[[gateways]]"), ElementsAre("sites:2 has an unusable value"));
  EXPECT_THAT(list_skipped_sites("[[ground_cells]]"), ElementsAre("sites:3 has an unusable value"));
}

TEST_F(SiteFileTest, WarnsAboutUnusedNumbersIfNoFieldIsTheWeight) {
  const std::string content = "name,lat,lon,Population 2010,Population 2020,Homes\nA,1,1,5,6,2";
  const std::string entry = "[[populations]]\ncount = 9";
  EXPECT_THAT(load_text(make_scenario_text(content, "", entry)).warnings,
              ElementsAre(HasSubstr(R"("Homes", "Population 2010", "Population 2020")")));
  EXPECT_THAT(load_text(make_scenario_text(content, "columns.weight = 'Homes'", entry)).warnings,
              ElementsAre());
}

TEST_F(SiteFileTest, EachRecordOfAUserListIsOneUser) {
  const std::string content =
      "name,lat,lon,Min rate "
      "(kbit/s)\nA*,56,3,2000\nB,-30,100,n/a\nC,-20,-70,0\nD,10,5,\nE,58,1,512";
  for (const char* entry : {"[[populations]]", "[[populations]]\ncount = 5"}) {
    const Scenario scenario =
        load_text(make_scenario_text(content, "min_rate_kbps = 64\ndemand_kbps = 0", entry));
    EXPECT_THAT(list_skipped(scenario.skipped_records),
                ElementsAre("sites:3 has an unusable value"));
    const World world = make_world(deserialize_scenario(serialize_scenario(scenario)));
    std::vector<std::string> users;
    for (std::uint32_t index = 0; index < world.get_populations()[0].spec.count; ++index) {
      const auto user = to_id<UserId>(index);
      const std::uint32_t rate_bps = world.get_user(user).terms.min_rate_bps;
      EXPECT_EQ(world.start_demand(user).rate_bps, rate_bps);
      users.push_back(fmt::format("{} {:.3f} {}", world.get_user_name(user),
                                  to_lat_lon(world.get_position(user, 0)).lat_deg, rate_bps));
    }
    EXPECT_THAT(users, testing::UnorderedElementsAre("A* 56.000 2000000", "C -20.000 0",
                                                     "D 10.000 64000", "E 58.000 512000"));
    EXPECT_EQ(world.get_populations()[0].min_rate_user_count, 3U);
  }
  EXPECT_THAT(get_error(make_scenario_text(content, "", "[[populations]]\ncount = 99")),
              HasSubstr("each of its 5 records is one user"));
}

TEST_F(SiteFileTest, FieldsOfAUserListReplaceTheServiceClassOfThePopulation) {
  const Scenario scenario = load_text(make_scenario_text(
      "lat,lon,Min rate (kbit/s),Max rate (kbit/s),Priority,Weight\n1,1,64,900,3,16\n2,2,0,,,\n"
      "3,3,64,63,0,1\n4,4,64,,4,1\n5,5,64,,0,1.5\n",
      "priority = 1\nweight = 2\nmax_rate_kbps = 500", "[[populations]]"));
  EXPECT_EQ(scenario.skipped_records.size(), 3);
  const World world = make_world(deserialize_scenario(serialize_scenario(scenario)));
  EXPECT_THAT((std::array{world.get_user(UserId{0}).terms, world.get_user(UserId{1}).terms}),
              testing::UnorderedElementsAre(
                  ServiceTerms{
                      .min_rate_bps = 64'000, .priority = 3, .weight = 16, .max_rate_bps = 900'000},
                  ServiceTerms{.priority = 1, .weight = 2, .max_rate_bps = 500'000}));
}

TEST_F(SiteFileTest, PositionErrorsAreRemovedFromRoutes) {
  struct Case {
    std::string rows;
    std::vector<Route> expected_routes;
    std::vector<std::string> expected_skipped;
  };
  const Route start = {{55, 3}, {55.01, 3}};
  const std::vector<Case> cases = {
      {"a,55,3,0\na,10,3,60\na,55.01,3,120", {start}, {"sites:3 is an outlier of its route"}},
      {"a,55,3\na,55.01,3\na,-55,3\na,55.02,3",
       {{{55, 3}, {55.01, 3}, {55.02, 3}}},
       {"sites:4 is an outlier of its route"}},
      {"a,0,0,2025-03-01\na,55,3,2025-03-09\na,55.01,3,2025-03-10",
       {start},
       {"sites:2 is an outlier of its route"}},
      {"a,55,3,0\na,55.01,3,60\na,10,3,120\na,10.01,3,180",
       {start, {{10, 3}, {10.01, 3}}},
       {"sites:4 ends an impossible leg of its route"}},
      // A spur, an ocean crossing, a return trip, and times in days.
      {"a,55,3\na,55.01,3\na,40,3\na,55.01,3", {{{55, 3}, {55.01, 3}, {40, 3}, {55.01, 3}}}, {}},
      {"a,55,3\na,55.01,3\na,40,-70", {{{55, 3}, {55.01, 3}, {40, -70}}}, {}},
      {"a,55,3\na,40,-70\na,55,3", {{{55, 3}, {40, -70}, {55, 3}}}, {}},
      {"a,55,3,45730.1\na,56,3,45730.3\na,57,3,45730.5", {{{55, 3}, {56, 3}, {57, 3}}}, {}}};
  for (const auto& [rows, expected_routes, expected_skipped] : cases) {
    const Scenario scenario = load_text(make_scenario_text("route,lat,lon,time\n" + rows));
    EXPECT_EQ(scenario.populations[0].routes, expected_routes) << rows;
    EXPECT_EQ(list_skipped(scenario.skipped_records), expected_skipped) << rows;
  }
}

TEST_F(SiteFileTest, ErrorsNameTheLineKeyAndValue) {
  EXPECT_THAT(get_error(make_scenario_text("lat;lon;min_rate_kbps\n58;1;8.000")),
              HasSubstr("sites:2: min_rate_kbps = 8.000: ambiguous between 8 and 8000"));
  EXPECT_THAT(get_error(make_scenario_text("lat,lon\n139,35\n-8,41\n-122,37")),
              HasSubstr("2 of 3 positions are valid only with latitude and longitude swapped"));
  EXPECT_THAT(get_error(make_scenario_text("Latitude (N),Longitude (W)\n41,8")),
              HasSubstr("no row has the columns"));
  EXPECT_THAT(get_error(make_scenario_text(R"([{"coordinates": [41, 8]}])")),
              HasSubstr("or the fields lat and lon"));
  EXPECT_THAT(get_error(make_scenario_text(clean_csv, "columns.weight = 'size'")),
              HasSubstr("weight (named size)"));
  EXPECT_THAT(
      get_error(make_scenario_text(R"({"type": "Point", "coordinates": [500000, 4649776]})")),
      HasSubstr("coordinates = \"[500000,4649776]"));
  EXPECT_THAT(get_error(make_scenario_text("name,lat,lon\n\xC9vora,1,1", "", "[[gateways]]")),
              HasSubstr("set `encoding`"));
  EXPECT_THAT(get_error(make_scenario_text("zone,lat,lon\nwest,1,1\nWest,2,2", "", "[[gateways]]")),
              HasSubstr("sites:3: zone = West"));
}

}  // namespace
}  // namespace skylease
