#pragma once

#include <array>
#include <utility>
#include <vector>

#include "history/events.h"
#include "live/lateness.h"

namespace ranpool::rig {

/// Whose packets are in the batch that a thread of the switch is working on. Its delay excuses only those.
class HeldUp {
 public:
  explicit HeldUp(int sites) { sites_.fill(std::vector<std::uint64_t>(sites / kEach + 1)); }

  void add(NodeId from, NodeId to) {
    const bool is_uplink = from.kind() == NodeKind::kSite;
    const NodeId site = is_uplink ? from : to;
    std::vector<std::uint64_t>& words = sites_[is_uplink ? 1 : 0];
    if (site.kind() != NodeKind::kSite) {
      has_the_offices_ = true;
    } else if (site.index() / kEach < std::ssize(words)) {
      words[site.index() / kEach] |= std::uint64_t{1} << site.index() % kEach;
    }
  }

  /// Ends the batch, and calls `record` with each history::Late that it has earned.
  void finish(Nanos due, Nanos done, auto&& record) {
    const bool is_late = done - due > live::Lateness::kAllowed;
    if (std::exchange(has_the_offices_, false) && is_late) record(history::Late{due, done});
    for (const bool is_uplink : {false, true}) {
      std::uint16_t first = 0;
      for (std::uint64_t& word : sites_[is_uplink ? 1 : 0]) {
        if (word != 0 && is_late) record(history::Late{due, done, word, first, is_uplink});
        word = 0;
        first += kEach;
      }
    }
  }

 private:
  static constexpr int kEach = history::Late::kSitesEach;

  std::array<std::vector<std::uint64_t>, 2> sites_;  ///< towards them, and from them
  bool has_the_offices_ = false;
};

}  // namespace ranpool::rig
