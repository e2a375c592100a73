// Files that can be read in more than one way.
#include <fmt/format.h>

#include "capacity/gateway_capacity.hpp"
#include "scenario/fixture.hpp"
#include "scenario/network_update.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAreArray;

class InputAmbiguityTest : public ScenarioFixture {
 protected:
  std::string make_text(const std::string& content, const std::string& keys = "") const {
    directory_.write_file("users", content);
    return "[[populations]]\npath = 'users'\n" + keys + minimal_toml;
  }
};

struct UserFile {
  std::string name;
  std::string content;
  std::string keys;
  /// `NAME LATITUDE LONGITUDE MINIMUM` for each user.
  std::vector<std::string> expected_users;
  /// A part of the summary of skipped records, or empty if there are none.
  std::string expected_skipped;
};

std::ostream& operator<<(std::ostream& stream, const UserFile& file) { return stream << file.name; }

class UserFileTest : public InputAmbiguityTest, public testing::WithParamInterface<UserFile> {};

TEST_P(UserFileTest, IsReadAsIntended) {
  const Scenario scenario = load_text(make_text(GetParam().content, GetParam().keys));
  const PopulationSpec& spec = scenario.populations[0];
  std::vector<std::string> users;
  for (std::size_t index = 0; index < spec.listed_users.size(); ++index) {
    const ListedUser& user = spec.listed_users[index];
    const LatLon& position = spec.places[index].position;
    users.push_back(fmt::format("{} {:g} {:g} {:g}", user.name, position.lat_deg, position.lon_deg,
                                user.min_rate_kbps.value_or(0)));
  }
  EXPECT_THAT(users, UnorderedElementsAreArray(GetParam().expected_users));
  const std::string skipped = summarize_skipped_records(scenario.skipped_records, 9);
  EXPECT_EQ(skipped.empty(), GetParam().expected_skipped.empty()) << skipped;
  EXPECT_THAT(skipped, HasSubstr(GetParam().expected_skipped));
}

TEST_F(InputAmbiguityTest, RowWithTwoReadingsIsNamedAndNotUsed) {
  const std::array<const char*, 3> cases[] = {
      {"name,lat,lon,min_rate_kbps,max_rate_kbps", "B,42.1,-8.3,2000", "fewer"},
      {"name,lat,lon,note,min_rate_kbps", "B,42.1,-8.3,7", "fewer"},
      {"name,lat,lon,min_rate_kbps,note", "B,42.1,-8.3,7", "fewer"},
      {"lat,lon,name,note", "42.1,-8.3,B", "fewer"},
      {"id,lat,lon,height", "7,42.1,-8.3", "fewer"},
      {"name,lat,lon,min_rate_kbps,note", "B,42.1,-8.3,1,500,", "more"},
      {"name,lat,lon,min_rate_kbps", "Rua Augusta,12,42.1,8,", "more"},
      {"lat,lon,name,note", "42.1,-8.3,Acme,Inc,", "more"},
      {"name,lat,lon", "B,42.1,-8.3,5", "more"}};
  for (const auto& [header, row, difference] : cases) {
    EXPECT_THAT(get_error(make_text(fmt::format("{}\n{}", header, row))),
                testing::AllOf(HasSubstr(fmt::format("1 skipped: the record has {}", difference)),
                               HasSubstr(fmt::format("users:2: {}", row))));
  }
}

TEST_F(InputAmbiguityTest, SecondHeaderRowMustAgreeWithTheHeadings) {
  for (const auto& [header, difference] : std::vector<std::array<const char*, 2>>{
           {"Site,,,Uplink\nname,lat,lon,CIR (kbps)", "direction"},
           {"Site,,Uplink,\nlat,lon,note,CIR (kbps)", "direction"},
           {"name,lat,lon,min_uplink_kbps\n,,,Downlink", "direction"},
           {"name,lat,lon,min_rate_kbps\n,deg,deg,Mbit/s", "unit"},
           {"name,lat,lon,min_rate_kbps\nNome,,,Taxa\n,deg,deg,kB/s", "unit"}}) {
    EXPECT_THAT(get_error(make_text(fmt::format("{}\n1,0,10,2", header))),
                HasSubstr(fmt::format("states another {}", difference)));
  }
  for (const char* header :
       {"Site,,,Uplink\nname,lat,lon,CIR up (kbps)", "Uplink survey,,,\nname,lat,lon,CIR (kbps)",
        "Region,Houston TX\nname,lat,lon,min_rate_kbps",
        "Period,up to March 2025,,\nname,lat,lon,min_rate_kbps",
        "Exported,2025-01-01,by,Jan Bytenski\nname,lat,lon,min_rate_kbps",
        "Site,,,Downlink\nname,lat,lon,CIR (kbps)\n,deg,deg,kbit/s"}) {
    const std::string text = make_text(fmt::format("{}\nA,0,10,2", header));
    EXPECT_EQ(load_text(text).populations[0].listed_users.size(), 1) << header;
  }
}

