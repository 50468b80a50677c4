#pragma once

#include <boost/dynamic_bitset.hpp>
#include <vector>

#include "upper/reorder.h"

namespace ranpool::upper {

/// Ends the users of one site once an operator has removed it and it has fallen silent. Its last marks may
/// have died with it, so a user ends only when every server denies holding its next block.
class SiteRemoval {
 public:
  /// A site that is removed while it runs reports until it has drained, and is left to do so.
  static constexpr Slot kSilentSlots = 200;

  /// The arguments outlive it.
  SiteRemoval(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers);

  void on_report() { silent_slots_ = 0; }
  /// Once a slot.
  void tick();
  /// For a user of this site.
  void on_denial(NodeId server, const protocol::Denial& denial);

 private:
  /// A bit for each server.
  using Servers = boost::dynamic_bitset<>;
  struct Orphan {
    Generation generation = 0;
    Servers denied;
  };

  void begin();
  void ask();
  void call_off();
  bool has_ended(std::size_t index) {
    return generation_of(reorder_.cursor(first_user_ + index)) != orphans_[index].generation;
  }
  void set_left(std::int64_t users);

  protocol::Context& context_;
  Reorder& reorder_;
  ServerLinks& servers_;
  const node::Duty& duty_;
  UserId first_user_;
  std::vector<Orphan> orphans_;  ///< by place
  Slot silent_slots_ = 0;
  bool begun_ = false;
  std::int64_t left_ = 0;
  std::uint64_t round_;  ///< a denial may outlast the life that asked
  Servers asked_;
};

}  // namespace ranpool::upper
