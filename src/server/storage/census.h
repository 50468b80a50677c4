#pragma once

#include "protocol/ledger_messages.h"
#include "server/storage/store.h"

namespace ranpool::server {

/// Tells an upper node what this shard holds and has freed of a site. It reads the store's index, so a site
/// that it has never served costs nothing, and a backlog costs one entry for each user.
class CensusTaker {
 public:
  CensusTaker(protocol::Context& context, const Store& store, Relayer& relayer)
      : context_(context), store_(store), relayer_(relayer), answers_(context, NodeId::upper(0)) {}

  /// Whether the message was good.
  bool on_census(NodeId upper, const protocol::Census& census);
  /// After a datagram, so that the answers for all of its sites share one.
  void flush() { answers_.flush(); }

 private:
  protocol::Context& context_;
  const Store& store_;
  Relayer& relayer_;
  std::vector<protocol::Held> entries_;
  protocol::Outbox answers_;
};

}  // namespace ranpool::server
