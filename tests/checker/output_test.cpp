// Exported tables, explanations and the HTML report.
#include <sstream>

#include "checker/planted_history.hpp"
#include "checker/reports/explanation.hpp"
#include "checker/reports/html_report.hpp"
#include "checker/reports/table_export.hpp"

namespace skylease::checker {
namespace {

using testing::HasSubstr;
using testing::Not;

class OutputTest : public PlantedHistoryTest {
 protected:
  OutputTest() {
    plant_cell_kill(min_rate_bps, 104);
    admit_user(2, 0, 2'000'005us, cell_c);
  }

  std::string export_rows(std::string_view table, std::optional<UserSpan> users = {}) const {
    std::ostringstream output;
    export_table({record_run()}, table, users, output);
    return output.str().substr(output.str().find('\n') + 1);
  }
};

TEST_F(OutputTest, TablesHaveTheRecordedRows) {
  add_plan(-500us, 3, PlanResult::stale_term);
  EXPECT_EQ(export_rows("grants"),
            "0,1,0,0,100,10,103,10,0,1,814300,plan,960,965,1\n"
            "0,2,0,0,100,104,300,104,0,1,814300,plan,10360,10365,1\n");
  EXPECT_EQ(export_rows("links"), "0,1,1000,10300,map_timeout\n0,2,1000,,\n2,3,2000.005,,\n");
  EXPECT_EQ(export_rows("plans"), "-0.500,1,0,3,1,stale_term\n");
  EXPECT_EQ(export_rows("faults"), "10050,,kill,target,,,0\n");
  EXPECT_EQ(export_rows("outages"), "0,10000,10400,access_node_failure\n");
}

TEST_F(OutputTest, CutListsItsPeers) {
  isolate_node(cell_b, 1s);
  EXPECT_THAT(export_rows("faults"),
              testing::EndsWith(",controller:0.0;controller:0.1;controller:0.2,0\n"));
}

TEST_F(OutputTest, FixedUserHasOneTile) {
  EXPECT_THAT(export_rows("tiles", UserSpan{3, 4}), testing::MatchesRegex("3,[0-9]+,0,0,30000\n"));
}

TEST_F(OutputTest, UserRangeIncludesBothEnds) {
  admissions.back().priority = 3;
  admissions.back().admission_epoch = 19;
  EXPECT_EQ(
      export_rows("admissions", parse_user_range("1-2", 4)),
      "1800.005,2,1,request,0,,0,0,0,1,0,,0,0,0,0\n2000.005,2,1,admitted,0,,3,19,0,1,0,,0,0,0,0\n");
  EXPECT_EQ(export_rows("coverage", parse_user_range("3-99", 4)),
            "3,1,0,0,30000,75188\n3,2,0,0,30000,75188\n3,3,0,0,30000,75188\n");
  for (const char* text : {"", "x", "2-1", "4", "-1", "1-", "1-2-3"}) {
    EXPECT_THROW(parse_user_range(text, 4), InputError) << text;
  }
  EXPECT_THROW(export_rows("epochs", UserSpan{0, 1}), InputError);
  EXPECT_THROW(export_rows("grant"), InputError);
}

TEST_F(OutputTest, NamesStayTextInCsv) {
  scenario.ground_cells[0].name = "a,\"b\"";
  scenario.ground_cells[1].name = "=1+1";
  EXPECT_EQ(export_rows("access_nodes"),
            "0,satellite,s.0.0,16,144\n1,cell,\"a,\"\"b\"\"\",1,144\n2,cell,'=1+1,1,144\n3,cell,c,"
            "1,144\n");
}

TEST_F(OutputTest, NamesStayTextInHtml) {
  scenario.name = scenario.populations[0].name = summary.faults[0].node_name = "<script>";
  scenario.ground_cells[0].name = "<script>";
  add_grant(2, cell_a, {50, 51});
  const RecordedRun run = record_run();
  const RunContext context = run.make_context();
  const Findings findings = analyze_run(context, Threading::single_thread);
  const std::string html =
      render_html(context, findings, make_digest(make_report(context, findings)));
  EXPECT_THAT(html, Not(HasSubstr("<script")));
  EXPECT_THAT(html, HasSubstr("<title>10.05 s: kill &lt;script&gt;</title>"));
  EXPECT_THAT(html, HasSubstr("FAILED: 1 of the 5 promises broken"));
}

TEST_F(OutputTest, PopulationWithoutMinimumsHasNoAvailabilityInHtml) {
  const RecordedRun run = record_run();
  const RunContext context = run.make_context();
  Findings findings = analyze_run(context, Threading::single_thread);
  findings.service.populations[0] = {};
  EXPECT_THAT(render_html(context, findings, make_digest(make_report(context, findings))),
              HasSubstr("<td>0</td><td>n/a</td>"));
}

TEST_F(OutputTest, ExplanationFollowsTheInstantsOfAdmissionAndRelease) {
  add_event(2, 5050ms, AdmissionEvent::released, 2);
  const Recording recording{record_run()};
  const auto get_status = [&](const char* at) -> std::string {
    return explain_user(recording, UserId{2}, at)["at"]["status"];
  };
  EXPECT_EQ(get_status("2"), "not admitted");
  EXPECT_EQ(get_status("2.01"), "admitted");
  EXPECT_EQ(get_status("3"), "idle");
  EXPECT_EQ(get_status("5.04"), "admitted");
  EXPECT_EQ(get_status("5.06"), "not admitted");
}

TEST_F(OutputTest, ExplanationStatesEachMinimumAndTheLastOne) {
  add_event(0, 20s, AdmissionEvent::admitted, 2, 2 * min_rate_bps);
  const auto explanation = explain_user(Recording{record_run()}, UserId{0}, std::nullopt);
  EXPECT_EQ(explanation["min_rate_bps"], 2 * min_rate_bps);
  add_event(0, 25s, AdmissionEvent::admitted, 3, 0);
  EXPECT_THAT(render_explanation(explain_user(Recording{record_run()}, UserId{0}, std::nullopt)),
              testing::AllOf(HasSubstr("admitted, sequence 1, minimum"),
                             HasSubstr("admitted, sequence 3, minimum 0")));
}

TEST_F(OutputTest, ExplanationNamesTheCauseAndTheAlternatives) {
  const Recording recording{record_run()};
  const auto explanation = explain_user(recording, UserId{0}, "2024-11-18T12:00:10.2Z");
  EXPECT_EQ(explanation, explain_user(recording, UserId{0}, "10.2"));
  const std::string text = render_explanation(explanation);
  EXPECT_THAT(text, HasSubstr("At 10.200 s: outage, access_node_failure"));
  EXPECT_THAT(text, HasSubstr("last served by cell:a"));
  EXPECT_THAT(text, HasSubstr("usable access nodes: [2,3]"));
  EXPECT_THAT(text, Not(HasSubstr("admitted, sequence 1")));
  EXPECT_THROW(explain_user(recording, UserId{0}, "30"), InputError);
  EXPECT_THROW(explain_user(recording, UserId{0}, "noon"), InputError);
  EXPECT_THROW(explain_user(recording, UserId{4}, "10.2"), InputError);
}

}  // namespace
}  // namespace skylease::checker
