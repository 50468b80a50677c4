#pragma once

#include "fronthaul/ecpri.h"
#include "fronthaul/section.h"

namespace ranpool::fronthaul {

/// Numbers the O-RAN messages of one flow, from one sender to one site, in the order in which they leave.
/// Datagrams that were written ahead of time cannot know that order: slots are encoded side by side, and some
/// are never sent.
class SequenceCounter {
 public:
  /// `messages` is a chain that an EcpriWriter wrote.
  void stamp(MutableBytes messages) {
    for_each_message(messages, [&](std::uint8_t type, Bytes payload) {
      if (type != kIqData && type != kRealTimeControl) return true;
      PlaneHeader plane;
      WireReader(payload).get(plane.eaxc);
      EcpriWriter::Sequence& next = sequences_[plane.carrier()];
      messages[payload.data() - messages.data() + sizeof(plane.eaxc)] =
          type == kIqData ? next.user++ : next.control++;
      return true;
    });
  }

 private:
  std::array<EcpriWriter::Sequence, EcpriWriter::kMaxEaxc> sequences_{};
};

}  // namespace ranpool::fronthaul
