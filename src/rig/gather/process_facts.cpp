#include "rig/gather/process_facts.h"

namespace ranpool::rig {

namespace fs = std::filesystem;

std::vector<ProcessFacts> read_process_facts(const fs::path& folder) {
  std::vector<ProcessFacts> all;
  if (!fs::is_directory(folder / kFactsFolder)) return all;
  for (const fs::path& file : fs::directory_iterator(folder / kFactsFolder)) {
    if (file.extension() == ".json") all.push_back(daemon::read_facts_file(file));
  }
  return all;
}

}  // namespace ranpool::rig
