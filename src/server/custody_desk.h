#pragma once

#include "server/storage/census.h"
#include "server/storage/drain.h"

namespace ranpool::server {

/// Reads a shard's messages about the blocks that it holds and its right to hold more, and passes each to the
/// part that it is for.
class CustodyDesk {
 public:
  /// The arguments outlive it.
  CustodyDesk(protocol::Context& context, Store& store, Relayer& relayer, Sites& sites, Drain& drain)
      : context_(context),
        store_(store),
        relayer_(relayer),
        drain_(drain),
        census_(context, store, relayer, sites) {}

  /// Returns whether the datagram is an inquiry, which is answered even by a shard that reads nothing else.
  /// Its sender may be about to be refused, so it does not become the one that this server follows.
  bool take_inquiry(const node::Datagram& datagram);
  /// These return whether the message was good.
  bool from_site(NodeId site, std::uint8_t type, Bytes payload);
  bool from_server(NodeId server, std::uint8_t type, Bytes payload);
  bool from_upper(const node::Envelope& envelope, std::uint8_t type, Bytes payload);
  /// After an upper node's datagram.
  void flush() { census_.flush(); }

 private:
  protocol::Context& context_;
  Store& store_;
  Relayer& relayer_;
  Drain& drain_;
  CensusTaker census_;
};

}  // namespace ranpool::server
