#pragma once

#include <chrono>
#include <map>
#include <string>

#include "node/turns.h"
#include "protocol/settings.h"

namespace ranpool::membership {

/// Which ledger and which folder has each place. It lies beside the map, since it changes with every start of
/// a site, and every node reads every change of the map.
struct TurnBook {
  /// Only that server writes it, and `end_proofs`.
  struct Server {
    node::Start start;
    Life repaid_in = 0;  ///< rises with each entry, so that a server that crashes in a loop writes seldom
    bool operator==(const Server&) const = default;
  };

  TurnBook() = default;
  /// Throws InputError, also for that of another pool.
  TurnBook(const protocol::Settings& settings, const std::string& json);
  /// What the simulator and `ranpool run` begin with, so that they need no `ranpool pool init`.
  static TurnBook of_a_trial(int sites);
  std::string json(const protocol::Settings& settings) const;
  node::Turn turn_of(int site) const { return turns.contains(site) ? turns.at(site) : node::Turn{}; }
  node::FolderId folder_of(NodeId node) const { return folders.contains(node) ? folders.at(node) : 0; }
  /// The upper node that has the site, or had it last.
  int upper_of(int site, const protocol::Settings& settings) const {
    const auto turn = turns.find(site);
    return turn != turns.end() && turn->second.holder.term != 0 ? turn->second.holder.upper
                                                                : settings.upper_of_site(site);
  }
  /// Whether `ranpool pool adopt` for that node is about the site: it has the site, or has been refused it.
  bool concerns(int site, int upper, const protocol::Settings& settings) const {
    return upper_of(site, settings) == upper ||
           (turns.contains(site) && turns.at(site).refused.contains(upper));
  }
  node::Starts starts() const;
  /// `ranpool pool advance`. The store may have forgotten a start, so none that runs now is a witness any
  /// more: each must take a new life. Nor does a turn show any more that its ledger is the latest. `pool_age`
  /// is in wall time.
  void end_proofs(int count, int sites, std::chrono::seconds pool_age);
  bool operator==(const TurnBook&) const = default;

  node::Turns::BySite turns;
  std::map<NodeId, node::FolderId> folders;
  std::map<int, Server> servers;
};

}  // namespace ranpool::membership
