#pragma once

#include "ru/recaller.h"

namespace ranpool::ru {

/// Has servers hold each acknowledged block again whose holders may both be lost. The upper node asks only
/// for what it could deliver now, and so not for a block behind an open one, nor while it is away. Until then
/// the site's own reboot would lose them.
class HolderWatch {
 public:
  /// The arguments outlive it.
  HolderWatch(const protocol::Context& context, const Mac& mac, KeptSamples& kept, Recaller& recaller)
      : context_(context), mac_(mac), kept_(kept), recaller_(recaller) {}

  void on_heard(const node::Envelope& server);
  void on_held(const protocol::CopyId& id, protocol::Pair holders);
  /// Once a slot.
  void tick(protocol::Pair pair);

 private:
  /// Its times are ticks, so a stall of the site makes nobody silent.
  struct Server {
    Boot boot = 0;
    Slot restarted = 0;
    Slot heard = slot_at(kLongAgo);  ///< or named as a holder
  };

  Server& server(NodeId id);
  bool is_heard(NodeId id);
  bool still_holds(NodeId id, Slot since);
  bool needs_holders(const KeptSamples::Block& block);

  const protocol::Context& context_;
  const Mac& mac_;
  KeptSamples& kept_;
  Recaller& recaller_;
  std::vector<Server> servers_;
  Slot now_ = 0;
  bool has_doubts_ = true;  ///< as of all that an earlier life has left
};

}  // namespace ranpool::ru
