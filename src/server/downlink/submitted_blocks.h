#pragma once

#include "node/parcels.h"
#include "protocol/context.h"
#include "protocol/downlink_messages.h"

namespace ranpool::server {

/// The parts of one carrier's slot, left unread in the frames that brought them.
class SubmittedBlocks {
 public:
  /// Returns whether this part has made it whole. One that does not fit the others is dropped.
  bool add(protocol::Context& context, const node::Datagram& datagram, const protocol::SubmissionPart& part,
           node::Parcel parcel);
  bool is_whole() const { return !parts_.empty() && missing_ == 0; }
  std::size_t size() const { return bytes_; }

  // For any core, once it is whole.
  /// Asks for the first of its bytes.
  void fetch() const;
  /// Checks the parts, and gathers them in `room` if there are several. That has kMaxSubmissionBytes. The
  /// result is empty if one fails its keyed check.
  Bytes read(node::Sealer* sealer, std::uint8_t* room) const;

 private:
  struct Part {
    node::Parcel parcel;
    Buffer memory;
  };

  ArenaArray<Part> parts_;
  std::uint32_t bytes_ = 0;
  int missing_ = 0;
};

}  // namespace ranpool::server
