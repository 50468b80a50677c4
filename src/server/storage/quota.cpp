#include "server/storage/quota.h"

#include "protocol/limit_messages.h"

namespace ranpool::server {
namespace {

// Once for what is in flight, and once for blocks that the others wait for.
constexpr std::size_t kReserve = std::size_t{32} << 20;
// Beyond `held_bytes`, for all the blocks that MACs insist on.
constexpr std::size_t kForInsisted = kReserve / 8;
// Time to send a whole window, with retransmissions.
constexpr Nanos kFavourLasts = millis(1000);
// The smallest block takes this many times more of the arena than of the disk.
constexpr std::size_t kMostGrowthOnRestore = 10;

}  // namespace

Quota::Quota(protocol::Context& context, Relayer& relayer, spool::Spool& spool)
    : context_(context),
      relayer_(relayer),
      spool_(spool),
      // Admission keeps to `held_bytes`. As much again is for the copies of servers that die or drain.
      ceiling_(2 * context.settings.held_bytes + 2 * kReserve + kMostGrowthOnRestore * spool.bytes_found()) {
  context_.counters.set(node::Counter::held_limit_bytes,
                        static_cast<std::int64_t>(context.settings.held_bytes));
  grow();
}

void Quota::grow() {
  bytes_by_upper_.resize(context_.settings.uppers);
  bytes_by_site_.resize(context_.settings.sites);
}

bool Quota::has_room(const protocol::CopyId& id, std::uint8_t above_mark, const HeldBlocks& held) {
  const std::size_t limit = context_.settings.held_bytes;
  if (above_mark >= protocol::Settings::kWindow && above_mark != protocol::kInsistedOn) return false;
  // One upper node's absence must not take the others' room.
  if (bytes_ + spool_.held_by_others() < limit / 4 * 3 ||
      bytes_of_upper(id.user) < limit / 2 / bytes_by_upper_.size() / context_.settings.shards)
    return true;
  // Nor may the blocks of a site that has gone, which stay when their upper node is back.
  if (is_within_share(id.user) && relayer_.hears_upper_of(id.user)) return true;
  if (context_.planted(protocol::PlantedBug::kNoRoomAtTheMark)) return false;
  // Later blocks wait for the one at the mark, so it has a quarter that they cannot take.
  if (held.find(id) != nullptr) return true;
  if (above_mark != 0) return above_mark == protocol::kInsistedOn && has_room_for_insisted(id.user);
  if (at_mark_bytes_ < limit / 4 / context_.settings.shards) return true;
  // That quarter can fill with blocks whose ACKs were lost, while refused ones keep their retries out of the
  // plans. So a block that the upper layers would take at once always gets in: at most one for each user.
  return relayer_.hears_upper_of(id.user) && held.find({id.run, id.user, id.seq - 1}) == nullptr;
}

// Such a MAC may never offer the block at the mark while this one is refused, and then nothing is ever freed.
// Many of them could fill any room together. So at last only one user goes on, until its stream moves.
bool Quota::has_room_for_insisted(UserId user) {
  if (!relayer_.hears_upper_of(user)) return false;
  if (bytes_ + spool_.held_by_others() < context_.settings.held_bytes + kForInsisted) return true;
  if (const Nanos now = context_.steady(context_.now); now >= favoured_until_) {
    favoured_ = user;
    favoured_until_ = now + kFavourLasts;
  }
  return favoured_ == user;
}

bool Quota::is_within_share(UserId user) const {
  return bytes_by_site_[context_.settings.site_of_user(user)] <
         context_.settings.held_bytes / 4 / bytes_by_site_.size();
}

// Only its site says that a block is awaited, so the last half of the reserve is for sites that hold little.
bool Quota::fits(UserId user, std::size_t block_bytes, bool is_awaited) const {
  const std::size_t after = bytes_ + spool_.held_by_others() + footprint(block_bytes);
  if (after + (is_awaited ? kReserve / 2 : kReserve) <= ceiling_) return true;
  return is_within_share(user) && after + (is_awaited ? 0 : kReserve / 4) <= ceiling_;
}

std::size_t& Quota::bytes_of_upper(UserId user) {
  return bytes_by_upper_[relayer_.tenures().of(context_.settings.site_of_user(user)).upper];
}

void Quota::charge(const HeldBlock& block) {
  const std::size_t size = footprint(block.bytes.size());
  bytes_ += size;
  bytes_of_upper(block.id.user) += size;
  bytes_of_site(block.id.user) += size;
  if (block.at_mark) at_mark_bytes_ += size;
}

void Quota::refund(const HeldBlock& block) {
  const std::size_t size = footprint(block.bytes.size());
  const auto take_from = [&](std::size_t& account) {
    RANPOOL_INVARIANT(context_, "no account of held bytes goes below zero", account >= size);
    account -= size;
  };
  take_from(bytes_);
  take_from(bytes_of_upper(block.id.user));
  take_from(bytes_of_site(block.id.user));
  if (block.at_mark) take_from(at_mark_bytes_);
  if (block.id.user == favoured_) favoured_until_ = kLongAgo;
}

void Quota::move_site(int site, int from_upper, int to_upper) {
  bytes_by_upper_[from_upper] -= bytes_by_site_[site];
  bytes_by_upper_[to_upper] += bytes_by_site_[site];
}

}  // namespace ranpool::server
