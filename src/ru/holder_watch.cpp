#include "ru/holder_watch.h"

namespace ranpool::ru {
namespace {

// A server outside the pair is silent too. Its blocks are safe long before this, unless something is wrong.
constexpr Slot kSilence = slot_at(millis(40));
constexpr Slot kSlotsPerRound = 8;
constexpr int kBlocksPerRound = 64;

}  // namespace

HolderWatch::Server& HolderWatch::server(NodeId id) {
  if (id.index() >= std::ssize(servers_)) servers_.resize(context_.settings.servers);
  return servers_[id.index()];
}

void HolderWatch::on_heard(const node::Envelope& server) {
  Server& its = this->server(server.from);
  its.heard = now_;
  if (const Boot last = std::exchange(its.boot, server.boot); last == server.boot || last == 0) return;
  its.restarted = now_;
  has_doubts_ = true;
}

void HolderWatch::on_held(const protocol::CopyId& id, protocol::Pair holders) {
  KeptSamples::Block* block = kept_.find_copy(id);
  if (block == nullptr) return;
  block->holders = holders;
  block->held_at = now_;
  // A spare holder may never speak to the site, so its first word may be from a later boot.
  if (!context_.is_server(holders.standby)) return;
  Server& other = server(holders.standby);
  other.boot = boot_from(other.boot);
  other.heard = now_;
}

bool HolderWatch::is_heard(NodeId id) { return context_.is_server(id) && now_ < server(id).heard + kSilence; }

bool HolderWatch::still_holds(NodeId id, Slot since) { return is_heard(id) && server(id).restarted < since; }

bool HolderWatch::needs_holders(const KeptSamples::Block& block) {
  const auto& [user, seq] = block.id;
  return !still_holds(block.holders.owner, block.held_at) &&
         !still_holds(block.holders.standby, block.held_at) &&
         (seq < mac_.mark(user) || mac_.is_acked(user, seq));
}

void HolderWatch::tick(protocol::Pair pair) {
  if ((++now_ + context_.self.index()) % kSlotsPerRound != 0 || now_ < kSilence) return;
  has_doubts_ |= std::ranges::any_of(servers_, [&](const Server& its) {
    return now_ >= its.heard + kSilence && now_ < its.heard + kSilence + kSlotsPerRound;
  });
  // What the upper node wants goes first.
  if (!has_doubts_ || recaller_.is_busy()) return;
  // Also of a silent owner, since only a site that asks moves to a server that cannot acknowledge.
  if (std::ranges::none_of(servers_, [&](const Server& its) { return now_ < its.heard + kSilence; })) return;
  int asked = 0;
  has_doubts_ = false;
  kept_.visit_by_age([&](KeptSamples::Block& block) {
    if (!needs_holders(block)) return true;
    has_doubts_ = true;
    asked += context_.now >= block.rests_until ? 1 : 0;
    recaller_.secure(block, pair);
    return asked < kBlocksPerRound;
  });
}

}  // namespace ranpool::ru
