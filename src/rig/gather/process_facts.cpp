#include "rig/gather/process_facts.h"

#include <fmt/core.h>

#include <fstream>

#include "base/error.h"
#include "history/file.h"
#include "rig/check/facts_json.h"

namespace ranpool::live {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Senders::Heard, sender, life, last_sent, least_delay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Senders::Correction, last, most)
}  // namespace ranpool::live

namespace ranpool::rig {

namespace fs = std::filesystem;

// With defaults, for the files of earlier versions.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessFacts, epoch, time_scale, nodes, life, without_state,
                                                started, written, cpu_s, counters, heard, correction,
                                                blocks_created, blocks_acked, blocks_delivered, fronthaul)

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
  const fs::path draft = fs::path(file).replace_extension("draft");
  write_text(draft, nlohmann::json(facts).dump() + "\n");
  history::File(draft, history::File::Mode::kWrite).sync();
  fs::rename(draft, file);
}

std::vector<ProcessFacts> read_process_facts(const fs::path& folder) {
  std::vector<ProcessFacts> all;
  if (!fs::is_directory(folder / kFactsFolder)) return all;
  for (const fs::path& file : fs::directory_iterator(folder / kFactsFolder)) {
    if (file.extension() != ".json") continue;
    try {
      all.push_back(nlohmann::json::parse(std::ifstream(file)).get<ProcessFacts>());
    } catch (const nlohmann::json::exception& error) {
      throw InputError(fmt::format("{}: {}", file.string(), error.what()));
    }
    if (all.back().nodes.empty()) throw InputError(file.string() + ": names no node");
  }
  return all;
}

}  // namespace ranpool::rig
