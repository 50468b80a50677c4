#include "protocol/subject.h"

#include "fronthaul/ecpri.h"
#include "protocol/aired_messages.h"
#include "protocol/recovery_messages.h"

namespace ranpool::protocol {

std::uint8_t first_type_of(const node::Datagram& datagram) {
  std::uint8_t first = Hello::kType;
  fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes /*payload*/) {
    first = type;
    return false;
  });
  return first;
}

Subject subject_of(const node::Datagram& datagram) {
  // Towards a site, RecordBytes travels with the work.
  const bool is_from_site = datagram.envelope.from.kind() == NodeKind::kSite;
  switch (first_type_of(datagram)) {
    case Ping::kType:
    case Pong::kType:
      return Subject::kClock;
    case AskAired::kType:
    case Aired::kType:
      return Subject::kAired;
    case Recall::kType:
    case Secure::kType:
    case RecordBytes::kType:
    case RecordPart::kType:
      return is_from_site ? Subject::kRecovery : Subject::kWork;
    default:
      return Subject::kWork;
  }
}

}  // namespace ranpool::protocol
