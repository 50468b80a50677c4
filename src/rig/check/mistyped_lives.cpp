#include "rig/check/mistyped_lives.h"

#include "rig/check/event_range.h"

namespace ranpool::rig {

MistypedLives::MistypedLives(const protocol::Settings& settings, const history::Stream& stream) {
  if (stream.node().kind() != NodeKind::kUpper) return;
  int life = 0;
  std::set<int> heard;
  stream.for_each([&]<typename Event>(const Event& event, Bytes) {
    if constexpr (std::is_same_v<Event, history::Start>) {
      ++life;
    } else if constexpr (std::is_same_v<Event, history::Rewind>) {
      if (!in_range(settings, event)) lives_.insert(life);
    } else if constexpr (kIsOneOf<Event, history::Deliver, history::Gap, history::Report>) {
      heard.insert(life);
    }
  });
  for (const int served : heard) lives_.erase(served);
}

}  // namespace ranpool::rig
