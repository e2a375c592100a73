#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/regex.hpp>

#include "scenario/element_selection.hpp"
#include "scenario/fixture.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

using boost::replace_all_copy;
using testing::ElementsAre;
using testing::HasSubstr;

const ElementSet expected_elements{
    90001, UtcTime(1'731'931'200s), 13.16, 0.0002, 87.9, 340, 76, 283, 0.00148};
const std::string tle = tle_line_1 + tle_line_2;
const std::string tle_without_checksums =
    tle_line_1.substr(0, 68) + "\n" + tle_line_2.substr(0, 68);
const std::string omm_csv_header =
    "OBJECT_NAME,NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_"
    "PERICENTER,MEAN_ANOMALY,BSTAR,DECAY_DATE\n";
const std::string omm_csv =
    omm_csv_header + "TEST-1,90001,2024-11-18T12:00:00,13.16,.0002,87.9,340,76,283,.148E-2\n";
const std::string omm_json = R"({"OBJECT_NAME": "TEST-1", "NORAD_CAT_ID": "90001",
  "EPOCH": "2024-11-18T12:00:00.000000Z", "MEAN_MOTION": " 13.16", "ECCENTRICITY": 0.0002,
  "INCLINATION": 87.9, "RA_OF_ASC_NODE": 340, "ARG_OF_PERICENTER": 76, "MEAN_ANOMALY": 283,
  "BSTAR": ".148E-2", "DECAY_DATE": null})";
const std::string omm_xml = R"(<ndm><omm><body>
  <segment><metadata><OBJECT_NAME>TEST-1</OBJECT_NAME><REF_FRAME>TEME</REF_FRAME></metadata>
  <data><meanElements><EPOCH>2024-11-18T12:00:00</EPOCH><MEAN_MOTION>13.16</MEAN_MOTION>
  <ECCENTRICITY>.0002</ECCENTRICITY><INCLINATION units="deg">87.9</INCLINATION>
  <RA_OF_ASC_NODE>340</RA_OF_ASC_NODE><ARG_OF_PERICENTER>76</ARG_OF_PERICENTER>
  <MEAN_ANOMALY>283</MEAN_ANOMALY></meanElements><tleParameters><NORAD_CAT_ID>90001</NORAD_CAT_ID>
  <BSTAR>.148E-2</BSTAR></tleParameters></data></segment></body></omm></ndm>)";
const std::string omm_kvn = R"(CCSDS_OMM_VERS = 2.0
COMMENT MEAN_MOTION = 1
OBJECT_NAME = TEST-1
EPOCH = 2024-323T12:00:00
MEAN_MOTION = 13.16 [rev/day]
ECCENTRICITY = .0002
INCLINATION = 87.9 [deg]
RA_OF_ASC_NODE=340
ARG_OF_PERICENTER = 76
MEAN_ANOMALY = 283
EPHEMERIS_TYPE = 0
NORAD_CAT_ID = 90001
BSTAR = .148E-2
)";

class ElementFileTest : public ScenarioFixture {
 protected:
  ElementRecord read_first_record(const std::string& content) {
    return read_element_file(directory_.write_file("sets", content), skipped_).at(0);
  }

  std::string make_scenario_text(const std::string& content, const std::string& keys = "") {
    directory_.write_file("sets", content);
    return "[[element_files]]\npath = 'sets'\n" + keys + gateway_toml + population_toml;
  }

  std::vector<SkippedRecord> skipped_;
};

