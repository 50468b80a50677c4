#pragma once

#include <bit>

#include "base/ids.h"

namespace ranpool::daemon {

/// What has become of one UE's blocks from its mark on. It outlives the node's crashes.
struct UeWindow {
  /// The first two are as 0.3.0 wrote them, and as zeroed memory reads. `upgrade` replaces them.
  /// At kEnded the place has its next generation, and the site's MAC has not been told yet.
  enum class Stage : std::uint8_t { kOldAttached, kOldLeft, kAttached, kLeft, kEnded };

  static UeWindow ended_for(Seq first) { return {first, 0, 0, Stage::kEnded, 0, 0}; }
  /// Before anything else is called.
  void upgrade();

  Seq next() const { return mark + blocks; }
  Seq given_up_until() const { return mark + std::countr_one(given_up); }
  bool has_left() const { return stage == Stage::kLeft; }
  bool has_ended() const { return stage == Stage::kEnded; }
  /// It has left, and its mark is its last.
  bool has_departed() const { return has_left() && blocks == 0; }
  /// Started, and neither acknowledged nor given up.
  bool is_open(Seq seq) const { return seq - mark < blocks && ((acked | given_up) & bit_of(seq)) == 0; }
  bool has_given_up(Seq seq) const { return seq - mark < blocks && (given_up & bit_of(seq)) != 0; }
  /// False also for a block below one that was given up and passed.
  bool is_acked(Seq seq) const;

  /// These two take an open block.
  void acknowledge(Seq seq);
  void give_up(Seq seq) { given_up |= bit_of(seq); }
  /// The mark passes the given-up blocks below `safe`.
  void pass_gap(Seq safe);
  /// Gives up the open blocks that a later one waits for, and forgets the rest.
  void leave();

  Seq mark;
  std::uint64_t given_up;  ///< bit n is block `mark + n`
  std::uint64_t acked;     ///< likewise
  Stage stage;
  std::uint8_t blocks;
  std::uint32_t acked_below;  ///< at least this many just below the mark were acknowledged

 private:
  std::uint64_t bit_of(Seq seq) const { return std::uint64_t{1} << (seq - mark); }
  void step();
  void pass_acked();
};

}  // namespace ranpool::daemon
