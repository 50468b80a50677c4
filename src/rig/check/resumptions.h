#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "history/events.h"
#include "history/stream.h"
#include "protocol/settings.h"
#include "rig/check/mistyped_lives.h"

namespace ranpool::rig {

/// How a life of an upper node found a site's ledger.
struct Resumption {
  /// For each of the site's carriers, how many of the application's calls still stood. Empty if the history
  /// has no such ledger.
  std::vector<std::size_t> calls;
  std::vector<std::size_t> undone;  ///< the same, of the latest ones that were taken back
};

/// Follows an upper node's history, and finds for each start the call after which the ledger was as it found
/// it.
class Resumptions {
 public:
  /// `mistyped` has been given no event yet, and `follow` must get none that it passes over.
  Resumptions(const protocol::Settings& settings, const history::Stream& stream, MistypedLives mistyped);
  /// For events of several histories. `preview` must get them all before `follow` does.
  explicit Resumptions(const protocol::Settings& settings) : settings_(settings) {}

  template <typename Event>
  void preview(const Event& event) {
    if constexpr (std::is_same_v<Event, history::Noted>) {
      if (!event.is_found) return;
      Site& site = sites_[event.site];
      site.standing = site.now = Calls(settings_.carriers_per_site);
      site.found[event.ledger];
      site.counts.push_back(false);
    } else if constexpr (requires { event.ledger; }) {
      const auto site = sites_.find(settings_.site_of_user(event.user));
      if (event.ledger != 0 && site != sites_.end()) site->second.counts.back() = true;
    }
  }

  /// For each event in turn. Returns something for a ledger that a life has found.
  template <typename Event>
  std::optional<Resumption> follow(const Event& event) {
    if constexpr (std::is_same_v<Event, history::Noted>) {
      if (event.is_found) return resume(event.site, event.ledger);
      note(event.site, event.ledger);
    } else if constexpr (requires { event.ledger; }) {
      call(settings_.carrier_of(event.user), event.ledger);
    }
    return std::nullopt;
  }

 private:
  void call(CarrierId carrier, history::LedgerDigest ledger);
  void note(int site, history::LedgerDigest ledger);
  Resumption resume(int site, history::LedgerDigest ledger);

  using Calls = std::vector<std::size_t>;  ///< by carrier
  struct Site {
    Calls standing;
    Calls now;                                     ///< that the present life's ledger has
    std::map<history::LedgerDigest, Calls> found;  ///< by some life. Empty until the ledger has been so
    /// For each life that is yet to come. One that made no call, as when it was given the wrong storage and
    /// was refused, takes nothing back unless it is the last.
    std::deque<bool> counts;
  };

  const protocol::Settings& settings_;
  std::map<int, Site> sites_;
};

}  // namespace ranpool::rig