TEST_F(ElementFileTest, EveryFormatGivesTheSameElements) {
  const std::string spreadsheet_csv =
      "\uFEFF" + replace_all_copy(replace_all_copy(omm_csv, ",", ";"), ".", ",");
  for (const std::string& content :
       {"TEST-1      \n" + tle, "0 TEST-1\n" + tle, "TEST-1\n" + tle_without_checksums,
        replace_all_copy("\uFEFFTEST-1\n" + tle, "\n", " \r\n\r\n"), omm_csv, spreadsheet_csv,
        omm_json, "[" + omm_json + "]", omm_xml, omm_kvn, "```json\n" + omm_json + "\n```\n",
        "// Export\n{\"data\": [" + omm_json + "]}"}) {
    const ElementRecord record = read_first_record(content);
    EXPECT_EQ(record.elements, expected_elements) << content;
    EXPECT_EQ(record.name, "TEST-1") << content;
  }
  EXPECT_TRUE(skipped_.empty());
}

TEST_F(ElementFileTest, PastedSetsGiveTheSameElements) {
  const std::string named = "TEST-1\n" + tle;
  const boost::regex spaces(" +");
  for (const std::string& content :
       {boost::regex_replace(named, spaces, " "), boost::regex_replace(named, spaces, "\t"),
        replace_all_copy(named, " ", "\u00A0"), replace_all_copy(named, "-", "\u2212"),
        "> " + replace_all_copy(named, "\n", "\n> "), "```\n" + named + "```"}) {
    const ElementRecord record = read_first_record(content);
    EXPECT_EQ(record.elements, expected_elements) << content;
    EXPECT_EQ(record.name, "TEST-1") << content;
  }
  EXPECT_EQ(read_first_record("```\n" + tle + "```").name, "");
  EXPECT_TRUE(skipped_.empty());
}

TEST_F(ElementFileTest, DragTermCanHaveATwoDigitExponent) {
  const auto read_bstar = [&](const char* field) {
    return read_first_record(replace_all_copy(tle_without_checksums, "  14800-2", field))
        .elements.bstar;
  };
  EXPECT_EQ(read_bstar(" 42000-10"), 0.42e-10);
  EXPECT_EQ(read_bstar("-42000-10"), -0.42e-10);
  EXPECT_EQ(read_bstar(" -4200-10"), -0.42e-10);
  EXPECT_EQ(read_bstar(" -42000-1"), -0.42e-1);
}

TEST_F(ElementFileTest, OtherEpochsDetermineTheOrderOfDayAndMonth) {
  const auto read_epoch = [&](const std::string& other_date) {
    const std::string fields = " 12:00:00,13,0,50,0,0,0,0\n";
    const std::string rows = "A,1,03/04/2024" + fields + "B,2," + other_date + fields;
    return format_utc_time(read_first_record(omm_csv_header + rows).elements.epoch);
  };
  EXPECT_EQ(read_epoch("31/03/2024"), "2024-04-03T12:00:00Z");
  EXPECT_EQ(read_epoch("3/31/2024"), "2024-03-04T12:00:00Z");
}

