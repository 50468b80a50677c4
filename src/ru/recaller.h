#pragma once

#include <boost/circular_buffer.hpp>

#include "protocol/run_outbox.h"
#include "ru/site_roll.h"

namespace ranpool::ru {

/// Has the pool decode a block again, from its kept samples, when the upper node wants it. Its record is
/// sent only as admission grants. The upper node repeats what it wants, so nothing is repeated here.
/// A block that fails is tried on every server in turn, without end: one of them has passed it before.
class Recaller {
 public:
  Recaller(protocol::Context& context, const Mac& mac, KeptSamples& kept, const Run& run,
           const SiteRoll& roll);

  /// Whether the message was good.
  bool on_want(const protocol::Want& want, protocol::Pair pair);
  void on_lacking(const protocol::CopyId& stray, protocol::Pair pair);
  /// Has a server hold the block, though nobody wants it yet.
  void secure(KeptSamples::Block& block, protocol::Pair pair);
  void on_pull(NodeId server, const protocol::Pull& pull);
  void on_undecodable(const protocol::Undecodable& said);
  void on_grant(const protocol::RecordBytes& grant);
  /// Whether it has lately asked a server for a block.
  bool is_recalling() const;
  /// Whether records wait to be sent.
  bool is_busy() const { return !transfers_.empty(); }
  /// Once a slot.
  void tick(NodeId owner);
  /// Sends what is due, and returns when more is.
  Nanos on_time();
  void set_upper(NodeId upper) {
    if (upper_.to() != upper) upper_.readdress(upper);
  }

 private:
  struct Transfer {
    protocol::CopyId id;
    NodeId server;
    std::uint8_t failures = 0;
    bool has_begun = false;  ///< only the first can have
    std::uint32_t next_part = 0;
  };

  NodeId next_server(KeptSamples::Block& block, protocol::Pair pair) const;
  template <typename Message = protocol::Recall>
  void recall(KeptSamples::Block& block, protocol::Pair pair);
  /// Returns whether it is over.
  bool advance(Transfer& transfer, std::int64_t& room);
  protocol::Outbox& to(NodeId node);

  protocol::Context& context_;
  const Mac& mac_;
  KeptSamples& kept_;
  const Run& run_;
  const SiteRoll& roll_;
  protocol::Outbox outbox_;
  protocol::RunOutbox upper_;
  boost::circular_buffer<Transfer> transfers_;
  /// Of the transfer that has begun. It is on the heap, since recovery must not wait for new blocks' memory.
  std::vector<std::uint8_t> record_;
  std::int64_t most_bytes_;  ///< in one slot
  std::int64_t asked_ = 0;   ///< it grows by a quarter when granted, and else shrinks by one
  bool granted_ = false;
  Slot granted_slot_ = slot_at(kLongAgo);
  std::int64_t credit_ = 0;
  std::int64_t step_bytes_ = 0;
  Nanos next_step_ = kLongAgo;
  Nanos recalled_ = kLongAgo;
};

}  // namespace ranpool::ru
