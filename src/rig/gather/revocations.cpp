#include "rig/gather/revocations.h"

#include <algorithm>

namespace ranpool::rig {
namespace {

using daemon::KeysTaken;

/// Each node's, in the order of time.
std::map<NodeId, std::vector<KeysTaken>> keys_by_node(const std::vector<ProcessFacts>& processes) {
  std::map<NodeId, std::vector<KeysTaken>> all;
  for (const ProcessFacts& process : processes) {
    for (const KeysTaken& taken : process.keys) all[taken.node].push_back(taken);
  }
  for (auto& [node, files] : all) std::ranges::stable_sort(files, {}, &KeysTaken::t);
  return all;
}

}  // namespace

std::vector<Event> cuts_by_revocation(const Scenario& scenario, const std::vector<ProcessFacts>& processes) {
  const auto keys = keys_by_node(processes);
  Nanos end_of_run = 0;
  for (const ProcessFacts& process : processes) end_of_run = std::max(end_of_run, process.written);
  std::vector<Event> cuts;
  for (const auto& [server, masters] : keys) {
    if (server.kind() != NodeKind::kServer) continue;
    KeysTaken before;
    for (const KeysTaken& master : masters) {
      for (const auto& [site, times] : master.revoked) {
        const auto own = keys.find(NodeId::site(site));
        if (times <= before.revoked[site] || own == keys.end()) continue;
        // The revocation is later than the file before, so no key as old as that one is good.
        const auto renewed = std::ranges::find_if(
            own->second, [&](const KeysTaken& file) { return file.version > before.version; });
        Event cut;
        cut.action = Event::Action::kPartition;
        cut.start = std::max<Nanos>(master.t, 0);
        cut.end = renewed == own->second.end() ? end_of_run : renewed->t;
        cut.nodes = {own->first};
        cut.from = {server};
        if (cut.start + kSlotTime <= std::min(cut.end, scenario.duration)) cuts.push_back(cut);
      }
      before = master;
    }
  }
  return cuts;
}

}  // namespace ranpool::rig