TEST_F(ElementFileTest, UnusableSetIsSkippedAndNamed) {
  const auto expect_skipped = [&](const std::string& content, const std::string& expected) {
    const Scenario scenario = load_text(make_scenario_text(content));
    EXPECT_THAT(scenario.satellites, ElementsAre(Satellite{"90001", expected_elements})) << content;
    EXPECT_EQ(scenario.skipped_records.size(), 1U) << content;
    EXPECT_THAT(summarize_skipped_records(scenario.skipped_records, 1), HasSubstr(expected));
  };
  for (const std::string value : {"n/a", "NaN", "null", "", "-Infinity"}) {
    const auto replace_value = [&](const std::string& content, const std::string& text) {
      return replace_all_copy(replace_all_copy(content, "87.9000", "87.9"), "87.9", text);
    };
    const std::string expected = "90001 TEST-1: INCLINATION = ";
    for (const std::string& content : {omm_csv, omm_kvn, omm_xml})
      expect_skipped(replace_value(content, value) + content, expected);
    const bool is_json_literal = value.size() >= 3 && value != "n/a";
    const std::string json_value = is_json_literal ? value : fmt::format("\"{}\"", value);
    expect_skipped(fmt::format("[{}, {}]", replace_value(omm_json, json_value), omm_json),
                   expected);
    const std::string tle_value = fmt::format("{:7.7}", value);
    expect_skipped(
        fmt::format("TEST-1\n{}\n{}", replace_value(tle_without_checksums, tle_value), tle),
        expected);
  }
  expect_skipped("[null, " + omm_json + "]", "is not a JSON object");
  expect_skipped("TEST-2\n" + tle_line_1 + tle, "TEST-2: TLE line 2 is missing");
  expect_skipped("TEST-2\n" + tle_line_2 + tle, "TEST-2: TLE line 1 is missing");
  expect_skipped(replace_all_copy(tle, "87.9", "88.9") + tle, "the checksum is");
  expect_skipped(tle + replace_all_copy(tle_without_checksums, "0002000", "       "),
                 "ECCENTRICITY");
  expect_skipped(tle + replace_all_copy(tle_without_checksums, "14800-2", "14x00-2"),
                 "\"14x00-2\"");
  expect_skipped(tle + replace_all_copy(tle_without_checksums, "-2 0", "-2 4"), "SGP4-XP");
  expect_skipped(omm_kvn + replace_all_copy(omm_kvn, "TYPE = 0", "TYPE = 4"), "SGP4-XP");
  expect_skipped(omm_kvn + omm_kvn + "MEAN_ELEMENT_THEORY = SGP4-XP", "SGP4-XP");
  expect_skipped(fmt::format("[{}, {{\"EPHEMERIS_TYPE\": 4, {}]", omm_json, omm_json.substr(1)),
                 "SGP4-XP");
}

TEST_F(ElementFileTest, NameLineCanBeAbsentOrStartWithADigit) {
  EXPECT_EQ(read_first_record(tle).name, "");
  EXPECT_EQ(read_first_record("1 HOPSAT\n" + tle).name, "1 HOPSAT");
}

