// S567: no node can keep a faulty site off a shared link, so the network must limit each site's port.
#include <gtest/gtest.h>

#include <map>

#include "protocol/block_limit.h"
#include "server/small_pool.h"

namespace ranpool::server {
namespace {

/// One server owns the pool's only two sites, which want more than their link carries. It counts the honest
/// one's attempts in the last 100 slots.
///
/// If site-1 is faulty, it fills its port all the time, and its packets seem not to have waited. The network
/// then limits each port to half of the link, since nothing else can (S567).
std::map<history::End, int> ends_at_the_honest_site(bool other_is_faulty) {
  const Nanos nanos_per_byte = other_is_faulty ? 28 : 14;
  protocol::Settings settings = fake::small_pool();
  settings.sites = 2;
  settings.users_per_carrier = 16;
  if (other_is_faulty) settings.site_gbps = 8.0 / static_cast<double>(nanos_per_byte);
  fake::Stage stage(settings);
  stage.logging = false;
  stage.start_all();
  stage.run_until(millis(20));
  stage.kill(NodeId::server(0));
  stage.run_until(millis(40));
  Nanos link_free = 0;
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    const NodeId from = packet.envelope.from;
    if (from.kind() != NodeKind::kSite) return true;
    for (const auto& plan : packet.entries<protocol::PlanHeader>())
      EXPECT_EQ(plan.pair.owner, NodeId::server(1));
    if (other_is_faulty && from != kSite) return true;
    if (to == packet.envelope.to)
      link_free = std::max(link_free, stage.now()) + nanos_per_byte * std::ssize(packet.bytes);
    stage.deliver(packet, to, link_free - stage.now() + settings.fibre_delay);
    return false;
  };
  // Each wants 100 PRBs in each slot. A MAC may make no block that is too wide for its port.
  const int blocks = other_is_faulty ? 4 : 1;
  EXPECT_LE(100 / blocks, protocol::most_block_prbs(settings));
  for (const int site : {0, 1}) {
    fake::Cell& cell = stage.cell(site);
    cell.before_plan = [&cell, site, blocks](Slot slot) {
      for (int block = 0; block < blocks; ++block) {
        const UserId user = 32 * site + 8 * block + slot % 8;
        cell.add(slot, user, cell.mark(user), 100 / blocks);
      }
    };
  }
  stage.run_until(millis(140));
  std::map<history::End, int> ends;
  for (const auto& one : stage.cell().ended) {
    if (one.block.pusch.slot >= slot_at(millis(90)))
      ++ends[one.outcome.is_unanswered ? history::End::kMissed : one.outcome.end];
  }
  return ends;
}

TEST(LinkQueue, IsNotMadeByOneOfAPoolsTwoSitesWhosePortsAreLimited) {
  for (const bool other_is_faulty : {false, true}) {
    auto ends = ends_at_the_honest_site(other_is_faulty);
    EXPECT_LT(ends[history::End::kMissed], 10) << other_is_faulty;
    EXPECT_GT(ends[history::End::kAcked], 25) << other_is_faulty;
  }
}

}  // namespace
}  // namespace ranpool::server
