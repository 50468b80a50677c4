#pragma once

#include "protocol/composer.h"
#include "protocol/context.h"

namespace ranpool::protocol {

/// Messages for one receiver, as a node writes them in its turns. A datagram that is flushed or full is sent.
class Outbox final : public Composer {
 public:
  Outbox(Context& context, NodeId to);

  NodeId to() const { return to_; }
  /// For an upper node, which talks to all shards of a server.
  void set_shard(int shard) { shard_ = static_cast<std::uint8_t>(shard); }
  /// Sends what is waiting first.
  void readdress(NodeId to, NodeId also_to = {});

 private:
  // Not a vector: most of it is never written, and should cost no memory.
  using Memory = std::unique_ptr<std::uint8_t[]>;  // NOLINT(modernize-avoid-c-arrays)

  Outbox(Context& context, NodeId to, std::size_t limit, Memory memory);
  MutableBytes take(MutableBytes datagram) override;
  MutableBytes long_datagram(std::size_t bytes) override;

  Context& context_;
  NodeId to_;
  NodeId also_to_;
  std::uint8_t shard_;
  std::size_t limit_;
  Memory memory_;
  Memory long_memory_;  ///< from when it is first needed: most outboxes never do
};

}  // namespace ranpool::protocol
