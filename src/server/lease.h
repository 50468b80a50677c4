#pragma once

#include <vector>

#include "server/storage/relayer.h"

namespace ranpool::server {

/// Whether this shard would have learnt by now that a site's warrant is withdrawn. See
/// protocol::Warrant::kLease. The store is read for it only while an upper node is silent.
class Lease {
 public:
  /// The arguments outlive it.
  Lease(protocol::Context& context, Relayer& relayer) : context_(context), relayer_(relayer) {}

  /// Once a slot.
  void tick();
  bool covers(int site) const {
    return covers_all_ || is_fresh(uppers_[relayer_.tenures().of(site).upper].renewed);
  }

 private:
  struct Upper {
    Nanos heard = kLongAgo;  ///< as Relayer::heard
    Nanos renewed = 0;
  };

  bool is_fresh(Nanos renewed) const;
  void ask();

  protocol::Context& context_;
  Relayer& relayer_;
  std::vector<Upper> uppers_;
  /// These and `renewed` are on the steady clock.
  Nanos now_ = kNever;
  Nanos asks_at_ = kLongAgo;
  bool covers_all_ = true;
};

}  // namespace ranpool::server
