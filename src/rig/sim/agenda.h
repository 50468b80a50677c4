#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "rig/sim/packet.h"

namespace ranpool::rig::sim {

class Actor;
class Lane;

/// Something that is to happen to an actor. `tag` and `packet` are the actor's own.
struct Happening {
  Nanos at = 0;
  Actor* actor = nullptr;
  std::uint64_t tag = 0;
  PacketRef packet;
};

class Actor {
 public:
  /// One without a lane may touch anything, so nothing else happens meanwhile.
  explicit Actor(Lane* lane = nullptr) : lane_(lane) {}
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;
  virtual ~Actor() = default;
  virtual void happen(Happening& happening) = 0;
  Lane* lane() const { return lane_; }

 private:
  Lane* lane_;
};

/// The virtual clock and all that is yet to happen. Happenings of one instant keep the order in which they
/// were added, so a run depends on nothing but its seed.
///
/// Nearly everything is due within a few slots, so it is a timing wheel, whose cost for each happening does
/// not grow with the network. What lies beyond the wheel waits in a heap.
class Agenda {
 public:
  explicit Agenda(Nanos start);

  Nanos now() const { return now_; }
  /// A time in the past means now.
  void add(Happening happening);
  /// Plays all that is due before `end`, and leaves the clock there.
  void run_until(Nanos end) {
    run_until(end, [](Happening& happening) { happening.actor->happen(happening); });
  }
  /// The same, with `play` in place of the actors.
  void run_until(Nanos end, const auto& play) {
    for (;;) {
      while (!current_.empty() && current_.front().at < end) {
        Happening happening = take_next();
        play(happening);
      }
      if (tick_ >= end >> kTickBits) break;
      advance_tick();
    }
    now_ = std::max(now_, end);
  }

  struct Due {
    Happening* happening;  ///< valid until the next `add`
    std::uint64_t order;   ///< among those of its instant
  };
  /// Lists what is due before `end`, in no order. `end` is under a millisecond away.
  void look_ahead(Nanos end, std::vector<Due>& due);

 private:
  static constexpr int kTickBits = 7;
  static constexpr std::int64_t kTicks = 8192;

  struct Entry {
    Nanos at = 0;
    std::uint64_t order = 0;
    std::uint32_t index = 0;  ///< into `stored_`

    bool operator>(const Entry& other) const { return at != other.at ? at > other.at : order > other.order; }
  };
  struct Stored {
    Happening happening;
    std::uint64_t order = 0;
    std::uint32_t next = 0;  ///< in its tick's list, or in the free list; 0 ends both
  };

  Happening take_next();
  void advance_tick();

  Nanos now_;
  std::int64_t tick_;
  std::uint64_t next_order_ = 0;
  std::vector<Stored> stored_;
  std::uint32_t free_ = 0;
  std::vector<Entry> current_;  ///< heap of this tick
  std::vector<std::uint32_t> wheel_;
  std::vector<Entry> beyond_;  ///< heap
};

}  // namespace ranpool::rig::sim
