#pragma once

#include <gtest/gtest.h>

#include "protocol/exam_messages.h"
#include "support/stage.h"

namespace ranpool::ru {

inline constexpr NodeId kSite = NodeId::site(0);
inline constexpr NodeId kUpper = NodeId::upper(0);
inline constexpr NodeId kOwner = NodeId::server(0);
inline constexpr NodeId kStandby = NodeId::server(1);
inline constexpr NodeId kSpare = NodeId::server(2);
/// Of the site's first start.
inline constexpr RunId kRun = 1;

/// A real radio unit. The test plays the pool.
class PlayedPool : public testing::Test {
 protected:
  explicit PlayedPool(const protocol::Settings& settings = fake::small_pool()) : stage(settings) {
    stage.passes = [this](const fake::Packet& packet, NodeId to) {
      if (!answers.contains(to)) return false;
      for (const auto& plan : packet.entries<protocol::PlanHeader>()) answer(to, plan.slot);
      for (const auto& probe : packet.entries<protocol::Probe>()) answer(to, probe.slot);
      for (const auto& probe : packet.entries<protocol::PartnerProbe>()) answer(to, probe.slot);
      return false;
    };
    stage.start(kSite);
  }

  fake::Stage stage;
  fake::Cell& cell = stage.cell();
  /// How each server answers plans and probes. One that is not here is silent.
  std::map<NodeId, protocol::Presence> answers = {
      {kOwner, {0, true, true}}, {kStandby, {0, true, true}}, {kSpare, {0, true, false}}};

 private:
  void answer(NodeId server, Slot slot) {
    protocol::Presence presence = answers[server];
    presence.heard = slot;
    const auto write = [&](protocol::Outbox& outbox) { outbox.add(presence); };
    const Nanos fibre = stage.settings.fibre_delay;
    stage.deliver(fake::compose(stage.settings, {server}, kSite, stage.now() + fibre, write).at(0), kSite,
                  2 * fibre);
  }
};

}  // namespace ranpool::ru
