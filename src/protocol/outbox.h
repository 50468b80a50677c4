#pragma once

#include "protocol/composer.h"
#include "protocol/context.h"

namespace ranpool::protocol {

/// Messages for one receiver, as a node writes them in its turns. A datagram that is flushed or full is sent.
class Outbox final : public Composer {
 public:
  Outbox(Context& context, NodeId to);

  NodeId to() const { return to_; }
  int shard() const { return shard_; }
  /// For an upper node or a site of several groups, which talk to several shards of a server.
  void set_shard(int shard) { shard_ = static_cast<std::uint8_t>(shard); }
  /// Sends what is waiting first.
  void readdress(NodeId to, NodeId also_to = {});
  /// The entries follow the head, whose length this sets.
  template <typename Entry>
  void add_list(auto head, const std::vector<Entry>& entries) {
    head.length = static_cast<decltype(head.length)>(entries.size() * wire_size<Entry>());
    WireWriter out = add(head, head.length);
    for (const Entry& entry : entries) out.put(entry);
  }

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

/// Sends the message now, in a datagram of its own. The shard is the node's own unless given.
void send_one(Context& context, NodeId to, const auto& message, std::optional<int> shard = {}) {
  Outbox outbox(context, to);
  if (shard) outbox.set_shard(*shard);
  outbox.add(message);
  outbox.flush();
}

}  // namespace ranpool::protocol
