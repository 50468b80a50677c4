#pragma once

#include <vector>

#include "server/sites.h"
#include "server/storage/held_blocks.h"
#include "server/storage/relayer.h"
#include "spool/spool.h"

namespace ranpool::server {

/// Holds decoded blocks, keeps a second copy of each on a live partner, and is the only place that sends an
/// ACK: for a block that it holds and knows another server's present life to hold.
class Store {
 public:
  /// Reads back what earlier lives spooled.
  Store(protocol::Context& context, Peers& peers, Sites& sites, Relayer& relayer, spool::HostSpool& spool);
  void grow();

  /// While it is, the server must be silent, and call only `catch_up`.
  bool is_catching_up() const { return !restored_.empty(); }
  /// Takes some of the restored blocks into its care. Returns when to go on.
  Nanos catch_up();

  bool holds(const protocol::CopyId& id) { return blocks_.find(id) != nullptr; }
  HeldBlock* find(const protocol::CopyId& id) { return blocks_.find(id); }
  const HeldBlocks& blocks() const { return blocks_; }
  /// Its disk may have more blocks than it holds.
  bool has_unread_spool() const { return spool_.is_unread(); }
  /// Whether there is memory to admit the block. `above_mark` is as in its PlanEntry.
  bool has_room(const protocol::CopyId& id, std::uint8_t above_mark);

  struct Passed {
    protocol::Copy copy;
    NodeId partner;  ///< the other server of the attempt's pair
    bool site_hears_partner = true;
    bool partner_is_late = false;  ///< with this very block, so a spare would answer sooner
  };
  enum class Held : std::uint8_t { kNoMemory, kPartnerUnaware, kCopiedToPartner };
  /// An attempt passed here. `bytes` may be empty if the block is held already.
  Held on_passed(const Passed& passed, Bytes bytes, std::uint64_t digest);
  /// The block was acknowledged long ago, and has been decoded again.
  void on_recovered(const protocol::Copy& copy, Bytes bytes);

  static void write_copy(const HeldBlock& block, protocol::Outbox& outbox);
  /// Whether the message was good.
  bool on_copy(NodeId from, const protocol::Copy& copy, Bytes bytes);
  void on_receipt(NodeId from, const protocol::CopyId& id);
  /// Confirm entries. Returns whether they were good.
  bool on_confirms(Boot upper, Bytes payload);
  bool on_tenure(NodeId from, const protocol::Tenure& tenure);
  void on_peer_change(NodeId peer, Peers::Change change);
  Nanos on_time(bool has_spare_time);
  /// A part of that.
  Nanos write_spool() { return spool_.on_time(bytes_); }

 private:
  using Queue = protocol::List<HeldBlock, &HeldBlock::copy_hook>;
  struct Partner {
    Queue paired;  ///< in the order paired
    std::int64_t count = 0;
  };

  bool is_sound(const protocol::Copy& copy, Bytes bytes);
  HeldBlock* insert(const protocol::Copy& copy, Bytes bytes);
  void announce(HeldBlock& block, std::uint64_t digest);
  HeldBlock* restore(const protocol::Copy& copy, Bytes bytes);
  /// `is_awaited`: its user's stream waits for this very block.
  bool fits(std::size_t block_bytes, bool is_awaited) const;
  HeldBlock* hold(const protocol::Copy& copy, Bytes bytes, std::uint64_t digest, bool is_awaited);
  bool is_paired(const HeldBlock& block) const;
  void forget(HeldBlock& block, Boot upper, std::uint64_t call);
  /// Takes the block out of its queue, as one that wants a copy.
  void detach(HeldBlock& block);
  /// Counts on the partner's copy, unless the partner has been silent too long. Returns whether it does.
  bool pair(HeldBlock& block, NodeId partner);
  /// Sends to `preferred` if it can be reached, and otherwise to the next of the site's servers that can.
  void send_copy(HeldBlock& block, NodeId preferred, NodeId avoided);
  /// An ACK may still wait for its copy.
  bool is_fresh(const protocol::AttemptId& attempt) const;
  Nanos receipt_due(const HeldBlock& block) const;
  void repair(bool has_spare_time);
  std::size_t& bytes_of_upper(UserId user);
  std::size_t& bytes_of_site(UserId user) { return bytes_by_site_[context_.settings.site_of_user(user)]; }
  void acknowledge(HeldBlock& block);

  protocol::Context& context_;
  Peers& peers_;
  Sites& sites_;
  Relayer& relayer_;
  spool::Spool spool_;
  std::size_t ceiling_;  ///< for all of the server's shards together
  /// Apart from the node's own, so that a long outage of the upper layers cannot starve the slot path.
  Arena arena_;
  Queue restored_;
  Queue wanted_;
  Queue sent_;       ///< fresh blocks, in the order sent
  Queue repairing_;  ///< the others
  std::vector<Partner> partners_;
  HeldBlocks blocks_;
  std::size_t bytes_ = 0;
  std::vector<std::size_t> bytes_by_upper_;
  std::vector<std::size_t> bytes_by_site_;
  std::size_t at_mark_bytes_ = 0;
  std::size_t sent_bytes_ = 0;
  std::int64_t paired_ = 0;
  Allowance repair_allowance_;
  Nanos repair_wait_;
  Nanos repair_due_ = kLongAgo;
};

}  // namespace ranpool::server
