#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/warrant_messages.h"
#include "protocol/write_ration.h"

namespace ranpool::server {

/// Whether an ACK of a site may rest on this shard now. The store must have entered its folder, and the
/// site's ledger or the store must have recorded this start, so that no other passes for the witness of its
/// blocks. And it must be in touch with either, so that it would have learnt of a withdrawal: see
/// protocol::Warrant::kLease.
class Lease {
 public:
  /// It outlives this.
  explicit Lease(protocol::Context& context) : context_(context) {}
  void grow() { sites_.resize(context_.settings.sites); }

  /// Once a slot.
  void tick();
  /// After that, for each new read of the store.
  void on_stored(const node::KnownMap::Warrants& stored);
  /// Returns whether it is for this start.
  bool on_permit(const protocol::Permit& permit);
  void on_renewal(int site) { sites_[site].renewed = now_; }

  bool covers(int site) const;
  /// The store says that no upper node has ever had the site, so there is nothing to cover yet.
  bool is_unclaimed(int site) const;
  /// Whether this start is young, and does not cover all sites yet.
  bool is_joining() const { return is_joining_ || own_.start.life != context_.host.life(); }

 private:
  struct OfSite {
    Life permitted = 0;
    Nanos renewed = kLongAgo;
    bool has_turn = false;  ///< in the store. One without it cannot speak for the site
  };

  bool is_fresh(Nanos renewed) const { return now_ - protocol::Warrant::kLease < renewed; }
  void ask();
  void tell_follower();

  protocol::Context& context_;
  std::vector<OfSite> sites_;
  node::OwnStart own_;
  protocol::WriteRation entries_;
  Life offered_ = 0;
  Life entered_ = 0;
  bool is_joining_ = true;
  bool has_store_ = true;
  bool is_folder_entered_ = context_.host.known_map().is_folder_entered();
  /// These and `renewed` are on the steady clock. A datagram counts from the last tick, since it may have
  /// waited through a pause.
  Nanos now_ = kLongAgo;
  Nanos began_ = 0;  ///< this life
  Nanos store_read_ = kLongAgo;
  Nanos asks_at_ = kLongAgo;
};

}  // namespace ranpool::server
