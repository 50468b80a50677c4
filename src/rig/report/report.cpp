#include "rig/report/report.h"

#include <fmt/core.h>

#include "rig/check/check.h"
#include "rig/check/parallel.h"
#include "rig/report/compare.h"
#include "rig/report/figures.h"

namespace ranpool::rig {

Report check_run(const Scenario& scenario, const RunFacts& facts, std::span<const history::Stream> streams,
                 int threads) {
  threads = thread_count(threads);
  const SortedHistory history(scenario.settings, streams, threads);
  const RunContext run(scenario, facts, history);
  const Findings findings = check_carriers(run, threads);
  Report report = judge(run, findings);
  report.charts = chart_data(run, findings);
  return report;
}

int report_run(const std::filesystem::path& run_dir) {
  const Scenario scenario = read_scenario(run_dir);
  const Report report = check_run(scenario, read_run_facts(run_dir), history::open_streams(run_dir));
  fmt::print("{}", report.summary());
  write_text(run_dir / "report.json", report.json.dump(2) + "\n");
  write_text(run_dir / "charts.json", report.charts.dump() + "\n");
  const ReportedRun run{std::filesystem::canonical(run_dir).filename(), report.json, report.charts};
  write_text(run_dir / "report.html", html_page({&run, 1}));
  fmt::print("Report: {}\n", (run_dir / "report.html").string());
  return report.exit_status;
}

}  // namespace ranpool::rig
