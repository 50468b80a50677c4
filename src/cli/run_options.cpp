#include "cli/run_options.h"

#include <fmt/core.h>

#include <array>

#include "base/error.h"
#include "cli/scenario_argument.h"
#include "daemon/folder.h"
#include "daemon/spool_places.h"
#include "daemon/state_file.h"
#include "ops/key_files.h"
#include "rig/launch/deployment.h"

namespace ranpool::cli {
namespace {

namespace fs = std::filesystem;

// The next run writes over these, and may be reading them.
constexpr std::array kInputs = {"scenario.yaml", "scenario.rows", "scenario.upload"};
constexpr std::array kResults = {
    "report.json",    "report.html",    "run.json",      "network.yaml",    "ranpool.log",
    "prometheus.yml", "alerts.yml",     "pool-map.json", "pool-turns.json", "pool-config.json",
    "applied.json",   "fronthaul.pcap", "pool.yaml",     "charts.json",     rig::kFirstUppersFile};
constexpr std::array kFoldersByNode = {"history", "facts", "outside", "node-keys"};
// What shows that a configured folder has been put to use.
constexpr std::array kTraces = {"history",       "facts",           "spool",
                                "pool-map.json", "pool-turns.json", "pool-config.json",
                                "applied.json",  "joined.json",     "etcd.yaml"};

bool is_there(const fs::path& path) { return fs::exists(fs::symlink_status(path)); }

std::optional<fs::path> find_sign_of_deployment(const fs::path& out, bool is_configuring) {
  for (const fs::path& file : fs::directory_iterator(out)) {
    if (file.filename() == daemon::kStateFile || file.extension() == daemon::kSpoolPlacesExtension ||
        file.extension() == ".id" || file.extension() == ".age")
      return file;
  }
  // Only `ranpool run` leaves the epoch open.
  const fs::path book = out / daemon::kAddressBookFile;
  if (is_there(book) && live::read_epoch(book) != 0) {
    if (!is_configuring || !is_there(out / "run.json")) return book;
    for (const char* name : kTraces) {
      if (is_there(out / name)) return out / name;
    }
  }
  const bool is_half_written =
      is_configuring && is_there(out / "run.json") &&
      std::ranges::none_of(kTraces, [&](const char* name) { return is_there(out / name); });
  if (is_there(out / daemon::kKeyFolder) && !is_there(book) && !is_half_written)
    return out / daemon::kKeyFolder;
  return daemon::find_spool_of_a_pool(out);
}

// Only a pool on loopback gets its keys from `configure`. Any others are the operator's.
bool has_keys_of_its_own(const fs::path& out) {
  const fs::path file = out / daemon::kAddressBookFile;
  if (!is_there(file)) return true;
  if (!is_there(out / daemon::kKeyFolder) || live::read_epoch(file) == 0) return false;
  const live::AddressBook book = live::read_address_book(file);
  return !book.unresolved.empty() ||
         std::ranges::any_of(book.nodes, [](const auto& entry) { return !entry.second.is_loopback(); });
}

bool would_lose(const fs::path& scenario, const fs::path& out) {
  const auto is_it = [&](const char* name) {
    std::error_code absent;
    return fs::equivalent(scenario, out / name, absent);
  };
  // A run's own copy is written again.
  if (is_it(kInputs[0])) return !is_there(out / "run.json") && !is_there(out / "history");
  return std::ranges::any_of(kResults, is_it);
}

void remove_files_of_nodes(const fs::path& folder) {
  if (!fs::is_directory(folder)) return;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    const std::string name = file.filename();
    if (NodeId::parse(name.substr(0, name.find('.'))) || name == ops::kMasterKeyFile) fs::remove(file);
  }
  std::error_code unless_empty;
  fs::remove(folder, unless_empty);
}

}  // namespace

void RunOptions::add_scenario_to(CLI::App& command) {
  add_scenario_argument(command, scenario);
  command.add_option("--set", overrides, "Change one value of the scenario; may be repeated")
      ->type_name("KEY.PATH=VALUE")
      ->allow_extra_args(false);
}

void RunOptions::add_to(CLI::App& command) {
  add_scenario_to(command);
  add_out_to(command);
}

void RunOptions::add_out_to(CLI::App& command) {
  command.add_option("--out", out, "The folder for the results")->required()->type_name("DIR");
  command.add_flag("--force", force, "Replace an earlier run in DIR, but never a deployed pool");
}

void RunOptions::prepare_out(bool is_configuring) const {
  std::error_code error;
  fs::create_directories(out, error);
  if (error) throw InputError(fmt::format("--out {}: {}", out.string(), error.message()));
  if (would_lose(scenario, out))
    throw InputError(scenario.string() + " is your own, and a run would write over it: choose another --out");
  if (const auto sign = find_sign_of_deployment(out, is_configuring)) {
    throw InputError(fmt::format(
        "{} is of a pool that may still be needed, which not even --force replaces: choose another --out, or "
        "if that pool is gone for good, remove it yourself",
        sign->string()));
  }
  const auto require_force = [&](const auto& names) {
    for (const char* name : names) {
      if (force || !is_there(out / name)) continue;
      throw InputError(fmt::format("{} is already there: choose another --out, or add --force to replace it",
                                   (out / name).string()));
    }
  };
  require_force(kResults);
  require_force(kFoldersByNode);
  require_force(kInputs);
  const bool keeps_keys = has_keys_of_its_own(out);
  // If `configure` is cut off, its facts show that what is left is its own.
  for (const std::string_view name : kResults) {
    if (!is_configuring || name != "run.json") fs::remove(out / name);
  }
  for (const std::string_view name : kFoldersByNode) {
    if (!keeps_keys || name != daemon::kKeyFolder) remove_files_of_nodes(out / name);
  }
}

}  // namespace ranpool::cli
