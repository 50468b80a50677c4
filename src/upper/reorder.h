#pragma once

#include <array>
#include <vector>

#include "protocol/block_table.h"
#include "upper/endpoint.h"
#include "upper/server_links.h"

namespace ranpool::upper {

/// Turns released blocks, which come from any holder, in any order and any number of times, into each user's
/// one stream. A block is delivered when it is next and the site has acknowledged it, and never otherwise.
class Reorder {
 public:
  Reorder(protocol::Context& context, Application& application, ServerLinks& servers);

  /// These return whether the message was good.
  bool on_release(NodeId server, const protocol::Release& release, Bytes block);
  bool on_mark(int site, const protocol::Mark& mark);

 private:
  struct User {
    Seq cursor = 0;
    Seq mark = 0;
  };
  /// A holder that finds no place here releases the block again, and is answered then.
  using Holders = std::array<NodeId, 4>;
  struct Waiting : protocol::BlockEntry {
    Buffer bytes;
    Holders holders;
  };

  User* find(UserId user);
  bool may_deliver(const User& user) const;
  void deliver(const protocol::BlockId& id, User& user, Bytes block, const Holders& holders);
  void deliver_waiting(UserId id, User& user);
  void confirm(const protocol::BlockId& id, const Holders& holders);

  protocol::Context& context_;
  Application& application_;
  ServerLinks& servers_;
  std::vector<User> users_;
  protocol::BlockTable<Waiting> waiting_;
};

}  // namespace ranpool::upper
