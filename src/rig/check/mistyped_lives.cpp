#include "rig/check/mistyped_lives.h"

#include <algorithm>
#include <vector>

#include "rig/check/event_range.h"

namespace ranpool::rig {

MistypedLives::MistypedLives(const protocol::Settings& settings, const history::Stream& stream) {
  if (stream.node().kind() != NodeKind::kUpper) return;
  struct Told {
    int cursors = 0;
    bool names_a_stranger = false;
    bool was_heard = false;
    std::set<history::LedgerDigest> found;
    std::set<history::LedgerDigest> ledgers;  ///< all that it has had
  };
  std::vector<Told> lives(1);
  stream.for_each([&]<typename Event>(const Event& event, Bytes) {
    if constexpr (std::is_same_v<Event, history::Start>) {
      lives.emplace_back();
      return;
    }
    Told& told = lives.back();
    told.names_a_stranger |= !in_range(settings, event);
    if constexpr (std::is_same_v<Event, history::Rewind>) {
      ++told.cursors;
    } else if constexpr (std::is_same_v<Event, history::Noted>) {
      told.ledgers.insert(event.ledger);
      if (event.is_found) told.found.insert(event.ledger);
    } else if constexpr (std::is_same_v<Event, history::Ending>) {
      // A removed site's users are ended without a word from it.
      if (event.ledger != 0) told.ledgers.insert(event.ledger);
    } else if constexpr (kIsOneOf<Event, history::Deliver, history::Recovered, history::Gap,
                                  history::Report>) {
      told.was_heard = true;
    }
  });
  int places = 0;
  for (int site = 0; site < settings.sites; ++site)
    places += settings.upper_of_site(site) == stream.node().index() ? settings.users_per_site() : 0;
  // Too few cursors may also be what a reboot took, so they count unless the next life tells them all anew.
  bool are_told_anew = false;
  std::set<history::LedgerDigest> found_next;
  for (int life = static_cast<int>(lives.size()) - 1; life >= 0; --life) {
    const Told& told = lives[life];
    const bool has_too_few = are_told_anew && told.cursors > 0 && told.cursors < places;
    const bool is_abandoned =
        !told.was_heard && !told.ledgers.empty() && !found_next.empty() &&
        std::ranges::none_of(found_next, [&](auto one) { return told.ledgers.contains(one); });
    if (is_abandoned) {
      abandoned_.insert(life);
    } else if (!told.found.empty()) {
      found_next = told.found;
    }
    if (!told.was_heard && (told.names_a_stranger || has_too_few || is_abandoned)) {
      lives_.insert(life);
    } else {
      are_told_anew = told.cursors == places;
    }
  }
}

}  // namespace ranpool::rig
