#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/slot_ring.h"
#include "protocol/messages.h"
#include "protocol/timing.h"
#include "server/admission/request.h"

namespace ranpool::server {

/// A host's part in sharing one direction of the link, a slot at a time.
///
/// Each site brings an equal guarantee to the one server that its plan names as owner. That server pays for
/// conforming requests, gives the rest of its bytes to the dealer, and pays for more out of the answer.
class LinkArbiter {
 public:
  /// Takes a slot's requests in the order in which they deserve to be served, each once.
  using Decide = std::function<void(std::span<Request>)>;

  /// `most_requests` is how many one slot is expected to have at most.
  LinkArbiter(protocol::Timing::Round timing, Slot open_slots, std::size_t most_requests, Decide decide);

  /// A site's share, less what its messages take of the link anyway. A partner's site brings none.
  void add_guarantee(Slot slot, std::int64_t bytes);
  /// The shares of sites that have stopped. They are added to each slot in which any other site is heard.
  void set_unclaimed(std::int64_t bytes) { unclaimed_ = bytes; }
  /// No larger block is worth asking the dealer's credit for, since it could not cross the link in time.
  void set_largest_block(std::int64_t bytes) { largest_block_ = bytes; }
  void add(const Request& request);
  void on_deal(Slot slot, std::int64_t bytes);

  /// Decides what can be decided, and returns when there may be more.
  Nanos advance(Nanos now);
  /// What must go to the dealer, once for each slot.
  std::optional<protocol::LinkReport> take_report();
  /// Whether some slot is waiting for its plans.
  bool is_gathering() const { return gathering_; }
  /// Whether this server's own sites have been served.
  bool is_settled(Slot slot) const;

 private:
  struct Round {
    Slot slot = slot_at(kLongAgo);
    std::vector<Request> requests;
    int guarantees = 0;
    std::int64_t brought = 0;  ///< by them
    std::int64_t bytes = 0;
    bool reported = false;
    bool answered = false;
  };

  Round& open(Slot slot);
  void report(Round& round);
  /// Pays for what fits, in order.
  static void fund(Round& round);
  Nanos advance(Round& round, Nanos now);

  protocol::Timing::Round timing_;
  Decide decide_;
  SlotRing<Round> rounds_;
  SlotTimer opener_;
  std::vector<protocol::LinkReport> reports_;
  std::int64_t unclaimed_ = 0;
  std::int64_t largest_block_ = 0;
  bool gathering_ = false;
  Nanos due_ = kLongAgo;
};

/// The sites that have had an overdue block refused in one pass over a slot's requests. Their later blocks
/// are refused too, so that their debt falls until the overdue one is first in line.
class HeldSites {
 public:
  bool holds(const Request& request) const { return std::ranges::count(sites_, request.place.site) > 0; }
  void on_refused(const Request& request) {
    if (request.is_overdue() && sites_.size() < sites_.capacity() && !holds(request))
      sites_.push_back(request.place.site);
  }

 private:
  boost::container::static_vector<std::uint16_t, 16> sites_;
};

}  // namespace ranpool::server
