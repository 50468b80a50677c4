#pragma once

#include <vector>

#include "server/storage/held_blocks.h"
#include "server/storage/relayer.h"
#include "spool/spool.h"

namespace ranpool::server {

/// Rations the memory for held blocks, so that no upper node, site or user that is stuck takes the others'
/// room.
class Quota {
 public:
  /// The arguments outlive it.
  Quota(protocol::Context& context, Relayer& relayer, spool::Spool& spool);
  void grow();

  /// For all of the server's shards together.
  std::size_t ceiling() const { return ceiling_; }
  std::size_t bytes() const { return bytes_; }
  /// Whether to admit the block beside those that are `held`. `above_mark` is as in its PlanEntry.
  bool has_room(const protocol::CopyId& id, std::uint8_t above_mark, const HeldBlocks& held);
  /// Whether to hold one that has been decoded. `is_awaited`: its user's stream waits for this very block.
  bool fits(UserId user, std::size_t block_bytes, bool is_awaited) const;

  void charge(const HeldBlock& block);
  void refund(const HeldBlock& block);
  void move_site(int site, int from_upper, int to_upper);

 private:
  bool has_room_for_insisted(UserId user);
  bool is_within_share(UserId user) const;
  std::size_t& bytes_of_upper(UserId user);
  std::size_t& bytes_of_site(UserId user) { return bytes_by_site_[context_.settings.site_of_user(user)]; }

  protocol::Context& context_;
  Relayer& relayer_;
  spool::Spool& spool_;
  std::size_t ceiling_;
  std::size_t bytes_ = 0;
  std::vector<std::size_t> bytes_by_upper_;
  std::vector<std::size_t> bytes_by_site_;
  std::size_t at_mark_bytes_ = 0;
  UserId favoured_ = 0;
  Nanos favoured_until_ = kLongAgo;  ///< on the steady clock
};

}  // namespace ranpool::server
