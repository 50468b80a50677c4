#pragma once

#include "fronthaul/ecpri.h"
#include "protocol/downlink_messages.h"

namespace ranpool::fake {

/// Lets `change(part)` rewrite each SubmissionPart among a datagram's messages.
template <typename Change>
void change_parts(MutableBytes messages, Change&& change) {
  fronthaul::for_each_message(messages, [&](std::uint8_t type, Bytes payload) {
    WireWriter out(messages.data() + (payload.data() - messages.data()));
    return type != protocol::SubmissionPart::kType ||
           protocol::for_each_entry<protocol::SubmissionPart>(payload, [&](protocol::SubmissionPart part) {
             change(part);
             out.put(part);
           });
  });
}

}  // namespace ranpool::fake
