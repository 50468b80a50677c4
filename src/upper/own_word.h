#pragma once

#include "upper/ledger.h"
#include "upper/witnesses.h"

namespace ranpool::upper {

/// Raises a ticket when only a site's own word covers slots that it skipped, by a pause or a restart. If its
/// memory was put back meanwhile, it has forgotten ACKs, and no node can tell. Nothing waits for this.
class OwnWord {
 public:
  /// The arguments outlive it.
  OwnWord(protocol::Context& context, Ledger& ledger, const Boots& boots)
      : context_(context), ledger_(ledger), boots_(boots) {}

  /// The run has paused that many times. With 0 it only vouches for its forebears. It must be said before the
  /// run's word moves the roll. Returns whether that has been judged.
  bool on_skip(RunId run, std::uint32_t pauses);
  /// Before the roll moves.
  void note_restarts();
  /// Once a slot.
  void tick();

 private:
  void begin();
  void note(Head::Skip skip);
  Witnesses witnesses() const { return Witnesses::by_greetings(context_.settings, roll_, boots_); }

  protocol::Context& context_;
  Ledger& ledger_;
  const Boots& boots_;
  Head::Skip inherited_ = ledger_.head().skip;  ///< from the last life, until it is judged
  RunId run_ = 0;
  std::uint32_t pauses_ = 0;
  std::vector<BootTag> roll_;  ///< as it was at the skip. Empty once that is judged
  Slot until_ = 0;             ///< as Boots::now: a server that has failed with the site is silent by then
};

}  // namespace ranpool::upper
