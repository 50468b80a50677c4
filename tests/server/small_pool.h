#pragma once

#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool::server {

inline constexpr NodeId kSite = NodeId::site(0);
inline constexpr NodeId kUpper = NodeId::upper(0);
inline constexpr NodeId kOwner = NodeId::server(0);
inline constexpr NodeId kStandby = NodeId::server(1);
inline constexpr NodeId kSpare = NodeId::server(2);
inline constexpr Slot kSlot = 4;
inline constexpr UserId kUser = 1;

/// A server covers for its partner out of its own sites' share of the link, so each has a site.
inline protocol::Settings a_site_each() {
  protocol::Settings settings = fake::small_pool();
  settings.sites = settings.servers;
  return settings;
}

/// Real servers and radio units. Nothing is confirmed until a test starts the upper node.
class SmallPool : public testing::Test {
 protected:
  explicit SmallPool(const protocol::Settings& settings = a_site_each()) : stage(settings) {
    stage.start_servers();
    for (int site = 0; site < settings.sites; ++site) stage.start(NodeId::site(site));
  }

  /// Plays until the slot's deadline, and returns how the user's attempt ended.
  history::End end_of(Slot slot, UserId user = kUser) {
    stage.run_until(stage.settings.deadline_of(slot));
    for (const auto& [block, outcome] : cell.ended) {
      if (block.pusch.slot == slot && block.pusch.user == user) return outcome.end;
    }
    throw std::logic_error("no such attempt has ended");
  }
  /// Servers whose present life has held a block.
  int holders() {
    return static_cast<int>(std::ranges::count_if(std::array{kOwner, kStandby, kSpare},
                                                  [&](NodeId id) { return !stage.host(id).holds.empty(); }));
  }
  std::ptrdiff_t acks_sent() {
    return std::ranges::count_if(stage.sent<protocol::Verdict>(), &protocol::Verdict::ack);
  }
  template <typename... Entry>
  void lose() {
    stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
      return !(packet.has(Entry::kType) || ...);
    };
  }

  fake::Stage stage;
  fake::Cell& cell = stage.cell();
};

}  // namespace ranpool::server
