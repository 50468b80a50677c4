#include "rig/check/run_facts.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "base/random.h"
#include "config/reading.h"
#include "history/digest.h"
#include "history/file.h"
#include "rig/check/facts_json.h"

namespace ranpool::rig {
namespace {

constexpr std::array<std::string_view, 14> kActionNames = {
    "surge", "fade",  "kill",   "pause",     "partition", "impair",  "replay",
    "clock", "drain", "reboot", "full_disk", "pool",      "cut_map", "lag_map"};

std::map<std::string, std::uint64_t> marks_of(const std::filesystem::path& run_dir,
                                              std::span<const history::Stream> streams) {
  const std::string yaml = config::read_file(run_dir / kScenarioFile, "scenario");
  std::map<std::string, std::uint64_t> marks = {
      {kScenarioFile, history::digest({reinterpret_cast<const std::uint8_t*>(yaml.data()), yaml.size()})}};
  for (const history::Stream& stream : streams)
    marks["history/" + stream.node().name()] = mix(stream.header().length, stream.header().last_act);
  return marks;
}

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
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunFacts, live, time_scale, monotonic_epoch_ns, phy_modelled, pool_cpu_s,
                                   rig_cpu_s, busiest_rig_thread, busiest_rig_share, server_busy_s,
                                   pool_busy_ns_by_interval, fronthaul, faults, clocks, history_gaps,
                                   counters, drained, gave_up, cut_short, files)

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

void write_run_facts(const std::filesystem::path& run_dir, RunFacts facts) {
  if (!facts.cut_short && std::filesystem::exists(run_dir / "history"))
    facts.files = marks_of(run_dir, history::find_streams({&run_dir, 1}));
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
    throw InputError(
        fmt::format("{}: no run.json there, so the run did not reach its end, or that file was not copied",
                    run_dir.string()));
  }
  try {
    nlohmann::json json = nlohmann::json::parse(std::ifstream(file));
    // Folders of earlier releases lack these.
    json.emplace("monotonic_epoch_ns", 0);
    json.emplace("busiest_rig_thread", "");
    json.emplace("busiest_rig_share", 0);
    json.emplace("gave_up", false);
    json.emplace("cut_short", false);
    json.emplace("files", nlohmann::json::object());
    return json;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

void require_files_of_one_run(const std::filesystem::path& run_dir, const RunFacts& facts,
                              std::span<const history::Stream> streams) {
  if (facts.files.empty()) return;
  const std::map<std::string, std::uint64_t> marks = marks_of(run_dir, streams);
  for (const auto& [name, mark] : facts.files) {
    if (!marks.contains(name))
      throw InputError(fmt::format("{}: {} is missing, so the run cannot be judged", run_dir.string(), name));
  }
  for (const auto& [name, mark] : marks) {
    if (const auto known = facts.files.find(name); known != facts.files.end() && known->second == mark)
      continue;
    throw InputError(
        fmt::format("{}: {} and run.json are of different runs, or one was changed", run_dir.string(), name));
  }
}

}  // namespace ranpool::rig
