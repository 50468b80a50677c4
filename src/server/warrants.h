#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/warrant_messages.h"
#include "server/lease.h"

namespace ranpool::server {

/// Which runs of each site an ACK may rest on this server for. See protocol::Warrant.
class Warrants {
 public:
  using Number = protocol::Warrant::Number;

  explicit Warrants(protocol::Context& context) : context_(context), lease_(context) { grow(); }
  void grow();
  /// Once a slot.
  void follow_map();

  /// The word of the site's upper node. Returns the highest that is known now, unless it was for another
  /// start.
  std::optional<Number> on_permit(const protocol::Permit& permit);
  void on_renewal(int site) { lease_.on_renewal(site); }
  void raise(int site, Number number) {
    OfSite& its = sites_[site];
    if (number <= its.least) return;
    its.least = number;
    // It was said of an earlier warrant, perhaps under a key that is now revoked.
    its.held_in = 0;
  }
  void on_plan(int site, RunId run, const protocol::Warrant& warrant) {
    sites_[site].run = run;
    sites_[site].shown = warrant;
  }

  /// Whether the store or the upper node has told this life, and either is still in touch. An earlier one may
  /// have promised to refuse it.
  bool knows(int site) const { return context_.key_scope.knows_revocations() && lease_.covers(site); }
  bool is_joining() const { return lease_.is_joining(); }
  /// Whether the site could have users that this server ought to serve.
  bool is_expected(int site) const { return sites_[site].removed_in == 0 && !lease_.is_unclaimed(site); }
  /// What the run needs. None has the highest number.
  Number least(int site, RunId run) const {
    const OfSite& its = sites_[site];
    // This server's map may be old. And a site that knows of its removal only finishes its open blocks, for
    // which its upper node waits.
    const bool is_out = its.removed_in > shown(site, run).map && its.removed_in >= its.held_in;
    return is_out || !knows(site) ? ~Number{0} : its.least;
  }
  /// `needed` is the other holder's `least`.
  bool admits(int site, RunId run, Number needed = 0) const {
    return shown(site, run).number >= std::max(least(site, run), needed);
  }

 private:
  struct OfSite {
    RunId run = 0;  ///< the last to have shown one
    protocol::Warrant shown;
    Number least = 0;
    node::MapVersion removed_in = 0;
    node::MapVersion held_in = 0;  ///< the latest under which its upper node let it serve
  };

  void read_map();
  protocol::Warrant shown(int site, RunId run) const {
    return sites_[site].run == run ? sites_[site].shown : protocol::Warrant{};
  }

  protocol::Context& context_;
  Lease lease_;
  std::vector<OfSite> sites_;
  std::uint64_t map_changes_ = 0;
};

}  // namespace ranpool::server
