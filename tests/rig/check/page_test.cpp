#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "rig/check/story.h"
#include "rig/report/compare.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

/// A run with something for every chart.
ReportedRun eventful_run(const std::string& name, bool broken) {
  Story story("[{at_s: 0.01, do: surge, sites: 1, uplink_load: 1, for_s: 0.02}]");
  for (Slot slot = 0; slot < 100; ++slot) story.good_block(slot, 0, slot);
  story.end(50, 1, 0, history::End::kMissed);
  story.good_block(60, 1, 0);
  // Server 0's copies do not count for long after its death.
  for (Slot slot = 51; slot < 100; ++slot) story.hold(2, 0, slot, Story::at(slot, 700));
  if (broken) story.deliver(1, 0, Story::at(70, 0));
  story.kill(0, Story::at(50, 300));
  story.facts.server_busy_s = {0.1, 0.2, 0.3};
  story.facts.fronthaul.uplink_bytes_by_interval.assign(100, 1'000'000);
  story.facts.fronthaul.peak_queue_bytes_by_interval.assign(100, 9000);
  const Report report = story.check();
  return {name, report.json, report.charts};
}

/// A block was delivered, but the record of that was lost.
ReportedRun overflowed_run() {
  Story story;
  story.good_block(10, 9, 0);
  std::vector<history::Stream> all = story.streams();
  *std::ranges::find(all, NodeId::upper(0), &history::Stream::node) =
      history::Stream({.node = NodeId::upper(0), .lost = 3}, {});
  const Report report = check_run(story.scenario, story.facts, all);
  return {"overflowed", report.json, report.charts};
}

/// The page's body after headless Chromium has run its scripts, up to the scripts themselves.
std::string rendered(const std::vector<ReportedRun>& runs) {
  const TempDir dir;
  write_text(dir.path() / "page.html", html_page(runs));
  // The sandbox cannot start as root or in most containers, and the page is our own.
  const std::string command = fmt::format(
      "cd '{0}' && HOME=$PWD chromium --headless --no-sandbox --disable-gpu --disable-background-networking "
      "--disable-component-update --host-resolver-rules='MAP * ~NOTFOUND' --user-data-dir=profile "
      "--dump-dom 'file://{0}/page.html' >dom.html 2>log",
      dir.path().string());
  EXPECT_EQ(std::system(command.c_str()), 0) << "is chromium installed?";
  std::stringstream dom;
  dom << std::ifstream(dir.path() / "dom.html").rdbuf();
  const std::string text = dom.str();
  const std::size_t body = std::min(text.find("<body"), text.size());
  return text.substr(body, text.find("<script") - body);
}

TEST(Page, GivesTheVerdictAndDrawsEveryChart) {
  EXPECT_THAT(
      rendered({eventful_run("night", true)}),
      AllOf(HasSubstr("data-charts=\"11\""), HasSubstr("1. One outcome</h3><b class=\"\">Broken"),
            HasSubstr("2. Two copies</h3><b class=\"\">Kept"), HasSubstr("user 1 block 0: delivered twice"),
            HasSubstr("server-0 at 0.026 s"), Not(HasSubstr("NaN")), Not(HasSubstr("undefined"))));
}

TEST(Page, BeginsWithAnyLoss) {
  Story story;
  story.save(10, 9, 0);
  story.ack(10, 9, 0);
  const Report report = story.check();
  const std::string page = rendered({{"night", report.json, report.charts}});
  EXPECT_LT(page.find("Data lost: 1 acknowledged blocks"), page.find("<h1"));
}

TEST(Page, BeginsWithWhatWasNotCarriedAndShowsNoPromiseInGreen) {
  Story story;
  for (Slot slot = 0; slot < 4; ++slot) story.end(slot, 0, 0, history::End::kRefused);
  story.good_block(10, 0, 0);
  const Report report = story.check();
  const std::string page = rendered({{"night", report.json, report.charts}});
  EXPECT_LT(page.find("Not carried: 80% of the uplink's planned PRBs were refused"), page.find("<h1"));
  EXPECT_THAT(page, Not(HasSubstr("promise good")));
}

TEST(Page, SetsUnlikeRunsSideBySideAndKeepsNamesAsText) {
  const Report idle = Story().check();
  EXPECT_THAT(
      rendered({eventful_run("</script><img src=x>", false), {"idle", idle.json, idle.charts}}),
      AllOf(HasSubstr("data-charts=\"15\""), HasSubstr("&lt;/script&gt;&lt;img src=x&gt;"),
            Not(HasSubstr("<img")), HasSubstr("This run had no such failover."), Not(HasSubstr("NaN"))));
}

TEST(Page, ClaimsNothingOfAHistoryThatOverflowed) {
  EXPECT_THAT(rendered({overflowed_run()}),
              AllOf(HasSubstr("data-charts=\"0\""), HasSubstr("No verdict: the history lost 3 events"),
                    HasSubstr("2. Two copies</h3><b class=\"\">Unknown"), Not(HasSubstr("Violations")),
                    Not(HasSubstr("user 9")), Not(HasSubstr(">NO<")), Not(HasSubstr("undefined"))));
}

TEST(Compare, ClaimsNothingOfAHistoryThatOverflowed) {
  const std::string table = comparison(std::array{eventful_run("good", false), overflowed_run()});
  EXPECT_THAT(table, testing::ContainsRegex("2 Two copies +yes +unknown"));
  EXPECT_THAT(table, testing::ContainsRegex("not delivered +0 +unknown"));
  EXPECT_THAT(table, Not(HasSubstr("NO\n")));
}

TEST(Compare, MarksWhatDiffers) {
  const std::string table = comparison(std::array{eventful_run("good", false), eventful_run("bad", true)});
  EXPECT_THAT(table, testing::ContainsRegex("1 One outcome +yes +NO  \\*\n2 Two copies +yes +yes\n"));
  EXPECT_THAT(table, testing::ContainsRegex("Slots on time +99% +99%\n"));
}

TEST(Compare, ReadsWhatACheckWroteAndNamesWhatIsMissing) {
  const TempDir dir;
  Story story("[]", dir.path());
  story.finish_files();
  EXPECT_THROW(read_reported_run(dir.path()), InputError);
  report_run(dir.path());
  EXPECT_EQ(read_reported_run(dir.path()).charts, story.check().charts);
  EXPECT_TRUE(std::filesystem::exists(dir.path() / "report.html"));
  write_text(dir.path() / "report.json", "[");
  EXPECT_THROW(read_reported_run(dir.path()), InputError);
}

}  // namespace
}  // namespace ranpool::rig
