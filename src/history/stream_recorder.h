#pragma once

#include "base/bytes.h"
#include "history/events.h"

namespace ranpool::history {

struct PlaysLoss;
struct LostPacket;

/// A Recorder as its runtime sees it. One thread at a time calls it.
class StreamRecorder : public Recorder {
 public:
  void record(const Attempt& event) final;
  void record(const Hold& event) final;
  void record(const Acknowledge& event) final;
  void record(const Report& event) final;
  void record(const Takeover& event) final;
  void record(const Combine& event) final;
  void record(const Deliver& event) final;
  void record(const Gap& event) final;
  void record(const Rewind& event) final;
  void record(const Recovered& event) final;
  void record(const Noted& event) final;
  void record(const Forgot& event) final;
  void record(const Ending& event) final;
  void record(const Submit& event) final;
  void record(const Asked& event) final;
  void record(const Served& event) final;
  void record(const Air& event) final;
  void record(const Late& event) final;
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
  void store(const auto& event);

  Nanos clock_offset_ = 0;
};

}  // namespace ranpool::history