TEST_F(InputAmbiguityTest, RowWithOneReadingIsUsed) {
  for (const char* table :
       {"name,lat,lon,note\nA,41.1,-8.2\nB,42.1,-8.3,on the roof",
        "name,lat,lon,\nA,41.1,-8.2\nB,42.1,-8.3", "name,lat,lon\nA,41.1,-8.2,\nB,42.1,-8.3,",
        "name,lat,lon,min_rate_kbps,\nA,41.1,-8.2,5\nB,42.1,-8.3,7,",
        "name,lat,lon,min_rate_kbps,max_rate_kbps\nA,41.1,-8.2,,2000\nB,42.1,-8.3",
        "name,lat,lon,min_rate_kbps,zone,note\nA,41.1,-8.2,5,west,,\nB,42.1,-8.3,,,,"}) {
    const Scenario scenario = load_text(make_text(table));
    EXPECT_EQ(scenario.populations[0].listed_users.size(), 2) << table;
    EXPECT_THAT(scenario.warnings, testing::IsEmpty()) << table;
  }
}

TEST_F(InputAmbiguityTest, ElementSetWithoutAnInnerFieldIsNotUsed) {
  directory_.write_file("sets",
                        "NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,"
                        "ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR,MEAN_MOTION_DOT\n"
                        "1,2025-07-09T00:00:00,15.06,0.0002,53,10,90,270,0.0001\n"
                        "2,2025-07-09T00:00:00,15.06,0.0002,53,10,90,270,0.0001,0\n");
  const std::string text = "element_files = [{path = 'sets'}]" + gateway_toml + population_toml;
  EXPECT_EQ(load_text(text).satellites.size(), 2);
  directory_.write_file("sets",
                        "NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,"
                        "ARG_OF_PERICENTER,MEAN_ANOMALY,REV_AT_EPOCH,BSTAR,MEAN_MOTION_DOT\n"
                        "1,2025-07-09T00:00:00,15.06,0.0002,53,10,90,270,0.0001,0\n");
  EXPECT_THAT(get_error(text), HasSubstr("has fewer fields"));
}

TEST_F(InputAmbiguityTest, RouteKeepsItsPointsWestOfTheAntimeridian) {
  for (const char* content :
       {R"({"type": "LineString", "coordinates": [[-175, 47], [-200, 42], [-219, 35]]})",
        "route,lon,lat\na,-175,47\na,-200,42\na,-219,35"}) {
    EXPECT_THAT(load_text(make_text(content, "count = 9")).populations[0].routes,
                ElementsAre(ElementsAre(LatLon{47, -175}, LatLon{42, -200}, LatLon{35, -219})));
  }
}

const std::vector<std::string> one_user = {"A 41.1 -8.2 0"};
const std::vector<std::string> two_users = {"A 41.1 -8.2 0", "B 42.1 -8.3 0"};
const std::vector<std::string> two_minimums = {"A 41.1 -8.2 5", "B 42.1 -8.3 7"};

