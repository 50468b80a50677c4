#pragma once

#include <vector>

#include "history/events.h"

namespace ranpool::rig {

/// In order. Spans that only touch stay apart, since the node did something between them.
std::vector<history::Late> without_overlap(std::vector<history::Late> spans);

/// When the switch held up each site's packets.
class SwitchDelays {
 public:
  struct OfSite {
    std::vector<history::Late> either_way;
    std::vector<history::Late> towards_it;
  };

  explicit SwitchDelays(int sites) : sites_(sites) {}

  void add(const history::Late& late);
  void finish();
  const OfSite& of(int site) const { return sites_[site]; }

 private:
  std::vector<OfSite> sites_;
};

}  // namespace ranpool::rig
