#pragma once

#include <boost/circular_buffer.hpp>

#include "protocol/outbox.h"
#include "ru/kept_samples.h"
#include "ru/mac.h"

namespace ranpool::ru {

/// Has the pool decode a block again, from its kept samples, when the upper node wants it. The upper node
/// repeats what it wants, so nothing here is repeated or remembered for long.
class Recaller {
 public:
  Recaller(protocol::Context& context, const Mac& mac, KeptSamples& kept);

  /// These return whether the message was good.
  bool on_want(const protocol::Want& want, protocol::Pair pair);
  bool on_pull(NodeId server, const protocol::Pull& pull);
  void on_undecodable(const protocol::Undecodable& said);
  /// Once a slot.
  void tick();

 private:
  struct Transfer {
    protocol::BlockId id;
    NodeId server;
    Buffer record;  ///< made when its turn comes
    std::uint32_t next_part = 0;
  };

  /// Returns whether it is over.
  bool advance(Transfer& transfer);
  protocol::Outbox& to(NodeId node);

  protocol::Context& context_;
  const Mac& mac_;
  KeptSamples& kept_;
  protocol::Outbox outbox_;
  NodeId upper_;
  boost::circular_buffer<Transfer> transfers_;
  std::int64_t bytes_per_slot_ = 0;
  std::int64_t credit_ = 0;
};

}  // namespace ranpool::ru