const UserFile tables[] = {
    {"indexes_keep_header", "name,Breite,Laenge,min_rate_kbps\nA,41.1,-8.2,5\nB,42.1,-8.3,7",
     "columns = {lat = 1, lon = 2}", two_minimums},
    {"position_index", "A;41.1, -8.2", "columns = {name = 0, position = 1}", one_user},
    {"selected_position_outranks_axes", "name;lat;lon;home\nA;1;2;41.1, -8.2",
     "columns.position = 'home'", one_user},
    {"route_of_listed_users", "name,route,lat,lon,min_rate_kbps\nA,R,41.1,-8.2,5\nB,R,42.1,-8.3,7",
     "count = 2", two_minimums},
    {"empty_weight_with_filter",
     "name,lat,lon,min_rate_kbps,weight\nA,41.1,-8.2,5,2\nB,42.1,-8.3,7,",
     "weight = 3\nfilter = {max_count = 10, weight = [2, 3]}", two_minimums},
    {"first_row_with_only_location", "name,lat,lon,location\nA,,,\"41.1, -8.2\"\nB,42.1,-8.3,", "",
     two_users},
    {"comment_before_header", "# By name; lat; lon\nname,lon,lat\nA,-8.2,41.1", "", one_user,
     "precedes the table"},
    {"comment_as_only_header", "# name,lat,lon\nA,41.1,-8.2", "", one_user},
    {"count_includes_unusable_row", "name,lat,lon\nA,41.1,-8.2\nC,n/a,-8.2\nB,42.1,-8.3",
     "count = 3", two_users, "n/a"},
    {"all_minimums_empty", "name,lat,lon,min_rate_kbps,weight\nA,41.1,-8.2,,2\nB,42.1,-8.3,,8",
     "count = 2", two_users},
    {"short_row",
     "name,lat,lon,min_rate_kbps,priority\nB,42.1,12,1\nA,41.1,-8.2,5,1",
     "",
     {"A 41.1 -8.2 5"},
     "has fewer fields"},
    {"omitted_last_field", "name,lat,lon,note\nA,41.1,-8.2\nB,42.1,-8.3,on the roof", "",
     two_users},
    {"omitted_last_number",
     "name,lat,lon,min_rate_kbps,max_rate_kbps\nA,41.1,-8.2,5\nB,42.1,-8.3,7,2000",
     "",
     {"B 42.1 -8.3 7"},
     "has fewer fields"},
    {"omitted_number_like_the_last",
     "name,lat,lon,min_rate_kbps,max_rate_kbps\nA,41.1,-8.2,7\nB,42.1,-8.3,5,7",
     "",
     {"B 42.1 -8.3 5"},
     "has fewer fields"},
    {"omitted_unused_text",
     "lat\tlon\tname\tnote\n41.1\t-8.2\tA\n42.1\t-8.3\tB\troof",
     "",
     {"B 42.1 -8.3 0"},
     "has fewer fields"},
    {"most_rows_omit_the_last_field",
     "name,lat,lon,min_rate_kbps,max_rate_kbps\nA,1,100,900\nB,2,110,800\nC,3,-8,100,900",
     "",
     {"C 3 -8 100"},
     "has fewer fields"},
    {"unused_field_of_another_type",
     "name,lat,lon,postcode,note\nA,41.1,-8.2,SW1\nB,42.1,-8.3,4000,roof", "", two_users},
    {"distant_row_omits_the_last_field",
     "name,lat,lon,min_rate_kbps\nA,51.5,-0.1,64\nB,52.5,13.4,128\nC,1.3,103.8",
     "",
     {"A 51.5 -0.1 64", "B 52.5 13.4 128", "C 1.3 103.8 0"}},
    {"integer_coordinates_before_the_omitted_field",
     "name,lat,lon,min_rate_kbps\nA,51.5,-0.1,64\nB,52.5,13.4,128\nC,1,104",
     "",
     {"A 51.5 -0.1 64", "B 52.5 13.4 128", "C 1 104 0"}},
    {"omitted_inner_text",
     "name,lat,lon,note,min_rate_kbps\nA,41.1,-8.2,roof,5\nB,42.1,-8.3,7",
     "",
     {"A 41.1 -8.2 5"},
     "has fewer fields"},
    {"thousands_separator_before_empty_field",
     "name,lat,lon,min_rate_kbps,note\nC,40,-8,1,500,\nA,41.1,-8.2,5,\nB,42.1,-8.3,7,roof", "",
     two_minimums, "has more fields"},
    {"delimiter_in_most_addresses",
     "name,address,lat,lon,note\nA,Main St,41.1,-8.2\nB,Rua, 12,42,-8,\nC,Rua, 14,43,-8,", "",
     one_user, "has more fields"},
    {"delimiter_after_every_record",
     "name,lat,lon,min_rate_kbps,note\nA,41.1,-8.2,5,,\nC,40,-8,1,500,,\nB,42.1,-8.3,7,roof,",
     "",
     {"B 42.1 -8.3 7"},
     "has more fields"},
    {"delimiter_after_a_required_field", "name,lat,lon\nA,41.1,-8.2,\nB,42.1,-8.3", "", two_users},
    {"ditto_marks_in_last_column",
     "name,lat,lon,note\nA,41.1,-8.2,roof\n\"B, b\",42,-8,\"\nC,43,-8,\"", "", one_user,
     "is not closed"},
    {"ditto_marks_before_coordinates",
     "name,note,lat,lon\nC,\",43,-8\nA,roof,41.1,-8.2\nD,\",44,-8\nB,,42.1,-8.3", "", two_users,
     "is not closed"},
    {"multiline_field_with_numbers",
     "name,lat,lon,note\nA,41.1,-8.2,\"\nRua, 12, Porto, PT\nfloors, 1, 2\"\nB,42.1,-8.3,", "",
     two_users},
    {"hemisphere_columns",
     "name,lat,N/S,lon,E/W\nA,41.1,N,8.2,W\nB,42.1,south,8.3,e\nC,-1,S,-2,\nD,-1,N,2,E\nE,1,N,2,O",
     "",
     {"A 41.1 -8.2 0", "B -42.1 8.3 0", "C -1 -2 0"},
     "lat_hemisphere"},
    {"hemisphere_columns_beside_a_position",
     "name,position,N/S,E/W\nA,\"33.9, 70.6\",S,W",
     "",
     {"A -33.9 -70.6 0"}},
    {"hemisphere_words",
     "name,lat,lat_dir,lon,lon_dir\nA,3.5,Southern,9,W.\nB,3.5,Sud,9,E\nC,33.9 N,S,9,E",
     "",
     {"A -3.5 -9 0"},
     "lat_hemisphere"},
    {"other_values_under_hemisphere_names", "name,lat,lon,NS,EW\nA,41.1,-8.2,server,5", "",
     one_user},
    {"customer_name_outranks_city", "Customer Name,City,lat,lon\nA,Porto,41.1,-8.2", "", one_user},
    {"labels_below_header",
     "name,lat,lon,min_rate_kbps\nNome,Latitude,Longitude,Taxa\nA,41.1,-8.2,5\nB,42.1,-8.3,7", "",
     two_minimums, "follows the header"},
    {"units_below_each_header",
     "name,x,y,min_rate_kbps\n,longitude,latitude,kbps\nA,-8.2,41.1,5\n"
     "name,x,y,min_rate_kbps\n,longitude,latitude,kbps\nB,-8.3,42.1,7",
     "", two_minimums, "follows the header"},
    {"labels_above_header",
     "Nome,Latitude,Longitude,Taxa\nname,lat,lon,min_rate_kbps\nA,41.1,-8.2,5\nB,42.1,-8.3,7", "",
     two_minimums},
    {"second_header_after_empty_table", "name,lat,lon\nname,lon,lat\nA,-8.2,41.1", "", one_user},
    {"second_header_without_a_column",
     "name,lat,lon,min_rate_kbps\nA,41.1,-8.2,5\nname,lat,lon,phone\nB,42.1,-8.3,7",
     "",
     {"A 41.1 -8.2 5", "B 42.1 -8.3 0"},
     "is a header without min_rate_kbps"},
    {"comment_header_and_value_like_a_heading",
     "# name,lat,lon,source\nA,41.1,-8.2,location\nB,42.1,-8.3,gps", "", two_users},
    {"second_header", "name,lat,lon\nA,41.1,-8.2\nlon,name,lat\n-8.3,B,42.1", "", two_users},
    {"values_that_are_column_names", "name,lat,lon,a,b\nA,41.1,-8.2,x,y\nB,42.1,-8.3,,", "",
     two_users},
    {"customer_outranks_city", "city,customer,lat,lon\nPorto,A,41.1,-8.2", "", one_user},
    {"units_outrank_x_and_y", "name,x,y,Latitude (°N),Longitude (°E)\nA,3,4,41.1,-8.2", "",
     one_user},
    {"position_outranks_projected_axes", "name;x;y;position\nA;530000;4550000;41.1, -8.2", "",
     one_user},
    {"x_and_y_beside_a_location_name", "name,x,y,location\nA,-8.2,41.1,Porto", "", one_user},
    {"decimal_comma_of_position",
     "name,position,min_rate_kbps\nA,\"41,1; -8,2\",1.500",
     "",
     {"A 41.1 -8.2 1500"}},
    {"one_decimal_comma_in_position",
     "name;position\nA;41 -8,2\nB;41,1 120\nC;41 8,2",
     "",
     {"A 41 -8.2 0", "B 41.1 120 0"},
     "can be a decimal mark or a separator"},
    {"spaced_unit_of_seconds", "name;lat;lon\nA;41d 6m 0 s;-8.2", "", one_user}};

