#pragma once

#include "fronthaul/section.h"
#include "server/admission/admission_constants.h"
#include "server/admission/work.h"

namespace ranpool::server {

using Direction = fronthaul::Direction;

/// One site's slot, and where on this host its work falls.
struct Place {
  Slot slot = 0;
  std::uint16_t site = 0;
  std::uint16_t shard = 0;
  std::uint16_t lane = 0;  ///< 0 unless the site has cores of its own
  NodeId partner;
};

/// An uplink block or a carrier's downlink slot that wants link bytes and core time.
struct Request {
  enum class Answer : std::uint8_t { kNone, kGranted, kOffered, kNoLink, kNoCores };

  Place place;
  Work work;
  Nanos code_block = 0;  ///< the part of `work` that cannot be spread over cores
  std::int32_t bytes = 0;
  std::uint16_t index = 0;
  std::uint8_t waited = 0;
  bool may_offer = false;  ///< the partner could decode it instead

  // Set by admission.
  float rank = 0;       ///< the lowest is served first
  float tokens = 0;     ///< how full its site's bucket is before it, from 0 to 1
  bool funded = false;  ///< it has its link bytes
  Answer answer = Answer::kNone;

  bool is_conforming() const { return tokens > 0; }
  bool is_overdue() const { return waited >= kOverdue; }
};

}  // namespace ranpool::server
