#include "rig/sizing/logbook.h"

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "base/shortage.h"
#include "history/digest.h"
#include "rig/scenario/trace.h"

namespace ranpool::rig::sizing {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Trial, sound, note, busy_cores, gbps, refused, blank, refused_for,
                                   worst_site, at_any_size)

Logbook::Logbook(const std::filesystem::path& file, std::uint64_t subject) {
  const std::string heading = nlohmann::json{{"subject", subject}}.dump();
  std::ifstream in(file);
  if (!in) throw_if_shortage(file.native());
  std::string line;
  const bool is_ours = std::getline(in, line) && line == heading;
  while (is_ours && std::getline(in, line)) {
    try {
      found_.insert(nlohmann::json::parse(line).get<std::pair<std::string, Trial>>());
    } catch (const nlohmann::json::exception&) {
      // A stop cut the line short, so its run is played again.
      continue;
    }
  }
  out_.open(file, is_ours ? std::ios::app : std::ios::trunc);
  if (!is_ours) out_ << heading << std::flush;
}

Trial Logbook::recall_or(const std::string& name, const std::function<Trial()>& play) {
  if (const auto known = found_.find(name); known != found_.end()) return known->second;
  Trial trial = play();
  const std::string line =
      nlohmann::json(std::pair(name, trial)).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  const std::scoped_lock lock(mutex_);
  if (out_.is_open()) out_ << '\n' << line << std::flush;
  return trial;
}

std::uint64_t subject_of(const Scenario& scenario) {
  const std::string yaml = to_yaml(scenario);
  std::uint64_t subject = history::digest({reinterpret_cast<const std::uint8_t*>(yaml.data()), yaml.size()});
  for (int site = 0; scenario.traffic.trace_rows && site < scenario.settings.sites; ++site) {
    for (TraceCursor rows = scenario.traffic.trace_rows->rows(site); const TraceRow* row = rows.peek();
         rows.pop())
      subject = mix(subject, history::digest({reinterpret_cast<const std::uint8_t*>(row), sizeof *row}));
  }
  std::error_code unknown;
  return mix(subject, std::filesystem::last_write_time("/proc/self/exe", unknown).time_since_epoch().count());
}

}  // namespace ranpool::rig::sizing
