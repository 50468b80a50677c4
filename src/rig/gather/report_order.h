#pragma once

#include <map>
#include <vector>

#include "history/format.h"
#include "protocol/settings.h"

namespace ranpool::rig {

/// Dates nothing at an upper node before what its site had recorded when it sent a report that the upper node
/// had by then received. That is Lamport's rule, so it mends only an order that a message proves. Give it all
/// sites' events before any upper node's, each node's in order and on the run's clock.
class ReportOrder {
 public:
  explicit ReportOrder(const protocol::Settings& settings) : settings_(&settings), sites_(settings.sites) {}

  template <typename Event>
  void amend(NodeId node, Event& event) {
    if constexpr (std::is_same_v<Event, history::Report>) {
      on_report(node, event);
    } else if constexpr (requires { event.t; }) {
      if (node.kind() == NodeKind::kSite) note(node.index(), event.t);
      if constexpr (requires { event.user; }) {
        if (node.kind() == NodeKind::kUpper) event.t = std::max(event.t, floor_of(node, event.user));
      }
    }
  }

 private:
  struct Sent {
    Slot slot = 0;
    Nanos latest = 0;
  };
  struct Site {
    Nanos latest = kLongAgo;  ///< of its events so far
    /// By boot, in the order of slots. A report with no news is left out.
    std::map<std::uint16_t, std::vector<Sent>> sent;
    std::map<NodeId, Nanos> heard;  ///< by each upper node that has had it
  };

  void note(int site, Nanos time);
  void on_report(NodeId node, const history::Report& report);
  Nanos floor_of(NodeId upper, UserId user) const;

  const protocol::Settings* settings_;
  std::vector<Site> sites_;
};

}  // namespace ranpool::rig
