#include "rig/scenario/scenario.h"

#include <cstring>
#include <fstream>

#include "base/error.h"
#include "config/feasible.h"
#include "config/reading.h"
#include "protocol/placement.h"
#include "protocol/timing.h"
#include "rig/scenario/carrier_mix.h"
#include "rig/scenario/document.h"
#include "rig/scenario/keys.h"
#include "rig/scenario/model_limits.h"
#include "rig/scenario/site_loads.h"
#include "rig/scenario/trace.h"
#include "rig/scenario/upper_count.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLargestUpload = std::size_t{1} << 30;
/// A real cell's pattern repeats after this many slots.
constexpr std::size_t kTddCycle = 40;

bool is_standard(std::string_view pattern) {
  for (std::size_t slot = 0; slot < pattern.size(); ++slot) {
    if (pattern[slot] != pattern[(slot + kTddCycle) % pattern.size()]) return false;
  }
  return true;
}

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
      if (scenario.events.size() > kMostEvents)
        start.fail(
            fmt::format("the limit is {} events, and one on `servers` counts for each of them", kMostEvents));
    } else if (shortened && start.from_file()) {
      fmt::print(stderr, "ranpool: {}: event left out: it starts after the shortened run ends\n",
                 start.place());
    } else {
      start.fail(fmt::format("the event starts after the traffic ends at {} s; raise duration_s",
                             static_cast<double>(scenario.duration) / form::kSeconds));
    }
  }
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
  scenario.traffic.trace_rows =
      std::make_shared<Trace>(trace, scenario.settings, scenario.traffic.trace_guide);
  if (const std::string& reading = scenario.traffic.trace_rows->reading(); !reading.empty())
    scenario.traffic.trace_read = reading;
  if (const Slot first = scenario.traffic.trace_rows->first_slot(); slot_start(first) >= scenario.duration) {
    written.fail(fmt::format(
        "its first slot is at {:g} s, after the traffic ends; slots count from 0, 2000 a second at 30 kHz",
        static_cast<double>(slot_start(first)) / form::kSeconds));
  }
}

void refuse_idle_overrides(const Scenario& scenario, const Values& values) {
  const auto refuse = [&](std::string_view key, std::string_view cause) {
    if (const auto set = values.find(key); set != values.end() && !set->second.from_file())
      set->second.fail(cause);
  };
  if (!scenario.inventory.sites.empty())
    refuse("traffic.site_skew", "it does not apply to the loads of cells");
  if (!scenario.traffic.trace.empty() && scenario.traffic.uplink_load > 0)
    refuse("traffic.uplink_load", "the rows of traffic.trace are the uplink's load");
}

void check_tdd(const Scenario& scenario, const Values& values) {
  if (!scenario.inventory.sites.empty()) return;  // whose loads are shares of their direction's slots
  const auto check = [&](Direction direction, std::string_view key, double load) {
    const double share = slot_share(scenario.settings, direction);
    if (load <= share) return;
    config::fail(values, {key, "carrier.tdd"},
                 fmt::format("{} is {} of all PRBs, but {} gives that direction only {:.3g} of the slots",
                             key, load, scenario.settings.tdd_pattern, share));
  };
  check(Direction::kUplink, "traffic.uplink_load", scenario.traffic.uplink_load);
  check(Direction::kDownlink, "traffic.downlink_load", scenario.traffic.downlink_load);
}

// At 15 kHz, 778 Hz turns the channel half a circle from one pilot symbol to the other.
void check_offset(const Scenario& scenario, const Values& values, bool is_new) {
  constexpr double kMostHz = 750;
  const Propagation& channel = scenario.propagation;
  // Earlier releases did not count it, and what they stored must still start.
  const double doppler_hz = is_new && channel.model == Propagation::Model::kFlat ? channel.doppler_hz : 0;
  if (scenario.settings.scs_khz == 15 && std::abs(channel.offset_hz) + doppler_hz > kMostHz) {
    config::fail(values, {"channel.offset_hz"},
                 fmt::format("the pilots of a 15 kHz carrier show an offset of up to {} Hz{}", kMostHz,
                             doppler_hz > 0 ? ", and a flat channel adds its doppler_hz to it" : ""));
  }
}

/// One of the tunable decoder's keys that is set though the decoder is another, or null.
const char* idle_tuning(const phy::Config& phy) {
  if (phy.kind == phy::Config::Kind::kTunable) return nullptr;
  if (phy.us_per_block != phy::Config{}.us_per_block) return "decoder.us_per_block";
  return phy.spread != phy::Config{}.spread ? "decoder.spread" : nullptr;
}

