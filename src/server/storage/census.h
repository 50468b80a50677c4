#pragma once

#include "protocol/inquiry_messages.h"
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
  bool on_lease_grant(NodeId upper, const protocol::LeaseGrant& grant);
  bool on_lease_renewal(NodeId upper, const protocol::LeaseRenewal& renewal);
  bool on_census(NodeId upper, const protocol::Census& census);
  bool on_inquiry(NodeId upper, const protocol::AskFreed& asked);
  /// After a datagram, so that the answers for all of its sites share one.
  void flush() { answers_.flush(); }

 private:
  /// The end of the places from `first` on that this shard speaks for, if it knows them.
  std::optional<std::uint32_t> end_of_page(int site, std::uint32_t first) const;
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
