#pragma once

#include <filesystem>
#include <span>

#include "rig/report/report.h"

namespace ranpool::rig {

/// A checked run, as its folder keeps it.
struct ReportedRun {
  std::string name;
  Report::Json report;
  Report::Json charts;
};

/// Reads RUN_DIR/report.json and charts.json. Throws InputError.
ReportedRun read_reported_run(const std::filesystem::path& run_dir);

/// The main figures as text: each row is a label, then one cell for each run.
std::vector<std::vector<std::string>> figure_rows(std::span<const ReportedRun> runs);

/// The same as a table for a terminal, with the rows that differ marked.
std::string comparison(std::span<const ReportedRun> runs);

/// A page that works offline, of one run or of two side by side.
std::string html_page(std::span<const ReportedRun> runs);

}  // namespace ranpool::rig
