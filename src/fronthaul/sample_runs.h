#pragma once

#include "fronthaul/uplane.h"

namespace ranpool::fronthaul {

/// One uplink section as it lies in the datagrams that brought it. Runs may come in any order, more than
/// once, and cut differently. No sample is read until `copy_to`.
class SampleRuns {
 public:
  SampleRuns() = default;
  /// False afterwards if the arena is full. If it may come `in_two`, each antenna's first symbols are a run.
  SampleRuns(Arena& arena, const Section& section, std::size_t mtu, bool in_two = false);
  /// Another hold on the same datagrams, for a job. `whole` is whole.
  SampleRuns(Arena& arena, const SampleRuns& whole);

  explicit operator bool() const { return !runs_.empty(); }
  /// False if the run is no part of the section.
  bool add(const SampleRun& run, Slice messages);
  bool whole() const { return !runs_.empty() && covered_ == section_.places(); }
  const Section& section() const { return section_; }

  /// For a job's hold: asks for what `copy_to` reads first.
  void fetch() const;
  /// Once whole, on any thread: writes each antenna's symbols in turn. If the messages are not what their
  /// runs said, it writes silence and returns false.
  bool copy_to(Slot slot, std::uint8_t* symbols) const;

 private:
  struct Run {
    Slice messages;
    int first = 0;
    int end = 0;
  };

  bool copy_run(const Run& run, Slot slot, std::uint8_t* symbols) const;

  ArenaArray<Run> runs_;
  Bytes first_;  ///< of a job's hold, so that it can be fetched without waiting for `runs_`
  Section section_;
  std::uint16_t count_ = 0;
  std::uint16_t joined_ = 0;  ///< the first runs, which cover `covered_` places without a gap
  int covered_ = 0;
};

}  // namespace ranpool::fronthaul
