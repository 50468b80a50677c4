#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/ledger_messages.h"

namespace ranpool::ru {

/// The servers' boots that the roll has had and has left behind. One that is still heard is a replaced host.
/// Its successor would pass for the witness of its blocks, so no ACK may rest on it.
class FormerBoots {
 public:
  explicit FormerBoots(const protocol::Context& context) : context_(context) {}

  /// Whether the message was good.
  bool on_rolled(Boot upper, const protocol::RolledBoots& rolled, Bytes tags);
  void on_heard(const node::Envelope& server);
  bool is_heard(NodeId server) const {
    return server.index() < std::ssize(servers_) &&
           context_.steady(context_.now) < servers_[server.index()].is_heard_until;
  }

 private:
  struct Server {
    std::uint32_t rolled = 0;
    std::vector<std::uint32_t> former;
    Nanos is_heard_until = kLongAgo;
  };

  const protocol::Context& context_;
  std::vector<Server> servers_;
  Boot upper_ = 0;
  std::uint32_t number_ = 0;
};

}  // namespace ranpool::ru
