#pragma once

#include "protocol/ledger_messages.h"
#include "server/storage/store.h"

namespace ranpool::server {

/// Tells an upper node what this shard holds and has freed of a site. It reads the store's index, so a site
/// that it has never served costs nothing, and a backlog costs one entry for each user.
class CensusTaker {
 public:
  CensusTaker(protocol::Context& context, Store& store, Relayer& relayer, Sites& sites)
      : context_(context),
        store_(store),
        relayer_(relayer),
        sites_(sites),
        answers_(context, NodeId::upper(0)) {}

  /// These return whether the message was good.
  bool on_permit(NodeId upper, const protocol::Permit& permit);
  bool on_renewal(NodeId upper, const protocol::Renewal& renewal);
  bool on_census(NodeId upper, const protocol::Census& census);
  /// After a datagram, so that the answers for all of its sites share one.
  void flush() { answers_.flush(); }

 private:
  protocol::Outbox& to(NodeId upper) {
    if (answers_.to() != upper) answers_.readdress(upper);
    return answers_;
  }

  protocol::Context& context_;
  Store& store_;
  Relayer& relayer_;
  Sites& sites_;
  std::vector<protocol::Held> entries_;
  protocol::Outbox answers_;
};

}  // namespace ranpool::server
