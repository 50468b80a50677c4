#include "live/inbox.h"

#include "live/bundle.h"

namespace ranpool::live {

Inbox::Inbox(const Environment& environment)
    : buffers_(Receiver::kBatch * Receiver::kBufferBytes, environment.polls()),
      receiver_(*environment.socket) {
  for (int i = 0; i < Receiver::kBatch; ++i) {
    receiver_.set_buffer(i, &buffers_.bytes()[i * Receiver::kBufferBytes]);
  }
  datagrams_.reserve(Receiver::kBatch * kMaxBundled);
}

bool Inbox::fill(node::Sealer& sealer, const Timebase& timebase) {
  const int packets = receiver_.receive();
  datagrams_.clear();
  rejected_ = 0;
  was_full_ = packets == Receiver::kBatch;
  for (int i = 0; i < packets; ++i) {
    const Nanos arrived = timebase.at(receiver_.arrival(i));
    for_each_datagram(receiver_.packet(i), [&](Bytes datagram) {
      if (const auto envelope = sealer.open(datagram)) {
        datagrams_.push_back({*envelope, node::messages_of(datagram), arrived});
      } else {
        ++rejected_;
      }
    });
  }
  return packets > 0;
}

}  // namespace ranpool::live
