#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <map>

#include "server/storage/store.h"

namespace ranpool::server {

/// Gets each of a draining server's blocks held by two others. It runs only while no site names the server,
/// so it is off the slot path and may allocate.
class Handover {
 public:
  Handover(protocol::Context& context, Peers& peers, Sites& sites, Store& store)
      : context_(context), peers_(peers), sites_(sites), store_(store) {}

  /// Forgets every answer, and will ignore those still on their way.
  void start_afresh();
  /// Once a slot. Returns whether, now, every held block has two other holders that can be reached.
  bool advance();
  void on_answer(NodeId from, const protocol::Answer& answer);
  /// Those holders, when `advance` last said so.
  const std::set<node::Heir>& heirs() const { return heirs_; }

 private:
  struct Holder {
    NodeId server;
    std::uint32_t epoch = 0;
    std::uint32_t boot = 0;  ///< as protocol::boot_tag
  };
  struct BlockProgress {
    boost::container::static_vector<Holder, 4> holders;
    Nanos asked = kLongAgo;
  };
  using Key = std::tuple<RunId, UserId, Seq>;

  BlockProgress& progress_of(const protocol::CopyId& id) { return progress_[{id.run, id.user, id.seq}]; }
  bool is_apart_from_holders(const BlockProgress& progress, NodeId server) const;
  std::vector<NodeId> servers_for(const HeldBlock& block) const;
  /// Drops the holders that have been lost, and returns how many more are needed.
  int missing(BlockProgress& progress) const;
  /// Returns the bytes sent.
  std::size_t ask(const HeldBlock& block, BlockProgress& progress, int servers);

  protocol::Context& context_;
  Peers& peers_;
  Sites& sites_;
  Store& store_;
  std::uint64_t round_ = 0;
  std::size_t unpaid_bytes_ = 0;  ///< a large block is paid off over the following slots
  std::map<Key, BlockProgress> progress_;
  std::deque<protocol::CopyId> pending_;
  std::set<node::Heir> heirs_;
};

}  // namespace ranpool::server
