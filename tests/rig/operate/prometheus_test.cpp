// Needs Prometheus and its promtool.
#include <csignal>
#include <regex>

#include "rig/operate/operator.h"
#include "support/running_time.h"

namespace ranpool::rig {
namespace {

using test::eventually;

class PrometheusTest : public OperatorTest {
 protected:
  /// The sum of what an expression gives; nothing if it fails or gives none.
  std::optional<double> query(const std::string& expression) const {
    if (run({"promtool", "query", "instant", "-o", "json", url, expression}) != 0) return std::nullopt;
    std::optional<double> sum;
    for (const auto& sample : json("output")) {
      sum = sum.value_or(0) + std::stod(sample["value"][1].get<std::string>());
    }
    return sum;
  }

  std::string url;
};

TEST_F(PrometheusTest, ScrapesARunAndAgreesWithItsReport) {
  // Prometheus starts first, with nothing to scrape, since its start would take the pool's two CPUs.
  Child prometheus(command({"prometheus", "--config.file", folder.write("prometheus.yml", ""),
                            "--storage.tsdb.path", path("data"), "--web.listen-address", "127.0.0.1:0"},
                           "prometheus.log"));
  ASSERT_TRUE(eventually([&] { return text("prometheus.log").find("Server is ready") != std::string::npos; }))
      << text("prometheus.log");
  // Loss, so that no total that is compared is zero. The rig must be on time for that to be excused, so time
  // is stretched past a host's stalls.
  Child ranpool(command({"ranpool", "run", scenario, "--out", path("out"), "--set",
                         "time_scale=" + std::to_string(test::kOnTimeScale), "--set",
                         "events=[{at_s: 0.02, do: impair, loss: 0.05, corrupt: 0.01, for_s: 0.05}]",
                         "--metrics", "0", "--metrics-wait", "60"},
                        "run.log"));
  ASSERT_TRUE(eventually([&] { return !text("out/prometheus.yml").empty(); })) << text("run.log");
  for (const std::string file : {"alerts.yml", "prometheus.yml"}) folder.write(file, text("out/" + file));
  prometheus.signal(SIGHUP);
  ASSERT_EQ(status_of(ranpool), 0) << text("run.log");
  const std::string log = text("prometheus.log");
  std::smatch listening;
  ASSERT_TRUE(std::regex_search(log, listening, std::regex(R"(Listening on" address=(127\.0\.0\.1:\d+))")))
      << log;
  url = "http://" + listening.str(1);

  const nlohmann::json report = json("out/report.json");
  const auto total = [&](const std::string& name) {
    return query("last_over_time(ranpool_" + name + "[5m])");
  };
  EXPECT_GT(report["uplink"]["missed"], 0);
  EXPECT_TRUE(eventually([&] { return total("acked_total") == report["uplink"]["acked"].get<double>(); }));
  for (const std::string name : {"failed", "delivered"}) {
    EXPECT_EQ(total(name + "_total"), report["uplink"][name].get<double>()) << name;
  }
  // A site refuses what no server answers, and a report counts that as missed.
  const double unanswered = total("refused_for_no_answer_total").value_or(-1);
  EXPECT_EQ(total("refused_total"), report["uplink"]["refused"].get<double>() + unanswered);
  EXPECT_EQ(total("missed_total"), report["uplink"]["missed"].get<double>() - unanswered);
  EXPECT_EQ(total("missed_by_cause_total"), total("missed_total"));
  for (const std::string name :
       {"rx_on_time", "rx_early", "rx_late", "rejected_datagrams", "unsent_datagrams"}) {
    EXPECT_EQ(total(name + "_total"), report["counters"][name].get<double>()) << name;
  }
  EXPECT_EQ(total("single_copy_blocks"), 0);
  for (const std::string name : {"delivered_bytes", "downlink_blank"})
    EXPECT_EQ(total("carrier_" + name + "_total"), report["counters"][name].get<double>()) << name;
  for (const nlohmann::json& cell : report["by_carrier"]) {
    const std::string labels = "{site=" + cell["site"].dump() + ",cell=" + cell["cell"].dump() + "}";
    const double prbs = total("carrier_downlink_prbs_per_second" + labels).value_or(0) *
                        report["duration_s"].get<double>() * test::kOnTimeScale;
    EXPECT_NEAR(total("carrier_downlink_prbs_total" + labels).value_or(0) / prbs,
                cell["dl_prb_util"].get<double>(), 1e-6)
        << labels;
  }
  EXPECT_THAT(text("out/ranpool.log"), testing::HasSubstr("attempts missed"));

  // The dashboard and the rules ask only for what exists, and in a way that Prometheus takes.
  std::filesystem::copy_file(RANPOOL_SOURCE_DIR "/deploy/dashboard.json", path("dashboard.json"));
  const std::string uses = text("dashboard.json") + text("out/alerts.yml");
  const std::regex metric(R"(ranpool_(\w+))");
  std::set<std::string> names;
  for (auto use = std::sregex_iterator(uses.begin(), uses.end(), metric); use != std::sregex_iterator();
       ++use) {
    names.insert(use->str(1));
  }
  names.erase("spare");  // a run has none; ByHandTest has
  names.erase("spare_address");
  // Nor has it key files. tests/faults/test_key_changes.py reads these.
  names.erase("key_version");
  names.erase("key_file_refused");
  for (const std::string& name : names) EXPECT_TRUE(total(name)) << name;
  const nlohmann::json dashboard = json("dashboard.json");
  for (const auto& panel : dashboard["panels"]) {
    for (const auto& target : panel["targets"]) {
      EXPECT_EQ(run({"promtool", "query", "instant", url, target["expr"]}), 0) << text();
    }
  }
  EXPECT_EQ(run({"promtool", "check", "config", path("out/prometheus.yml")}), 0) << text();
}

TEST_F(PrometheusTest, TheRulesFireWhenTheyShould) {
  EXPECT_EQ(run({"promtool", "check", "rules", RANPOOL_SOURCE_DIR "/deploy/alerts.yml"}), 0) << text();
  EXPECT_EQ(run({"promtool", "test", "rules", RANPOOL_SOURCE_DIR "/tests/rig/operate/alerts_test.yml"}), 0)
      << text();
}

TEST_F(PrometheusTest, ASecondLossOfTheSameSizePages) {
  EXPECT_EQ(run({"promtool", "test", "rules", RANPOOL_SOURCE_DIR "/tests/rig/operate/second_loss_test.yml"}),
            0)
      << text();
}

}  // namespace
}  // namespace ranpool::rig