TEST_F(ElementFileTest, ReadsEveryFormOfCatalogueNumber) {
  const auto read_id = [&](const std::string& content, const char* id) {
    return read_first_record(replace_all_copy(content, "90001", id)).elements.catalog_id;
  };
  EXPECT_EQ(read_id(tle_without_checksums, "    5"), 5U);
  EXPECT_EQ(read_id(tle_without_checksums, "A0000"), 100'000U);
  EXPECT_EQ(read_id(tle_without_checksums, "J2931"), 182'931U);
  EXPECT_EQ(read_id(tle_without_checksums, "Z9999"), 339'999U);
  EXPECT_EQ(read_id(omm_json, "799500001"), 799'500'001U);
}

TEST_F(ElementFileTest, ErrorsNameTheLineKeyAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {replace_all_copy(tle, "87.9", "88.9"), "the checksum is"},
      {replace_all_copy(tle_without_checksums, "87.9", "8x.9"),
       "sets:2: 90001: INCLINATION = \"8x.9000\""},
      {replace_all_copy(tle_without_checksums, "24323", "24423"),
       "sets:2: 90001: EPOCH = \"24423.50000000\""},
      {replace_all_copy(tle_without_checksums, "2 90001", "2 90002"),
       "expected catalogue number 90001"},
      {replace_all_copy(tle, "0002000", "002000"), "fields have fixed columns"},
      {replace_all_copy(omm_csv, "2024-11-18T", "03/04/2024 "), "day and month is ambiguous"},
      {replace_all_copy(omm_csv, "12:00:00", "12:00"), "expected a time with seconds"},
      {tle_line_1 + tle_line_2.substr(0, 40), "found 40 columns"},
      {replace_all_copy(omm_csv, "13.16", "NaN"), "sets:2: 90001 TEST-1: MEAN_MOTION = \"NaN\""},
      {"[null,\n" + replace_all_copy(omm_json, "87.9", "187.9") + "]",
       "sets:2 (record 2): 90001 TEST-1: INCLINATION = \"187.9\""},
      {omm_json.substr(0, 90), "sets:2: invalid JSON"},
      {replace_all_copy(omm_xml, "TEME", "GCRF"), "sets:2: 90001 TEST-1: REF_FRAME = \"GCRF\""},
      {"<!DOCTYPE html><html><title>403 Forbidden</title>", "found an HTML page"},
      {R"({"error": "You must be logged in"})", "You must be logged in"},
      {"No GP data found", "starts with \"No GP data found\""},
      {"", "found no usable TLE or OMM element set"}};
  for (const auto& [content, expected] : cases)
    EXPECT_THAT(get_error(make_scenario_text(content)), HasSubstr(expected));
}

TEST_F(ElementFileTest, EverySetIsUsedOrListed) {
  const std::string rows =
      "TEST-1,90001,2024-11-17T12:00:00,13.1~\n"
      "TEST DEB,2,2024-11-18T12:00:00,13.1~\n"
      "TEST-3,3,2024-11-18T12:00:00,1.0027~\n"
      "TEST-4,4,2023-11-18T12:00:00,13.1~\n"
      "TEST-5,5,2024-11-18T12:00:00,16.2~,2024-11-18\n"
      "TEST-6,6,2024-11-18T12:00:00,17.5~\n"
      "OTHER,7,2024-11-18T12:00:00,13.1~\n";
  const Scenario scenario = load_text(make_scenario_text(
      omm_csv + replace_all_copy(rows, "~", ",0.001,50,0,0,0,0"), "name = 'TEST*'"));
  EXPECT_EQ(scenario.run.start, expected_elements.epoch);
  EXPECT_THAT(scenario.satellites, ElementsAre(Satellite{"90001", expected_elements}));
  EXPECT_THAT(
      list_skipped(scenario.skipped_records),
      ElementsAre("sets:4 is debris or a rocket body", "sets:5 has a deep-space orbit",
                  HasSubstr("sets:6 is more than max_age_days = 14"),
                  "sets:7 has decayed according to the catalogue",
                  "sets:8 has decayed according to SGP4", "sets:9 does not match name = \"TEST*\"",
                  "sets:3 duplicates a catalogue number"));
}

TEST_F(ElementFileTest, FileWithoutAUsableSetIsAnError) {
  EXPECT_THAT(get_error(make_scenario_text(tle, "altitude_km = [500, 600]")),
              HasSubstr("is outside altitude_km = [500, 600]"));
  EXPECT_THAT(get_error(make_scenario_text(tle, "[run]\nstart = 2025-11-18T00:00:00Z")),
              HasSubstr("epoch 2024-11-18T12:00:00Z"));
}

TEST_F(ElementFileTest, DetectsStaleElementsThatRiseWithoutAnError) {
  ElementRecord record{.elements = expected_elements};
  record.elements.mean_motion_rev_per_day = 16.4;
  record.elements.inclination_deg = 53;
  record.elements.bstar = -0.0005;
  const UtcTime time = record.elements.epoch + std::chrono::days(365);
  ASSERT_GT(get_length(propagate_sgp4(record.elements, time).value().position_km),
            earth_radius_km + 2000);
  EXPECT_EQ(find_propagation_failure(record, time).value().reason, "diverges under SGP4");
}

TEST_F(ElementFileTest, MutatedFilesLoadOrAreInputErrors) {
  Random random(1);
  int rejected_count = 0;
  for (const std::string& original : {tle_without_checksums, omm_csv, omm_json, omm_xml}) {
    for (std::size_t offset = 0; offset < original.size(); ++offset) {
      std::string mutated = original;
      mutated[offset] = static_cast<char>(random.draw_bits());
      for (const std::string& content : {mutated, original.substr(0, offset)}) {
        rejected_count += get_error(make_scenario_text(content)) != "no error";
      }
    }
  }
  EXPECT_GT(rejected_count, 1000);
}

}  // namespace
}  // namespace skylease