void refuse_what_the_decoder_ignores(const Scenario& scenario, const Values& values) {
  // A file that names its decoder may keep the other's keys, as the schedules that `search` saves do.
  if (const char* key = idle_tuning(scenario.settings.phy);
      key != nullptr && !(values.at(key).from_file() && values.contains("decoder.kind")))
    values.at(key).fail("it needs decoder.kind: tunable");
  if (scenario.settings.phy.kind != phy::Config::Kind::kTunable) return;
  if (const std::optional<ModelLimit> limit = beyond_the_model(scenario)) {
    config::fail(values, {limit->key},
                 fmt::format("{} needs decoder.kind: ldpc, since {}", limit->setting, limit->cause));
  }
}

void check_switch(const Scenario& scenario, const Values& values) {
  const protocol::Settings& s = scenario.settings;
  if (s.switch_buffer_bytes < static_cast<std::size_t>(s.mtu)) {
    config::fail(values, {"fronthaul.buffer_kb", "fronthaul.mtu"},
                 fmt::format("the switch queue cannot hold one packet of {} bytes", s.mtu));
  }
}

// Stretched time lengthens the window, and not the work.
std::string why_too_slow(const protocol::Settings& s, double time_scale) {
  const protocol::Timing timing(s);
  const double window_us = static_cast<double>(timing.last_result - timing.samples_due) / form::kMicros;
  if (!s.phy.samples_carry_payload() || s.phy.us_per_block <= window_us * time_scale) return "";
  return fmt::format(
      "one code block takes {} us, but the deadline leaves {} us to decode a slot's last samples",
      s.phy.us_per_block, window_us);
}

void check_decoder(const Scenario& scenario, const Values& values) {
  if (!scenario.time_scale) return;
  if (const std::string cause = why_too_slow(scenario.settings, *scenario.time_scale); !cause.empty())
    config::fail(values, {"decoder.us_per_block", "harq.deadline_us"}, cause);
}

bool has_downlink(const Scenario& scenario) {
  return scenario.traffic.downlink_load > 0 || !scenario.traffic.trace.empty() ||
         std::ranges::any_of(scenario.events, [](const Event& event) { return event.downlink_load > 0; });
}

enum class Use : std::uint8_t {
  kToFound,  ///< a new pool, which has no ledgers yet that tie its sites to their upper nodes
  kToPlay,
  kToJudge,  ///< a run that is over, as it was, though today's rules might not let it start
};

Scenario read(const Value& root, const fs::path& folder, const std::vector<std::string>& overrides,
              Use use = Use::kToPlay) {
  Document document(root);
  for (const std::string& assignment : overrides) document.override_with(assignment);

  Scenario scenario;
  protocol::Settings& settings = scenario.settings;
  settings.uppers = 0;
  scenario_keys(scenario, form::reader(document.values()));
  const bool chooses_uppers = use == Use::kToFound && settings.uppers == 0;
  config::complete(document.values(), folder, scenario,
                   {scenario.traffic.uplink_load, scenario.traffic.downlink_load});
  refuse_idle_overrides(scenario, document.values());
  if (!scenario.inventory.sites.empty()) apply_inventory(scenario);
  config::check_sizes(scenario, document.values());
  check_switch(scenario, document.values());
  if (use != Use::kToJudge) {
    config::check_timing(settings, document.values());
    check_decoder(scenario, document.values());
    check_offset(scenario, document.values(), use == Use::kToFound);
  }
  if (use == Use::kToFound) refuse_what_the_decoder_ignores(scenario, document.values());
  check_tdd(scenario, document.values());
  if (!scenario.traffic.trace.empty()) read_trace(document.values().at("traffic.trace"), folder, scenario);
  if (!scenario.traffic.file.empty()) check_upload(document.values(), folder, scenario);
  if (chooses_uppers) settings.uppers = uppers_for_traffic(scenario);
  settings.site_weights = site_weights(scenario);
  settings.site_shards = protocol::Placement(settings).shards();
  read_events(document, scenario);
  if (use != Use::kToJudge && has_downlink(scenario))
    config::check_downlink_lead(settings, document.values());
  return scenario;
}

}  // namespace

void apply_inventory(Scenario& scenario) {
  size_by_inventory(scenario);
  const auto load = [&](Direction way) {
    const protocol::Settings& settings = scenario.settings;
    double prbs = 0;
    for (int carrier = 0; carrier < settings.carriers(); ++carrier)
      prbs += carrier_load(scenario, way, {}, carrier) * settings.carrier(carrier).prbs_per_tick();
    return std::min(prbs / settings.all_prbs(), 1.0);
  };
  scenario.traffic.uplink_load = load(Direction::kUplink);
  scenario.traffic.downlink_load = load(Direction::kDownlink);
}

std::string trace_reading(const Scenario& scenario) {
  const Trace& trace = *scenario.traffic.trace_rows;
  std::string reading = scenario.traffic.trace_read;
  if (slot_start(trace.last_slot()) < scenario.duration) return reading;
  std::uint64_t late = 0;
  for (int site = 0; site < scenario.settings.sites; ++site) {
    for (TraceCursor rows = trace.rows(site); const TraceRow* row = rows.peek(); rows.pop())
      late += slot_start(row->slot) < scenario.duration ? 0 : 1;
  }
  return fmt::format("{}{}Left out {} rows from duration_s on.", reading, reading.empty() ? "" : " ", late);
}

