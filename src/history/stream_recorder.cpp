#include "history/stream_recorder.h"

#include "history/format.h"

namespace ranpool::history {

void StreamRecorder::store(auto event) {
  if constexpr (requires { event.t; }) {
    // What a node does as it is made has no time.
    if (event.t != kLongAgo) event.t -= clock_offset_;
  }
  std::array<std::uint8_t, kMaxRecordBytes> buffer;
  append(encode(event, buffer));
}

void StreamRecorder::take(AnyEvent any) {
  const auto store_it = [this]<typename Event>(const Event* event) {
    if constexpr (std::is_same_v<Event, Attempt>) {
      StoredAttempt stored{*event, clock_offset_};
      stored.created -= clock_offset_;
      if (stored.samples_sent != kNever) stored.samples_sent -= clock_offset_;
      this->store(stored);
    } else {
      this->store(*event);
    }
  };
  std::visit(store_it, any);
}

void StreamRecorder::record(const PlaysLoss& event) { store(event); }
void StreamRecorder::record(const LostPacket& event) { store(event); }

}  // namespace ranpool::history
