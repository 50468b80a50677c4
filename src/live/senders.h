#pragma once

#include <atomic>
#include <vector>

#include "live/system.h"
#include "node/node.h"

namespace ranpool::live {

/// What one process has heard from each node. It tells replays from fresh datagrams, and bounds the offsets
/// between clocks. Any thread may call it.
class Senders {
 public:
  /// Younger copies cannot be told from a network's duplicates, which the protocol absorbs.
  static constexpr Nanos kReplayAge = millis(100);

  struct Heard {
    NodeId sender;
    Life life = 0;
    Nanos last_sent = 0;  ///< on the sender's clock
    /// Arrival on our clock minus sending on its clock: the shortest trip, plus how far our clock is ahead.
    Nanos least_delay = 0;
  };

  /// False for a datagram sent kReplayAge before the sender's newest. Only the sender's clock is compared
  /// with itself, so clocks need not agree. One from another start is left to the node, which answers it.
  bool admit(const node::Datagram& datagram);
  /// The last two lives of each sender.
  std::vector<Heard> heard() const;

  /// What this process adds to its Timebase. It dates its datagrams so, but not its history.
  struct Correction {
    Nanos last = 0;
    Nanos most = 0;  ///< others find its least delay shorter by this
  };
  void note_correction(Nanos total) {
    last_correction_ = total;
    most_correction_ = std::max(most_correction_.load(), total);
  }
  Correction correction() const { return {last_correction_, most_correction_}; }

 private:
  struct OfLife {
    std::atomic<Life> life;
    std::atomic<Nanos> last_sent;
    std::atomic<Nanos> least_delay;
  };
  struct alignas(64) Entry {
    std::array<OfLife, 2> lives;
    std::atomic<std::size_t> newest;
    std::atomic<Boot> boot;  ///< of the newest
  };
  static constexpr std::size_t kEntries = 1 << 16;

  Entry& entry(std::size_t raw_id) const { return reinterpret_cast<Entry*>(memory_.bytes().data())[raw_id]; }

  std::atomic<Nanos> last_correction_ = 0;
  std::atomic<Nanos> most_correction_ = kLongAgo;
  SpinLock new_lives_;
  Mapping memory_{kEntries * sizeof(Entry), false};
};

}  // namespace ranpool::live
