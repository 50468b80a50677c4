#pragma once

#include "base/bytes.h"
#include "history/events.h"

namespace ranpool::history {

struct PlaysLoss;
struct LostPacket;

/// A Recorder as its runtime sees it. One thread at a time calls it.
class StreamRecorder : public Recorder {
 public:
  using Recorder::record;
  void record(const PlaysLoss& event);
  void record(const LostPacket& event);

  /// The node's clock minus true air time. It is taken off the times of every event but Late, which the
  /// runtime gives in true air time. If the node's clock stands still so as not to go back, the difference
  /// changes from turn to turn, and is to be set in each.
  void set_clock_offset(Nanos offset) { clock_offset_ = offset; }
  /// The current life did something at this true air time. One store, for every turn.
  virtual void set_last_act(Nanos time) = 0;
  /// Makes what has been recorded survive a crash. It is called before anything is sent.
  virtual void commit() {}

 protected:
  friend class PartRecorder;
  virtual void append(Bytes record) = 0;

 private:
  void take(AnyEvent any) final;
  void store(auto event);

  Nanos clock_offset_ = 0;
};

/// Events are encoded as always, and then dropped.
class NoHistory final : public StreamRecorder {
  std::uint64_t count() const override { return 0; }
  void set_last_act(Nanos /*time*/) override {}
  void append(Bytes /*record*/) override {}
};

}  // namespace ranpool::history
