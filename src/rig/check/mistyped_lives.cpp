#include "rig/check/mistyped_lives.h"

#include <vector>

#include "rig/check/event_range.h"

namespace ranpool::rig {

MistypedLives::MistypedLives(const protocol::Settings& settings, const history::Stream& stream) {
  if (stream.node().kind() != NodeKind::kUpper) return;
  struct Told {
    int cursors = 0;
    bool names_a_stranger = false;
    bool was_heard = false;
  };
  std::vector<Told> lives(1);
  stream.for_each([&]<typename Event>(const Event& event, Bytes) {
    if constexpr (std::is_same_v<Event, history::Start>) {
      lives.emplace_back();
    } else if constexpr (std::is_same_v<Event, history::Rewind>) {
      ++lives.back().cursors;
      lives.back().names_a_stranger |= !in_range(settings, event);
    } else if constexpr (kIsOneOf<Event, history::Deliver, history::Gap, history::Report>) {
      lives.back().was_heard = true;
    }
  });
  int places = 0;
  for (int site = 0; site < settings.sites; ++site)
    places += settings.upper_of_site(site) == stream.node().index() ? settings.users_per_site() : 0;
  // Too few cursors may also be what a reboot took, so they count unless the next life tells them all anew.
  bool are_told_anew = false;
  for (int life = static_cast<int>(lives.size()) - 1; life >= 0; --life) {
    const Told& told = lives[life];
    const bool has_too_few = are_told_anew && told.cursors > 0 && told.cursors < places;
    if (!told.was_heard && (told.names_a_stranger || has_too_few)) {
      lives_.insert(life);
    } else {
      are_told_anew = told.cursors == places;
    }
  }
}

}  // namespace ranpool::rig
