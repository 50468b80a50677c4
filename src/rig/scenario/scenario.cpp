#include "rig/scenario/scenario.h"

#include <cstring>
#include <fstream>

#include "base/error.h"
#include "protocol/pool_map.h"
#include "rig/scenario/document.h"
#include "rig/scenario/feasible.h"
#include "rig/scenario/keys.h"
#include "rig/scenario/site_loads.h"
#include "rig/scenario/trace.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLargestFile = std::size_t{4} << 20;
constexpr std::size_t kLargestUpload = std::size_t{1} << 30;
constexpr int kSitesPerUpper = 60;

/// `node: servers` stands for the same event on each of them.
std::vector<Event> read_one_or_many(EventValues written, const Scenario& scenario) {
  const auto node = written.values.find("node");
  if (node == written.values.end() || node->second.is_list() || node->second.word() != "servers") {
    return {read_event(written, scenario)};
  }
  node->second = node->second.with_text("server-0");
  std::vector<Event> events(scenario.settings.servers, read_event(written, scenario));
  for (int index = 0; index < scenario.settings.servers; ++index) events[index].node = NodeId::server(index);
  return events;
}

void read_events(const Document& document, Scenario& scenario) {
  const auto duration = document.values().find("duration_s");
  const bool shortened = duration != document.values().end() && !duration->second.from_file();
  for (const EventValues& written : document.events()) {
    const std::vector<Event> events = read_one_or_many(written, scenario);
    const Value& start = written.values.at("at_s");
    if (events.front().start <= scenario.duration) {
      scenario.events.insert(scenario.events.end(), events.begin(), events.end());
    } else if (shortened && start.from_file()) {
      fmt::print(stderr, "ranpool: {}: event left out: it starts after the shortened run ends\n",
                 start.place());
    } else {
      start.fail(fmt::format("the event starts after the traffic ends at {} s; raise duration_s",
                             static_cast<double>(scenario.duration) / form::kSeconds));
    }
  }
}

void find_file(const Value& written, const fs::path& folder, fs::path& file) {
  std::error_code error;
  // A path on the command line is relative to where the command was typed, if the file is there.
  if (written.from_file() || !fs::exists(file, error)) file = folder / file;
  file = fs::absolute(file).lexically_normal();
  if (!fs::is_regular_file(file, error)) written.fail(fmt::format("there is no file {}", file.string()));
}

void check_upload(const Values& values, const fs::path& folder, Scenario& scenario) {
  Traffic& traffic = scenario.traffic;
  const Value& written = values.at("traffic.file");
  find_file(written, folder, traffic.file);
  if (!std::ifstream(traffic.file)) written.fail(fmt::format("cannot read {}", traffic.file.string()));
  if (fs::file_size(traffic.file) > kLargestUpload) {
    written.fail(fmt::format("a device's file is at most {} MB", kLargestUpload >> 20));
  }
  const auto users = static_cast<UserId>(scenario.settings.users());
  if (traffic.file_user >= users) {
    values.at("traffic.file_user").fail(fmt::format("the users are numbered 0 to {}", users - 1));
  }
  if (scenario.settings.prbs_of(scenario.settings.carrier_of(traffic.file_user)) == 0)
    values.at("traffic.file_user").fail("in cells, that user's site has no such carrier");
}

void read_trace(const Value& written, const fs::path& folder, Scenario& scenario) {
  fs::path& trace = scenario.traffic.trace;
  find_file(written, folder, trace);
  scenario.traffic.trace_rows = std::make_shared<Trace>(trace, scenario.settings);
  if (const Slot first = scenario.traffic.trace_rows->first_slot(); slot_start(first) >= scenario.duration) {
    written.fail(fmt::format(
        "its first slot is {}, after the traffic ends; slots count from 0, 2000 a second", first));
  }
}

std::string read_file(const fs::path& file, std::string_view what = "scenario") {
  std::ifstream in(file, std::ios::binary);
  std::string yaml(kLargestFile + 1, '\0');
  if (!in || in.read(yaml.data(), static_cast<std::streamsize>(yaml.size())).bad()) {
    throw InputError(fmt::format("{}: cannot read the {}: {}", file.string(), what,
                                 std::generic_category().message(errno)));
  }
  yaml.resize(in.gcount());
  if (yaml.size() > kLargestFile) {
    throw InputError(fmt::format("{}: a {} is at most {} MB", file.string(), what, kLargestFile >> 20));
  }
  return yaml;
}

