#pragma once

#include "server/sites.h"
#include "server/storage/disk_gate.h"
#include "server/storage/held_blocks.h"
#include "server/storage/pairing.h"
#include "server/storage/quota.h"
#include "server/storage/relayer.h"
#include "spool/spool.h"

namespace ranpool::server {

/// Holds decoded blocks until they are confirmed. It is the only place that sends an ACK: for a block that it
/// holds and knows another server's present life to hold, and under AckAfter::kDisk on both disks.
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
  /// As surely as an ACK needs it to.
  bool vouches_for(const protocol::CopyId& id) {
    const HeldBlock* block = blocks_.find(id);
    return block != nullptr && gate_.is_open(*block);
  }
  /// As DiskWatch::admits, if ACKs wait for the disk.
  bool disk_admits(std::int64_t bytes, int waited) { return gate_.admits(bytes, waited); }
  HeldBlock* find(const protocol::CopyId& id) { return blocks_.find(id); }
  const HeldBlocks& blocks() const { return blocks_; }
  /// Its disk may have more blocks than it holds.
  bool has_unread_spool() const { return spool_.is_unread(); }
  /// As Holding::is_paired.
  bool has_partners_for(int site);
  /// Whether there is memory to admit the block. `above_mark` is as in its PlanEntry.
  bool has_room(const protocol::CopyId& id, std::uint8_t above_mark) {
    return quota_.has_room(id, above_mark, blocks_);
  }
  /// The same for one that has been acknowledged. New blocks cannot take this room, and it leaves some for
  /// those that the upper node waits for.
  bool has_room_to_repair(UserId user) const { return quota_.fits(user, 0, false); }

  struct Passed {
    protocol::Copy copy;
    NodeId partner;  ///< the other server of the attempt's pair
    bool site_hears_partner = true;
    bool partner_is_late = false;  ///< with this very block, so a spare would answer sooner
  };
  enum class Held : std::uint8_t { kNot, kPartnerUnaware, kCopiedToPartner };
  /// An attempt passed here. `bytes` may be empty if the block is held already.
  Held on_passed(const Passed& passed, Bytes bytes, std::uint64_t digest);
  /// The block was acknowledged long ago, and has been decoded again.
  void on_recovered(const protocol::Copy& copy, Bytes bytes);

  /// Whether the message was good.
  bool on_copy(NodeId from, const protocol::Copy& copy, Bytes bytes);
  /// `least` is as in protocol::GuardedReceipt.
  void on_receipt(NodeId from, const protocol::CopyId& id, Warrants::Number least = 0);
  /// Confirm entries. Returns whether they were good.
  bool on_confirms(Boot upper, Bytes payload);
  bool on_tenure(NodeId from, const protocol::Tenure& tenure);
  void on_peer_change(NodeId peer, Peers::Change change);
  Nanos on_time(bool has_spare_time);
  /// A part of that.
  Nanos write_spool();

 private:
  bool is_sound(const protocol::Copy& copy, Bytes bytes);
  HeldBlock* insert(const protocol::Copy& copy, Bytes bytes);
  void announce(HeldBlock& block, std::uint64_t digest);
  HeldBlock* restore(const protocol::Copy& copy, Bytes bytes);
  /// `is_awaited` is as in Quota::fits.
  HeldBlock* hold(const protocol::Copy& copy, Bytes bytes, std::uint64_t digest, bool is_awaited);
  void forget(HeldBlock& block, Boot upper, const protocol::Confirm& confirm);
  void acknowledge(HeldBlock& block, Warrants::Number least = 0);
  void send_receipt(const protocol::CopyId& id, int site, NodeId to);
  /// The word has passed the gate.
  void say(HeldBlock& block, const DiskGate::Word& word);
  /// Sends a copy that an ACK waits for.
  void copy_for_ack(HeldBlock& block, NodeId preferred, NodeId avoided);
  /// Under AckAfter::kDisk, sees to the ACKs that a silent partner may owe.
  void take_over_acks(NodeId partner);

  protocol::Context& context_;
  Peers& peers_;
  Sites& sites_;
  Relayer& relayer_;
  spool::Spool spool_;
  Quota quota_;
  /// Apart from the node's own, so that a long outage of the upper layers cannot starve the slot path.
  Arena arena_;
  protocol::List<HeldBlock, &HeldBlock::copy_hook> restored_;
  Pairing pairing_;
  HeldBlocks blocks_;
  DiskGate gate_;
  std::vector<HeldBlock*> owed_;  ///< for `take_over_acks`
};

}  // namespace ranpool::server
