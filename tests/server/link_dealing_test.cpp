#include <gtest/gtest.h>

#include <set>

#include "support/stage.h"

namespace ranpool::server {
namespace {

constexpr Slot kSlots = 12;

/// Real servers, each owning one site that the test plays. A site's guarantee is about two blocks, and the
/// sites that surge want eight.
class LinkDealing : public testing::TestWithParam<int> {
 protected:
  static protocol::Settings pool_of(int servers) {
    protocol::Settings settings = fake::small_pool();
    settings.sites = servers;
    settings.servers = servers;
    settings.cores_per_server = 64;
    settings.link_gbps = 0.3 * servers;
    return settings;
  }

  LinkDealing() {
    stage.logging = false;
    stage.passes = [this](const fake::Packet& packet, NodeId to) {
      if (to.kind() == NodeKind::kSite) note_grants(packet);
      const bool dealing = packet.has(protocol::LinkReport::kType) || packet.has(protocol::LinkDeal::kType);
      return to.kind() == NodeKind::kServer && (!dealing || !disturb || disturb(packet, to));
    };
    stage.start_servers();
  }

  /// Returns the share of the link that was granted in each slot.
  std::vector<double> play(const std::function<void(Slot)>& before_plans = {}) {
    const protocol::Settings& settings = stage.settings;
    const protocol::Placement placement(settings);
    const protocol::Timing timing(settings);
    for (Slot slot = 0; slot < kSlots; ++slot) {
      stage.run_until(slot_start(slot) + timing.uplink.opens);
      if (before_plans) before_plans(slot);
      for (int site = 0; site < settings.sites; ++site) {
        // The surge is on neighbouring sites, so that spare bytes must cross the top of the tree.
        const std::uint16_t blocks = site < (settings.sites + 2) / 3 ? 8 : 0;
        const protocol::Pair pair = placement.pair(site);
        for (const NodeId server : {pair.owner, pair.standby, pair.owner}) {
          stage.play({NodeId::site(site)}, server, [&](protocol::Outbox& outbox) {
            outbox.add(protocol::PlanHeader{slot, pair, blocks});
            for (std::uint16_t index = 0; index < blocks; ++index) {
              const protocol::BlockId block{static_cast<UserId>(site * 8 + index), static_cast<Seq>(slot)};
              outbox.add(protocol::PlanEntry{block, {static_cast<std::uint16_t>(index % 4 * 30), 25, 10}});
            }
          });
        }
      }
    }
    stage.run_until(slot_end(kSlots));
    std::vector<double> shares;
    for (const std::int64_t bytes : granted_) shares.push_back(bytes / (settings.link_gbps / 8 * kSlotTime));
    return shares;
  }

  fake::Stage stage{pool_of(GetParam())};
  Random random{static_cast<std::uint64_t>(GetParam())};
  /// Stage::passes, for datagrams with a report or a deal.
  std::function<bool(const fake::Packet&, NodeId)> disturb;

 private:
  void note_grants(const fake::Packet& packet) {
    packet.for_each(fronthaul::kRealTimeControl, [&](Bytes payload, Slot slot) {
      const fronthaul::Section section = fronthaul::read_control(payload, slot).value();
      // A site sends a block once, however many servers grant it.
      if (seen_.emplace(slot, packet.envelope.to, section.id & ~protocol::kGrantedByStandby).second)
        granted_.at(slot) += protocol::link_bytes(stage.settings, section);
    });
  }

  std::set<std::tuple<Slot, NodeId, int>> seen_;
  std::array<std::int64_t, kSlots> granted_{};
};

TEST_P(LinkDealing, IdleSitesSharesFillTheLinkButNoMore) {
  const std::vector<double> shares = play();
  EXPECT_LE(std::ranges::max(shares), 1);
  // The first slot of a surge finds dealers that do not know whom to wait for.
  EXPECT_GT(std::ranges::min(std::span(shares).subspan(2)), 0.8) << testing::PrintToString(shares);
}

TEST_P(LinkDealing, NeverGrantsMoreThanTheLinkWhenMessagesAreLostLateOrDuplicated) {
  disturb = [&](const fake::Packet& packet, NodeId to) {
    while (random() % 2 == 0) stage.deliver(packet, to, micros(1 + random() % (2 << random() % 13)));
    return random() % 8 != 0;
  };
  const std::vector<double> shares = play();
  EXPECT_LE(std::ranges::max(shares), 1);
  EXPECT_GT(std::ranges::max(shares), 0.5);
}

TEST_P(LinkDealing, NeverGrantsMoreThanTheLinkWhenDealersCrashAndReturn) {
  disturb = [&](const fake::Packet& packet, NodeId to) {
    stage.deliver(packet, to, micros(random() % 1000));
    return true;
  };
  const std::vector<double> shares = play([&](Slot slot) {
    if (slot % 3 == 1) stage.kill(NodeId::server(slot / 3 % 2));
    if (slot % 3 == 2) stage.start(NodeId::server(slot / 3 % 2));
  });
  EXPECT_LE(std::ranges::max(shares), 1);
  EXPECT_GT(std::ranges::max(shares), 0.5);
}

TEST_P(LinkDealing, SpareBytesFlowAgainSoonAfterTheTopDealersCrash) {
  const std::vector<double> shares = play([&](Slot slot) {
    if (slot == 3) stage.kill(NodeId::server(0));
  });
  EXPECT_LE(std::ranges::max(shares), 1);
  // With three servers the only surge is the dead one's site, which its standby covers out of leftovers.
  EXPECT_GT(std::ranges::min(std::span(shares).subspan(5)), GetParam() == 3 ? 0.2 : 0.8)
      << testing::PrintToString(shares);
}

TEST_P(LinkDealing, WithNoDealsEachSiteStillHasItsGuarantee) {
  disturb = [](const fake::Packet& /*packet*/, NodeId /*to*/) { return false; };
  const std::vector<double> shares = play();
  EXPECT_LE(std::ranges::max(shares), 1);
  EXPECT_GT(std::ranges::min(shares), 0.2) << testing::PrintToString(shares);
}

INSTANTIATE_TEST_SUITE_P(Servers, LinkDealing, testing::Values(3, 40, 400),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace ranpool::server