Scenario load_recorded_scenario(const fs::path& file) {
  return read(Value::parse(config::read_file(file, "scenario"), file.string(), true), file.parent_path(), {},
              Use::kToJudge);
}

Scenario load_scenario(const fs::path& file, const std::vector<std::string>& overrides) {
  return read(Value::parse(config::read_file(file, "scenario"), file.string(), true), file.parent_path(),
              overrides);
}

Scenario load_users_scenario(const fs::path& file, const std::vector<std::string>& overrides) {
  const Value root = Value::parse(config::read_file(file, "scenario"), file.string(), true);
  Scenario scenario = read(root, file.parent_path(), overrides, Use::kToFound);
  const auto say = [](const fs::path& about, const std::string& words) {
    if (!words.empty()) fmt::print(stderr, "ranpool: {}: {}\n", about.string(), words);
  };
  if (Document(root).values().empty()) {
    say(file,
        fmt::format("the file sets no key, so this is the default network, Kestrel Mobile's{}: {} sites "
                    "on {} servers",
                    overrides.empty() ? "" : ", but for --set", scenario.settings.sites,
                    scenario.settings.servers));
  }
  if (!is_standard(scenario.settings.tdd_pattern)) {
    say(file,
        fmt::format("carrier.tdd has a period of {} slots, which no NR cell can have: a period must divide "
                    "{} slots (20 ms, TS 38.213 11.1). It is played as written",
                    scenario.settings.tdd_pattern.size(), kTddCycle));
  }
  if (const char* key = idle_tuning(scenario.settings.phy))
    say(file, fmt::format("{} is left out, since decoder.kind is not tunable", key));
  if (scenario.traffic.trace_rows) say(scenario.traffic.trace, trace_reading(scenario));
  return scenario;
}

void check_decoder_at_true_time(const Scenario& scenario) {
  if (const std::string cause = why_too_slow(scenario.settings, 1); !cause.empty())
    throw InputError("decoder.us_per_block: " + cause + ", and a simulation stretches no time");
}

void refuse_idle_events(const Scenario& scenario) {
  for (const Event& event : scenario.events) {
    if (event.action != Event::Action::kPartition) continue;
    const auto is_site = [](NodeId node) { return node.kind() == NodeKind::kSite; };
    const char* cause = nullptr;
    if (std::ranges::count(event.named_nodes(), NodeId::the_switch()) > 0) {
      cause = "names the switch, which only passes packets on: name the sites, or pause the switch";
    } else if (!event.from.empty() && std::ranges::all_of(event.named_nodes(), is_site)) {
      cause = "is between sites, which send each other nothing";
    }
    if (cause != nullptr)
      throw InputError(fmt::format("the partition at {:g} s {}",
                                   static_cast<double>(event.start) / form::kSeconds, cause));
  }
}

void check_duration(const Scenario& scenario) {
  constexpr Nanos kDay = millis(86'400'000);
  if (scenario.duration > kDay) {
    throw InputError(
        "duration_s is at most 86400 here, since the run is checked when it ends. Longer ones, and forever, "
        "are for `ranpool configure`");
  }
}

Scenario load_playable_scenario(const fs::path& file, const std::vector<std::string>& overrides) {
  Scenario scenario = load_users_scenario(file, overrides);
  check_duration(scenario);
  refuse_idle_events(scenario);
  for (const Event& event : scenario.events) {
    // The run waits for a fault's end, so that the pool can drain.
    constexpr Nanos kLongestWait = millis(10'000);
    if (event.end == kNever || event.end <= scenario.duration + kLongestWait) continue;
    throw InputError(fmt::format(
        "the event at {:g} s lasts until {:g} s, and the traffic ends at {:g} s. A run waits at most {:g} s "
        "for an event: lower its for_s, or leave it out to end with the traffic",
        static_cast<double>(event.start) / form::kSeconds, static_cast<double>(event.end) / form::kSeconds,
        static_cast<double>(scenario.duration) / form::kSeconds, kLongestWait / form::kSeconds));
  }
  return scenario;
}

Scenario parse_scenario(const std::string& yaml, const std::vector<std::string>& overrides) {
  return read(Value::parse(yaml, "scenario", true), {}, overrides);
}

std::string to_yaml(const Scenario& scenario) {
  form::Entries entries;
  scenario_keys(scenario, form::writer(entries));
  std::string yaml = form::to_yaml(entries);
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
    const fs::path copy = file.parent_path() / saved.traffic.file;
    if (std::error_code absent; !fs::equivalent(scenario.traffic.file, copy, absent))
      fs::copy_file(scenario.traffic.file, copy, fs::copy_options::overwrite_existing);
  }
  std::ofstream out(file);
  if (!(out << to_yaml(saved) << std::flush)) throw std::runtime_error("cannot write " + file.string());
}

}  // namespace ranpool::rig