void read_cells(const Values& values, const fs::path& folder, Scenario& scenario) {
  const auto written = values.find("cells");
  if (written == values.end() || written->second.is_empty() || written->second.word() == "none") return;
  const std::string text = written->second.text();
  const bool is_table = text.find('\n') != std::string::npos;
  fs::path file = text;
  if (!is_table) find_file(written->second, folder, file);
  const protocol::Settings before = scenario.settings;
  scenario.inventory = is_table ? read_inventory(text, written->second.place() + ": cells", scenario)
                                : read_inventory(read_file(file, "table of cells"), file.string(), scenario);
  apply_inventory(scenario);
  const protocol::Settings& settings = scenario.settings;
  for (const auto& [key, differs] :
       {std::pair{"sites", before.sites != settings.sites},
        {"carriers_per_site", before.carriers_per_site != settings.carriers_per_site}}) {
    if (const auto set = values.find(key); differs && set != values.end() && !set->second.from_file())
      set->second.fail("cells decides this: change its rows, or set cells=none");
  }
  if (!is_table) {
    fmt::print(stderr, "ranpool: {}: {} carriers at {} sites. {}\n", file.string(), settings.real_carriers(),
               settings.sites, scenario.inventory.reading);
  }
  const auto has_fewer = [&](const Inventory::Site& site) {
    return std::ranges::min(site.carriers, {}, &Inventory::Carrier::antennas).antennas <
           settings.phy.antennas;
  };
  if (const auto fewer = std::ranges::count_if(scenario.inventory.sites, has_fewer); fewer > 0 && !is_table) {
    fmt::print(
        stderr,
        "ranpool: {}: a pool has one number of antennas, so {} sites with fewer are played with {}, which "
        "overstates their load\n",
        file.string(), fewer, settings.phy.antennas);
  }
}

int usual_shards(const protocol::Settings& settings) {
  const int sites_each = (settings.sites + settings.servers - 1) / settings.servers;
  return std::min({settings.cores_per_server, sites_each, protocol::Settings::kMaxShards});
}

Scenario read(const Value& root, const fs::path& folder, const std::vector<std::string>& overrides) {
  Document document(root);
  for (const std::string& assignment : overrides) document.override_with(assignment);

  Scenario scenario;
  protocol::Settings& settings = scenario.settings;
  settings.uppers = 0;
  scenario_keys(scenario, form::reader(document.values()));
  read_cells(document.values(), folder, scenario);
  if (settings.uppers == 0) settings.uppers = (settings.sites + kSitesPerUpper - 1) / kSitesPerUpper;
  settings.shards = scenario.shards > 0 ? scenario.shards : usual_shards(settings);
  check_feasible(scenario, document.values());
  if (!scenario.traffic.trace.empty()) read_trace(document.values().at("traffic.trace"), folder, scenario);
  if (!scenario.traffic.file.empty()) check_upload(document.values(), folder, scenario);
  settings.tdd_pattern = scenario.tdd.pattern;
  settings.site_weights = site_weights(scenario);
  settings.site_shards = protocol::PoolMap(settings).shards();
  read_events(document, scenario);
  return scenario;
}

}  // namespace

Scenario load_scenario(const fs::path& file, const std::vector<std::string>& overrides) {
  return read(Value::parse(read_file(file), file.string(), true), file.parent_path(), overrides);
}

Scenario load_playable_scenario(const fs::path& file, const std::vector<std::string>& overrides) {
  constexpr Nanos kDay = millis(86'400'000);
  Scenario scenario = load_scenario(file, overrides);
  if (scenario.duration > kDay) {
    throw InputError(
        "duration_s is at most 86400 here, since the run is checked when it ends. Longer ones, and forever, "
        "are for `ranpool configure`");
  }
  for (const Event& event : scenario.events) {
    if (event.end != kNever && event.end - event.start > kDay)
      throw InputError("for_s is at most 86400 here");
  }
  return scenario;
}

Scenario parse_scenario(const std::string& yaml, const std::vector<std::string>& overrides) {
  return read(Value::parse(yaml, "scenario", true), {}, overrides);
}

std::string to_yaml(const Scenario& scenario) {
  std::vector<std::pair<std::string, std::string>> entries;
  scenario_keys(scenario, form::writer(entries));
  std::string yaml;
  std::string open_section;
  for (const auto& [name, value] : entries) {
    const std::size_t dot = name.find('.');
    const std::string section = dot == std::string::npos ? "" : name.substr(0, dot);
    if (!section.empty() && section != open_section) yaml += section + ":\n";
    open_section = section;
    yaml += fmt::format("{}{}: {}\n", section.empty() ? "" : "  ", name.substr(dot + 1), value);
  }
  yaml += scenario.events.empty() ? "events: []\n" : "events:\n";
  for (const Event& event : scenario.events) yaml += fmt::format("  - {}\n", write_event(event, scenario));
  return yaml;
}

void save_scenario(const Scenario& scenario, const fs::path& file) {
  Scenario saved = scenario;
  if (scenario.traffic.trace_rows) {
    saved.traffic.trace = file.filename().replace_extension(Trace::kSavedExtension);
    scenario.traffic.trace_rows->save(file.parent_path() / saved.traffic.trace);
  }
  if (!scenario.traffic.file.empty()) {
    saved.traffic.file = file.filename().replace_extension(".upload");
    fs::copy_file(scenario.traffic.file, file.parent_path() / saved.traffic.file,
                  fs::copy_options::overwrite_existing);
  }
  std::ofstream out(file);
  if (!(out << to_yaml(saved) << std::flush)) throw std::runtime_error("cannot write " + file.string());
}

}  // namespace ranpool::rig