const UserFile json_files[] = {
    {"keyed_with_scalar",
     R"({"updated": 1, "A": {"lat": 41.1, "lon": -8.2}, "B": {"lat": 42.1, "lon": -8.3}})", "",
     two_users, "updated"},
    {"keyed_with_position_name",
     R"({"A": {"lat": 41.1, "lon": -8.2}, "location": {"lat": 42.1, "lon": -8.3}})",
     "",
     {"A 41.1 -8.2 0", "location 42.1 -8.3 0"}},
    {"unused_nested_fields_disagree",
     R"([{"name": "A", "lat": 41.1, "lon": -8.2, "a": {"time": 1, "zone": "x", "location": "x"},
          "b": {"time": 2, "zone": "y", "location": "y"}}])",
     "", one_user},
    {"geojson_with_nested_positions",
     R"({"type": "Feature", "geometry": {"type": "Point", "coordinates": [-8.2, 41.1]},
         "properties": {"name": "A", "a": {"lat": 1, "lon": 2}, "b": {"lat": 3, "lon": 4}}})",
     "", one_user},
    {"number_as_name",
     R"([{"name": 10.125, "lat": 41.1, "lon": -8.2}])",
     "",
     {"10.125 41.1 -8.2 0"}},
    {"own_city_outranks_nested_name",
     R"([{"city": "A", "lat": 41.1, "lon": -8.2, "country": {"name": "PT"}}])", "", one_user},
    {"name_of_customer_outranks_own_city",
     R"([{"city": "Porto", "lat": 41.1, "lon": -8.2, "customer": {"name": "A"}}])", "", one_user},
    {"keyed_with_array",
     R"({"A": {"lat": 41.1, "lon": -8.2, "dishes": [{}]}, "B": {"lat": 42.1, "lon": -8.3}})", "",
     two_users},
    {"lines_with_array", R"({"name": "A", "dishes": [{"band": "Ka"}], "lat": 41.1, "lon": -8.2}
       {"name": "B", "lat": 42.1, "lon": -8.3})",
     "", two_users},
    {"lines_with_array_of_positions",
     R"({"name": "A", "gateways": [{"lat": 1, "lon": 2}], "lat": 41.1, "lon": -8.2}
       {"name": "B", "lat": 42.1, "lon": -8.3})",
     "", two_users, "inside another record"},
    {"list_beside_a_centre",
     R"({"lat": 1, "lon": 2, "results": [{"name": "A", "lat": 41.1, "lon": -8.2}]})", "", one_user,
     "outside the array of records"},
    {"own_field_outranks_nested",
     R"([{"name": "A", "latitude": 41.1, "longitude": -8.2, "gateway": {"lat": 3, "lon": 4}}])", "",
     one_user},
    {"position_object_outranks_others",
     R"({"name": "A", "gateway": {"lat": 3, "lon": 4}, "location": {"lat": 41.1, "lon": -8.2}})",
     "", one_user},
    {"selected_nested_field",
     R"([{"name": "A", "a": {"lat": 3, "lon": 4}, "b": {"lat": 41.1, "lon": -8.2}}])",
     "columns = {lat = 'b.lat', lon = 'b.lon'}", one_user},
    {"decimal_comma",
     R"([{"name": "A", "lat": "41,1", "lon": "-8,2", "min_rate_kbps": "64,125"},
         {"name": "B", "lat": "42", "lon": "-8", "min_rate_kbps": 64.125}])",
     "",
     {"A 41.1 -8.2 64.125", "B 42 -8 64.125"}},
    {"geojson_decimal_comma",
     R"({"type": "Feature", "properties": {"name": "A", "min_rate_kbps": "64,125"},
         "geometry": {"type": "Point", "coordinates": ["-8,2", "41,1"]}})",
     "",
     {"A 41.1 -8.2 64.125"}}};

