#pragma once

#include <algorithm>

#include "rig/search/timeline.h"

namespace ranpool::rig::search {

/// What the draws that tell stories have in common.
class StoryDraw {
 public:
  StoryDraw(Scenario& scenario, Dice& dice)
      : scenario_(scenario), settings_(scenario.settings), events_(scenario.events), dice_(dice) {}

 protected:
  Nanos between(Nanos from, Nanos to) {
    return micros(dice_.between(from / 1000, std::max(from, to) / 1000));
  }
  Nanos moment() { return dice_.span(micros(10), millis(4)); }
  Nanos downtime() { return dice_.span(millis(1), millis(40)); }
  NodeId server() { return NodeId::server(dice_.below(settings_.servers)); }

  Scenario& scenario_;
  const protocol::Settings& settings_;
  std::vector<Event>& events_;
  Dice& dice_;
  Nanos at_ = 0;
  NodeId site_;  ///< of the present story
  NodeId upper_ = NodeId::upper(0);
};

}  // namespace ranpool::rig::search
