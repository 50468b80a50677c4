#pragma once

#include <deque>

#include "protocol/outbox.h"
#include "server/admission/allowance.h"
#include "server/storage/held_block.h"

namespace ranpool::server {

/// Passes held blocks to the upper layers, again and again until they are confirmed and destroyed. Every
/// holder does so, which is why none of them matters.
class Releaser {
 public:
  explicit Releaser(protocol::Context& context);

  /// Starts the block's timer. The holder that acknowledges it also sends it at once.
  void track(HeldBlock& block);
  void release(const HeldBlock& block);
  /// The upper node waits for it, so it is the next to be repeated.
  void hurry(HeldBlock& block);
  /// Whether to read the datagram: not if it is from an earlier life.
  bool on_datagram(const node::Datagram& datagram);
  bool hears_upper_of(UserId user) const;
  /// In place of `on_time`, for a server that has left: it says nothing that it has not been asked for.
  void release_wanted();
  Nanos on_time(bool has_spare_time);

 private:
  using Queue = protocol::List<HeldBlock, &HeldBlock::release_hook>;
  struct Upper {
    Upper(protocol::Context& context, int index) : outbox(context, NodeId::upper(index)) {}

    protocol::Outbox outbox;
    Life life = 0;
    Nanos heard = kLongAgo;
    Nanos repeated = kLongAgo;
    Nanos greeted = kLongAgo;
    Nanos greet_gap = kSlotTime;
    Queue wanted;
    Queue forgotten;  ///< the upper node restarted since these were sent
    Queue recent;     ///< in order of `release_due`
    Queue old;        ///< the same, and repeated at least once
  };

  Upper& upper_of(const HeldBlock& block);
  bool is_silent(const Upper& upper) const;
  void repeat(Upper& upper);

  protocol::Context& context_;
  std::deque<Upper> uppers_;
  Allowance allowance_;
  std::size_t first_upper_ = 0;
  Nanos due_ = kLongAgo;
};

}  // namespace ranpool::server