INSTANTIATE_TEST_SUITE_P(Tables, UserFileTest, testing::ValuesIn(tables),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Json, UserFileTest, testing::ValuesIn(json_files),
                         testing::PrintToStringParamName());

TEST_F(InputAmbiguityTest, RejectionNamesTheAmbiguity) {
  EXPECT_THAT(get_error(make_text("coordinates\n\"-74, 40\"\n\"-118, 34\"\n\"-122, 37\"")),
              HasSubstr("2 of 3 positions are valid only with latitude and longitude swapped"));
  EXPECT_THAT(get_error(make_text("x;y;position\n3;4;41.1, -8.2")),
              HasSubstr("other fields give 4, 3; set columns.position"));
  EXPECT_THAT(get_error(make_text(R"([{"a": {"lat": 1, "lon": 2}, "b": {"lat": 3, "lon": 4}}])")),
              HasSubstr("lat is ambiguous between a.lat and b.lat"));
  EXPECT_THAT(get_error(make_text("lat,lon\n1,2\nlon,lat\n3,4", "columns = {lat = 0, lon = 1}")),
              HasSubstr("users:3: the header has another order than in line 1"));
  EXPECT_THAT(
      get_error(make_text("route,lat,lon,time\na,1,1,07/09/2019\na,1,2,08/09/2019", "count = 9")),
      HasSubstr("the order of day and month is ambiguous"));
}

