#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>

#include "base/time.h"
#include "node/node.h"

namespace ranpool::node {

/// What a server or an upper node that waits for a site says of that, in its log and in /readyz.
inline std::string wait_for_site(NodeId node, int site, bool is_draining) {
  const std::string name = NodeId::site(site).name();
  if (node.kind() == NodeKind::kUpper)
    return fmt::format("it waits for {} to answer another upper node", name);
  if (is_draining) return fmt::format("it waits for {} to move away and confirm a roll without it", name);
  return fmt::format("it waits for {} to confirm a roll that has it", name);
}

/// A server is ready, and a drain is done, only when each site that runs has confirmed the change. No time
/// stands in for that word, so the node names the site that it waits for.
class AwaitedSite {
 public:
  /// `host` outlives it.
  AwaitedSite(NodeId self, Host& host) : self_(self), host_(host) {}

  /// Once a slot, with the first such site.
  void tick(std::optional<int> site, bool is_draining) {
    host_.counters().set(Counter::awaited_site, site.value_or(-1) + 1);
    const bool is_same_wait = std::exchange(was_draining_, is_draining) == is_draining;
    waited_ = site && is_same_wait ? waited_ + 1 : 0;
    if (site && waited_ % kBetweenLines == kUntilLogged)
      host_.log(true, fmt::format("{}: {}", self_.name(), wait_for_site(self_, *site, is_draining)));
  }

 private:
  static constexpr Slot kUntilLogged = slot_at(millis(500));
  static constexpr Slot kBetweenLines = slot_at(millis(30'000));

  NodeId self_;
  Host& host_;
  Slot waited_ = 0;
  bool was_draining_ = false;
};

}  // namespace ranpool::node
