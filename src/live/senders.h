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

  enum class Age : std::uint8_t {
    kReplay,    ///< it is to be dropped
    kUnproven,  ///< the node may read or answer it, but it is no sign of life
    kFresh,
  };

  /// `receivers` are the nodes of the process. Each has a table of its own, since a site's key can speak to
  /// that site in anybody's name.
  explicit Senders(std::vector<NodeId> receivers = {});

  /// A replay was sent kReplayAge before the sender's newest, or is no newer and comes that long after it.
  /// Each clock is compared with itself for that, so clocks need not agree. `own_arrival` is on the
  /// receiver's.
  Age judge(const node::Datagram& datagram, Nanos own_arrival);
  /// The last two lives of each sender, at any receiver.
  std::vector<Heard> heard() const;

  /// The fingerprint on datagrams that fail their keyed check. Anybody can write it, so it is only a hint for
  /// the log. 0 is none.
  void note_claim(std::uint32_t fingerprint) { claim_.store(fingerprint, std::memory_order_relaxed); }
  std::uint32_t take_claim() { return claim_.exchange(0); }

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
    std::atomic<std::uint16_t> newest;
    std::atomic<std::uint16_t> keying;
    bool is_listed;
    // Of the newest.
    std::atomic<Boot> boot;
    std::atomic<Nanos> first_arrived;
    std::atomic<Nanos> last_arrived;
    std::size_t next_listed;
  };
  static constexpr std::size_t kEntries = 1 << 16;

  std::size_t index_of(const node::Envelope& envelope) const;
  Entry& entry(std::size_t index) const { return reinterpret_cast<Entry*>(memory_.bytes().data())[index]; }
  void begin_life(std::size_t index, const node::Datagram& datagram);

  std::atomic<Nanos> last_correction_ = 0;
  std::atomic<Nanos> most_correction_ = kLongAgo;
  std::atomic<std::uint32_t> claim_ = 0;
  SpinLock new_lives_;
  std::vector<NodeId> receivers_;  ///< sorted
  std::size_t entries_ = kEntries * std::max<std::size_t>(receivers_.size(), 1);
  Mapping memory_{entries_ * sizeof(Entry), false};
  /// The entries in use are a list, so that nobody touches the others. This is its first index, plus one.
  std::atomic<std::size_t> first_listed_ = 0;
};

}  // namespace ranpool::live
