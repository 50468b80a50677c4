#include <cstdio>
#include <memory>
#include <system_error>

#include "base/error.h"
#include "cli/commands.h"
#include "rig/check/print_history.h"
#include "rig/report/compare.h"
#include "rig/report/report.h"

namespace ranpool::cli {
namespace {

constexpr const char* kDirHelp = "The --out folder of a run";

void write_out(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

void add_check(CLI::App& app, ExitStatus& status) {
  CLI::App* command = app.add_subcommand("check", "Check a run's recorded history against the five promises");
  command->footer(
      "Writes report.json and report.html in DIR. Exits with 0 if the promises held, and 1 if one broke.\n"
      "Lateness that the report excuses does not count.\n\n"
      "Example:\n  ranpool check out");
  auto dir = std::make_shared<std::string>();
  command->add_option("DIR", *dir, kDirHelp)->required();
  command->callback([dir, &status] { status = static_cast<ExitStatus>(rig::report_run(*dir)); });
}

void add_history(CLI::App& app) {
  struct Options {
    std::string dir;
    std::optional<std::string> node;
    rig::HistoryFilter filter;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("history", "Print a run's history as JSON lines");
  command->footer("Example:\n  ranpool history out --user 77");
  command->add_option("DIR", options->dir, kDirHelp)->required();
  command->add_option("--node", options->node, "Only what this node recorded, such as site-3");
  command->add_option("--carrier", options->filter.carrier, "Only this carrier");
  command->add_option("--user", options->filter.user, "Only this user's uplink");
  command->add_flag("--all", options->filter.all_kinds, "Also takeover, combine, late and start events");
  command->callback([options] {
    if (options->node) {
      options->filter.node = NodeId::parse(*options->node);
      if (!options->filter.node) throw InputError("--node: a node is server-N, site-N, upper-N or switch");
    }
    rig::print_history(options->dir, options->filter, write_out);
  });
}

void add_compare(CLI::App& app) {
  struct Options {
    std::string a;
    std::string b;
    std::string html;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("compare", "Set the figures of two runs side by side");
  command->footer("Example:\n  ranpool compare unpaced paced --html pacing.html");
  command->add_option("A", options->a, kDirHelp)->required();
  command->add_option("B", options->b, kDirHelp)->required();
  command->add_option("--html", options->html,
                      "Also write this page, with both runs' charts on the same axes");
  command->callback([options] {
    const std::array runs = {rig::read_reported_run(options->a), rig::read_reported_run(options->b)};
    write_out(rig::comparison(runs));
    if (!options->html.empty()) rig::write_text(options->html, rig::html_page(runs));
  });
}

}  // namespace

void add_check_commands(CLI::App& app, ExitStatus& status) {
  add_check(app, status);
  add_history(app);
  add_compare(app);
}

}  // namespace ranpool::cli