TEST_F(InputAmbiguityTest, NestedNamesAreAmbiguousOnlyForUsers) {
  const std::string content =
      R"([{"lat": 1, "lon": 2, "state": {"name": "a"}, "country": {"name": "b"}},
          {"lat": "n/a", "lon": 2, "state": {"name": "a"}, "country": {"name": "b"}}])";
  EXPECT_EQ(load_text(make_text(content, "count = 9")).populations[0].places.size(), 1);
  EXPECT_THAT(get_error(make_text(content)),
              HasSubstr("name is ambiguous between country.name and state.name"));
}

TEST_F(InputAmbiguityTest, PlaceholderIsNoDecayDate) {
  const std::string text = "run.start = 2025-07-10T00:00:00Z\nelement_files = [{path = 'sets'}]" +
                           gateway_toml + population_toml;
  for (const char* placeholder : {"-1", "1900-01-00", "1/0/1900", "00.01.1900"}) {
    directory_.write_file(
        "sets", fmt::format("NORAD_CAT_ID,EPOCH,DECAY_DATE,MEAN_MOTION,ECCENTRICITY,INCLINATION,"
                            "RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n"
                            "1,2025-07-09T00:00:00,{},15.06,0.0002,53,10,90,270,0.0001\n",
                            placeholder));
    EXPECT_EQ(load_text(text).satellites.size(), 1) << placeholder;
  }
}

TEST_F(InputAmbiguityTest, WarnsAboutUnusedFieldsOfRoutes) {
  const std::string content = "route,lat,lon,time,min_rate_kbps\na,1,1,noon,5\na,1,2,,5";
  EXPECT_THAT(load_text(make_text(content, "count = 9")).warnings,
              ElementsAre(HasSubstr("min_rate_kbps is unused"),
                          HasSubstr("users:2: time = \"noon\" is unreadable")));
}

TEST_F(InputAmbiguityTest, OutlierIsFoundWithEveryFormOfTime) {
  for (const char* format : {"17319312{:02}000", "17319312{:02}000000", "202411181200{:02}",
                             "2024111812{:02}", "07/09/2019 00:{:02}"}) {
    std::string content = "route,lat,lon,time\n";
    for (int index = 0; index < 12; ++index) {
      content += fmt::format("a,41.{:04},{},{}\n", index, index == 5 ? -10 : -9.5,
                             fmt::format(fmt::runtime(format), index));
    }
    EXPECT_THAT(list_skipped(load_text(make_text(content, "count = 9")).skipped_records),
                ElementsAre("users:7 is an outlier of its route"))
        << format;
  }
}

