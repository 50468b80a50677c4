#include "rig/report/report.h"

#include <fmt/core.h>

#include "base/error.h"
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
  if (report.complete && report.safe && report.stuck_users == 0 && !findings.undecided.empty()) {
    const HistoryGap& end = *run.unrecorded_end(*findings.undecided.begin());
    throw InputError(fmt::format(
        "the history of {} ends at {:.3f} s, and whether the promises held depends on what it did until "
        "{:.3f} s, "
        "so the run cannot be judged. Gather a later copy of its folder. If it crashed, start it again and "
        "stop it first",
        end.node.name(), static_cast<double>(std::max(end.from, Nanos{0})) / 1e9,
        static_cast<double>(end.to) / 1e9));
  }
  report.charts = report.complete ? chart_data(run, findings) : Report::Json{{"timeline", nullptr}};
  return report;
}

std::string Report::held_figures() const {
  if (!complete) return json.at("not_held_because").at(0);
  const auto percent = [&](const char* key) {
    const Json& value = json.at("uplink").at(key);
    return value.is_number() ? 100 * value.get<double>() : 0.0;
  };
  const Json& downlink = json.at("downlink");
  return fmt::format("on time {:.3f}%, {} slots rig-late, PRBs refused {:.3f}%, downlink blank {} of {}",
                     percent("on_time_share"), json.at("uplink").at("slots_rig_late").dump(),
                     percent("refused_prb_share"), downlink.at("blank").dump(),
                     downlink.at("slots_with_data").dump());
}

Report write_report(const std::filesystem::path& run_dir) {
  const Scenario scenario = read_scenario(run_dir);
  const RunFacts facts = read_run_facts(run_dir);
  if (facts.cut_short) {
    throw InputError(
        fmt::format("{}: the run was cut short with blocks in flight, so it cannot be judged. `ranpool "
                    "history` prints what it recorded",
                    run_dir.string()));
  }
  const std::vector<history::Stream> streams = history::open_streams(run_dir);
  require_files_of_one_run(run_dir, facts, streams);
  Report report = check_run(scenario, facts, streams);

  write_text(run_dir / "report.json", report.json.dump(2) + "\n");
  write_text(run_dir / "charts.json", report.charts.dump() + "\n");
  const ReportedRun run{std::filesystem::canonical(run_dir).filename(), report.json, report.charts};
  write_text(run_dir / "report.html", html_page({&run, 1}));
  return report;
}

int report_run(const std::filesystem::path& run_dir) {
  const Report report = write_report(run_dir);
  fmt::print("{}Report: {}\n", report.summary(), (run_dir / "report.html").string());
  return report.exit_status;
}

}  // namespace ranpool::rig
