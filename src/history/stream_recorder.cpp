#include "history/stream_recorder.h"

#include "history/format.h"

namespace ranpool::history {
namespace {

template <typename Event>
Event in_true_time(Event event, Nanos clock_offset) {
  // What a node does as it is made has no time.
  if (event.t != kLongAgo) event.t -= clock_offset;
  return event;
}

}  // namespace

void StreamRecorder::store(const auto& event) {
  std::array<std::uint8_t, kMaxRecordBytes> buffer;
  append(encode(event, buffer));
}

void StreamRecorder::record(const Attempt& event) {
  StoredAttempt stored{in_true_time(event, clock_offset_), clock_offset_};
  stored.created -= clock_offset_;
  if (stored.samples_sent != kNever) stored.samples_sent -= clock_offset_;
  store(stored);
}
void StreamRecorder::record(const Hold& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Acknowledge& event) { store(event); }
void StreamRecorder::record(const Report& event) { store(event); }
void StreamRecorder::record(const Takeover& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Combine& event) { store(event); }
void StreamRecorder::record(const Deliver& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Gap& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Rewind& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Recovered& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Noted& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Forgot& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Ending& event) { store(in_true_time(event, clock_offset_)); }
void StreamRecorder::record(const Submit& event) { store(event); }
void StreamRecorder::record(const Asked& event) { store(event); }
void StreamRecorder::record(const Served& event) { store(event); }
void StreamRecorder::record(const Air& event) { store(event); }
void StreamRecorder::record(const Late& event) { store(event); }
void StreamRecorder::record(const PlaysLoss& event) { store(event); }
void StreamRecorder::record(const LostPacket& event) { store(event); }

}  // namespace ranpool::history
