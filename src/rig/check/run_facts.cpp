#include "rig/check/run_facts.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "history/file.h"
#include "rig/check/facts_json.h"

namespace ranpool::rig {
namespace {

constexpr std::array<std::string_view, 14> kActionNames = {
    "surge", "fade",  "kill",   "pause",     "partition", "impair",  "replay",
    "clock", "drain", "reboot", "full_disk", "pool",      "cut_map", "lag_map"};

}  // namespace

std::string_view action_name(Event::Action action) {
  return kActionNames.at(static_cast<std::size_t>(action));
}

void to_json(nlohmann::json& json, const Event::Action& action) { json = action_name(action); }
void from_json(const nlohmann::json& json, Event::Action& action) {
  const auto* found = std::ranges::find(kActionNames, json.get<std::string>());
  if (found == kActionNames.end()) throw InputError("run.json: no action is called " + json.dump());
  action = static_cast<Event::Action>(found - kActionNames.begin());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, action, node, life, start, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClockOffset, node, life, offset, doubt)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryGap, node, life, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunFacts, live, time_scale, phy_modelled, pool_cpu_s, rig_cpu_s,
                                   busiest_rig_thread, busiest_rig_share, server_busy_s,
                                   pool_busy_ns_by_interval, fronthaul, faults, clocks, history_gaps,
                                   counters, drained)

void RunFacts::add_counters(const node::Counters& of_one_node) {
  for (std::size_t i = 0; i < node::kCounterInfo.size(); ++i) {
    counters[std::string(node::kCounterInfo[i].name)] += of_one_node.get(static_cast<node::Counter>(i));
  }
}

std::int64_t RunFacts::counter(node::Counter which) const {
  const auto found = counters.find(std::string(node::kCounterInfo[static_cast<std::size_t>(which)].name));
  return found == counters.end() ? 0 : found->second;
}

void write_text(const std::filesystem::path& file, std::string_view text) {
  history::File(file, history::File::Mode::kReplace)
      .write(0, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

void write_scenario(const std::filesystem::path& run_dir, const Scenario& scenario) {
  std::filesystem::create_directories(run_dir);
  save_scenario(scenario, run_dir / "scenario.yaml");
}

void write_run_facts(const std::filesystem::path& run_dir, const RunFacts& facts) {
  write_text(run_dir / "run.json", nlohmann::json(facts).dump() + "\n");
}

Scenario read_scenario(const std::filesystem::path& run_dir) {
  if (!std::filesystem::is_regular_file(run_dir / "scenario.yaml")) {
    throw InputError(
        fmt::format("{}: no scenario.yaml there; give the --out folder of a run", run_dir.string()));
  }
  return load_recorded_scenario(run_dir / "scenario.yaml");
}

RunFacts read_run_facts(const std::filesystem::path& run_dir) {
  const std::filesystem::path file = run_dir / "run.json";
  if (!std::filesystem::exists(file)) {
    RunFacts facts;
    facts.live = true;
    return facts;
  }
  try {
    nlohmann::json json = nlohmann::json::parse(std::ifstream(file));
    // Folders of 0.2.0 and earlier lack these.
    json.emplace("busiest_rig_thread", "");
    json.emplace("busiest_rig_share", 0);
    return json;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace ranpool::rig
