#include "server/storage/handover.h"

#include "protocol/boot_tag.h"

namespace ranpool::server {
namespace {

constexpr int kHoldersWanted = 2;
// The receivers are carrying traffic: 2 Gbit/s, and few enough blocks not to delay their turns.
constexpr std::size_t kBytesPerSlot = 125'000;
constexpr std::size_t kBlocksPerSlot = 64;
constexpr Nanos kRepeat = 2 * kSlotTime;

}  // namespace

void Handover::start_afresh() {
  // An answer may outlast the life that asked.
  round_ = std::max(round_, std::uint64_t{context_.boot} << 32) + 1;
  progress_.clear();
  pending_.clear();
}

int Handover::missing(BlockProgress& progress) const {
  const auto lost =
      std::remove_if(progress.holders.begin(), progress.holders.end(), [&](const Holder& holder) {
        return peers_.epoch(holder.server) != holder.epoch || !peers_.is_reachable(holder.server);
      });
  progress.holders.erase(lost, progress.holders.end());
  return std::max(0, kHoldersWanted - static_cast<int>(progress.holders.size()));
}

bool Handover::is_apart_from_holders(const BlockProgress& progress, NodeId server) const {
  return std::ranges::all_of(
      progress.holders, [&](const Holder& holder) { return context_.settings.apart(holder.server, server); });
}

// In the site's own order, which is where the new holders' repair will look for each other.
std::vector<NodeId> Handover::servers_for(const HeldBlock& block) const {
  std::vector<NodeId> servers;
  std::ranges::copy_if(peers_.contacts(), std::back_inserter(servers), [&](NodeId server) {
    return peers_.is_reachable(server) && peers_.is_in_service(server);
  });
  std::ranges::sort(servers, {}, [&](NodeId server) {
    return std::pair(server != block.partner, sites_.placement().spare_rank(block.attempt.site, server));
  });
  return servers;
}

std::size_t Handover::ask(const HeldBlock& block, BlockProgress& progress, int servers) {
  const bool first_try = std::exchange(progress.asked, context_.now) == kLongAgo;
  std::size_t sent = 0;
  NodeId asked;
  for (const NodeId server : servers_for(block)) {
    if (!is_apart_from_holders(progress, server) || (asked && !context_.settings.apart(asked, server)))
      continue;
    asked = server;
    // Its partner has most likely got the bytes.
    if (!first_try || server != block.partner) {
      Pairing::write_copy(block, peers_.to(server));
      sent += block.bytes.size();
    }
    peers_.to(server).add(protocol::Question{block.id, round_});
    if (--servers == 0) break;
  }
  return sent;
}

bool Handover::advance() {
  const std::size_t shards = context_.settings.shards;
  unpaid_bytes_ -= std::min(unpaid_bytes_, kBytesPerSlot / shards);
  for (std::size_t left = std::min(pending_.size(), kBlocksPerSlot / shards);
       left > 0 && unpaid_bytes_ < kBytesPerSlot / shards; --left) {
    const protocol::CopyId id = pending_.front();
    pending_.pop_front();
    const HeldBlock* block = store_.find(id);
    BlockProgress& progress = progress_of(id);
    const int servers = missing(progress);
    if (block == nullptr || servers == 0) continue;
    if (context_.now >= progress.asked + kRepeat) unpaid_bytes_ += ask(*block, progress, servers);
    pending_.push_back(id);
  }
  if (!pending_.empty()) return false;
  // All in one turn, which also finds new blocks, and holders that have been lost since they answered.
  heirs_.clear();
  store_.blocks().for_each([&](const HeldBlock& block) {
    BlockProgress& progress = progress_of(block.id);
    if (missing(progress) > 0) pending_.push_back(block.id);
    for (const Holder& holder : progress.holders)
      heirs_.insert({static_cast<std::uint16_t>(holder.server.index()), holder.boot});
  });
  return pending_.empty() || context_.planted(protocol::PlantedBug::kLeaveAtOnce);
}

void Handover::on_answer(NodeId from, const protocol::Answer& answer) {
  const auto found = progress_.find({answer.block.run, answer.block.user, answer.block.seq});
  if (answer.round != round_ || found == progress_.end()) return;
  auto& holders = found->second.holders;
  if (holders.size() < holders.capacity() && is_apart_from_holders(found->second, from)) {
    const protocol::Incarnations& known = context_.incarnations;
    holders.push_back(
        {from, peers_.epoch(from), protocol::boot_tag(known.boot_of(from), known.life_of(from))});
  }
}

}  // namespace ranpool::server