TEST_F(InputAmbiguityTest, DayOfYearMustExist) {
  EXPECT_EQ(parse_utc_time("2023-366T12:00:00"), std::nullopt);
  EXPECT_EQ(parse_utc_time("2024-000T12:00:00"), std::nullopt);
  EXPECT_EQ(parse_utc_time("2024-366"), parse_utc_time("2024-12-31"));
}

TEST_F(InputAmbiguityTest, ZoneHasOneSpelling) {
  for (const char* spelling : {"\u00EEle", "I\u0302le", "\u00CEle\u200B"}) {
    directory_.write_file("sites", fmt::format("lat,lon,zone\n1,1,\u00CEle\n2,2,{}", spelling));
    EXPECT_THAT(get_error("[[gateways]]\npath = 'sites'" + minimal_toml),
                HasSubstr("differs from zone \u00CEle only in"));
  }
}

TEST_F(InputAmbiguityTest, AddedGatewayUsesTheSpellingOfItsZone) {
  Scenario scenario = load_text(gateway_toml + "zone = 'west'" + shell_toml + population_toml);
  const Network network = make_network(scenario, make_world(scenario));
  const NetworkUpdate update{
      .first_epoch = 1000,
      .gateway_file = directory_.write_file("sites", "name,lat,lon,zone\nnew,1,1,West")};
  EXPECT_THAT([&] { update_scenario(scenario, network, update, Time{}); },
              testing::ThrowsMessage<InputError>(HasSubstr("differs from zone west")));
}

TEST_F(InputAmbiguityTest, SatelliteIsJudgedByItsNearestSet) {
  const auto write_sets = [&](const char* name, const std::string& rows) {
    directory_.write_file(name,
                          "NORAD_CAT_ID,EPOCH,DECAY_DATE,MEAN_MOTION,ECCENTRICITY,INCLINATION,"
                          "RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n" +
                              rows);
  };
  const auto format_set = [](int id, int day, const char* decay_date, double mean_motion = 15.06) {
    return fmt::format("{},2025-07-0{}T00:00:00,{},{},0.0002,53,10,90,270,0.0001\n", id, day,
                       decay_date, mean_motion);
  };
  write_sets("old", format_set(1, 1, "") + format_set(2, 1, "") + format_set(3, 1, ""));
  write_sets("new", format_set(1, 9, "None") + format_set(2, 8, "2025-07-09") +
                        format_set(3, 9, "", 15.7) + format_set(4, 8, "07/09/2025"));
  Scenario scenario = load_text(
      "run.start = 2025-07-10T00:00:00Z\nelement_files = [{path = 'old', altitude_km = [500, 600]},"
      " {path = 'new', altitude_km = [500, 600]}]" +
      gateway_toml + population_toml);
  EXPECT_THAT(scenario.satellites, ElementsAre(testing::Field(&Satellite::name, "1")));

  write_sets("update",
             format_set(5, 1, "") + format_set(5, 8, "2025-07-09") + format_set(6, 8, ""));
  const NetworkUpdate update{.first_epoch = 1000,
                             .element_files = {directory_.get_path() / "update"},
                             .adds_satellites = true};
  const Network network = make_network(scenario, make_world(scenario));
  EXPECT_THAT(update_scenario(scenario, network, update, Time{}).added_satellites,
              ElementsAre("6"));
}

TEST_F(InputAmbiguityTest, GatewaysCarryThePeakOfChangedMinimums) {
  const auto format_change = [](int time_s, int rate_kbps) {
    return fmt::format(
        "[[service_changes]]\npopulation = 'town'\nat_s = [{0}, {0}]\nmin_rate_kbps = {1}\n",
        time_s, rate_kbps);
  };
  const Scenario scenario =
      load_text(shell_toml + gateway_toml + "capacity_gbps = 20\n" + population_toml +
                format_change(20, 3'000'000) + format_change(30, 1));
  const World world = make_world(scenario);
  EXPECT_THAT(find_gateway_shortages(make_network(scenario, world), world, scenario.tunables),
              ElementsAre(HasSubstr("for 30.00")));
}

}  // namespace
}  // namespace skylease
