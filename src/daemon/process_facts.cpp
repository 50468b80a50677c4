#include "daemon/process_facts.h"

#include <fmt/core.h>

#include <fstream>

#include "base/error.h"
#include "base/shortage.h"
#include "daemon/folder.h"
#include "live/durable_file.h"

namespace ranpool {

void to_json(nlohmann::json& json, const NodeId& id) { json = id.name(); }
void from_json(const nlohmann::json& json, NodeId& id) {
  const std::optional<NodeId> parsed = NodeId::parse(json.get<std::string>());
  if (!parsed) throw InputError("no node is called " + json.dump());
  id = *parsed;
}

}  // namespace ranpool

namespace ranpool::live {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Senders::Heard, sender, life, last_sent, least_delay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Senders::Correction, last, most)
}  // namespace ranpool::live

namespace ranpool::daemon {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeysTaken, node, t, version, revoked)
// With defaults, for the files of earlier versions.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessFacts, epoch, time_scale, nodes, life, without_state,
                                                started, stop_asked, written, running, last_acts, cpu_s,
                                                counters, heard, correction, blocks_created, blocks_acked,
                                                blocks_delivered, fronthaul, keys)

void KeyLog::note(const std::vector<ops::KeyReport>& reports, Nanos now) {
  const std::scoped_lock lock(mutex_);
  for (const ops::KeyReport& report : reports) {
    const auto [found, is_first] = last_.try_emplace(report.node);
    KeysTaken& last = found->second;
    KeysTaken taken{report.node, now, report.file.version, last.revoked};
    // Another thread's later report may have come first.
    for (const auto& [site, times] : report.revoked)
      taken.revoked[site] = std::max(taken.revoked[site], times);
    if (is_first || taken.version != last.version || taken.revoked != last.revoked)
      taken_.push_back(last = taken);
  }
}

std::vector<KeysTaken> KeyLog::all() const {
  const std::scoped_lock lock(mutex_);
  return taken_;
}

void forget_old_facts(const fs::path& folder, NodeId node) {
  constexpr std::size_t kLivesKept = 500;
  std::multimap<unsigned long, fs::path> by_life;
  std::error_code ignored;
  const std::string prefix = node.name() + '.';
  for (const fs::path& file : fs::directory_iterator(folder / kFactsFolder, ignored)) {
    if (const std::string name = file.filename(); name.starts_with(prefix))
      by_life.emplace(std::strtoul(&name[prefix.size()], nullptr, 10), file);
  }
  while (by_life.size() > kLivesKept) fs::remove(by_life.extract(by_life.begin()).mapped(), ignored);
}

void write_process_facts(const fs::path& folder, const ProcessFacts& facts) {
  fs::create_directories(folder / kFactsFolder);
  const fs::path file =
      folder / kFactsFolder / fmt::format("{}.{}.json", facts.nodes.front().name(), facts.life);
  live::replace_file(file, nlohmann::json(facts).dump() + "\n");
}

ProcessFacts read_facts_file(const fs::path& file) {
  std::ifstream in(file);
  if (!in) throw_if_shortage(file.native());
  try {
    auto facts = nlohmann::json::parse(in).get<ProcessFacts>();
    if (facts.nodes.empty()) throw InputError(file.string() + ": names no node");
    return facts;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace ranpool::daemon
