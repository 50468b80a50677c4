#pragma once

#include <deque>

#include "protocol/ledger_messages.h"
#include "protocol/outbox.h"
#include "server/admission/allowance.h"
#include "server/storage/held_block.h"
#include "server/storage/repeat_pace.h"
#include "server/storage/tenures.h"

namespace ranpool::server {

/// Passes held blocks to the upper layers, and reminds them of each until it is confirmed and destroyed.
/// Every holder does so, which is why none of them matters. A block's bytes go again only to a node that
/// lacks them.
class Relayer {
 public:
  explicit Relayer(protocol::Context& context);
  void grow();

  /// Starts the block's timer. The holder that acknowledges it also sends it at once.
  void track(HeldBlock& block);
  void relay(const HeldBlock& block);
  /// The upper node waits for it, so it is the next to be repeated.
  void hurry(HeldBlock& block);
  void on_lacking(HeldBlock& block);
  /// For a repeat. The block is null if it has been confirmed meanwhile.
  void on_receipt(NodeId from, HeldBlock* block);
  /// Whether to read the datagram: not if it is from an earlier life.
  bool on_datagram(const node::Datagram& datagram);
  void on_hello(NodeId from, const protocol::Hello& hello);
  void on_pulse(NodeId from, const protocol::Pulse& pulse);

  Tenures& tenures() { return tenures_; }
  /// Tells an upper node who has the site.
  void correct(NodeId upper, int site) { uppers_[upper.index()].outbox.add(tenures_.of(site)); }

  /// It moves with each datagram from that upper node.
  Nanos heard(int upper) const { return uppers_[upper].heard; }
  bool hears_upper_of(UserId user) const;
  /// The site may come to need this server, so an upper node that is silent, or has not heard it, is asked to
  /// speak.
  void keep_in_touch(int site);
  /// Whether it has had time to answer.
  bool misses_upper_of(int site) const;
  /// In place of `on_time`, for a server that has left: it speaks only of the blocks that it holds.
  void relay_remaining();
  /// At once, since it may be stopped at any time, and then as often as it would greet.
  void tell_handed_on();
  /// Call it in every slot. Only the first call sends.
  void on_time(bool has_spare_time);

 private:
  using Queue = protocol::List<HeldBlock, &HeldBlock::relay_hook>;
  struct Upper {
    Upper(protocol::Context& context, int index);
    Nanos in_doubt_from() const;

    protocol::Outbox outbox;
    RepeatPace pace;
    Life life = 0;
    Nanos heard = kLongAgo;
    Nanos pulsed = kLongAgo;
    int servers = 0;       ///< as in that pulse
    Nanos fit = kLongAgo;  ///< when it last was
    Nanos repeated = kLongAgo;
    Nanos greeted = kLongAgo;
    Nanos told_handed_on = kLongAgo;
    Nanos greet_gap = kSlotTime;
    Nanos asked = kLongAgo;
    Nanos unheard_since = kNever;  ///< by the upper node's word
    std::size_t packed = 0;        ///< the bytes of repeats in the outbox
    Queue wanted;
    Queue forgotten;  ///< the upper node lacks these, or has restarted since they were sent
    Queue in_flight;  ///< waiting for their receipts, in order of `relay_due`
    Queue recent;     ///< in the same order
    Queue old;        ///< the same, and most likely with the upper node
  };

  Upper& upper_of(const HeldBlock& block);
  bool is_silent(const Upper& upper) const;
  void write(const HeldBlock& block, Bytes bytes);
  void move(HeldBlock& block, Queue& queue, Nanos wait) const;
  void expire(Upper& upper) const;
  /// The block, or its next part. Returns the bytes that it takes.
  std::size_t write_packet(Upper& upper, HeldBlock& block);
  void repeat(Upper& upper, Queue& queue);
  void remind(Upper& upper, Queue& queue);
  void try_one(Upper& upper);
  void speak_of_blocks(Upper& upper);
  static void flush(Upper& upper);
  /// At most once a slot.
  template <typename Speak>
  void for_each_upper(bool has_spare_time, Speak speak);

  protocol::Context& context_;
  std::optional<protocol::HandedOn> handed_on_;
  std::set<node::Heir> heirs_;
  Tenures tenures_{context_.settings};
  std::deque<Upper> uppers_;
  Allowance allowance_;
  std::size_t first_upper_ = 0;
  Slot sent_in_ = slot_at(kLongAgo);
};

}  // namespace ranpool::server
