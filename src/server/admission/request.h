#pragma once

#include <optional>

#include "base/direction.h"
#include "fronthaul/section.h"
#include "protocol/messages.h"
#include "server/admission/admission_constants.h"
#include "server/admission/work.h"

namespace ranpool::server {

using Cause = protocol::Refusal::Cause;

/// One site's slot, and where on this host its work falls.
struct SiteSlot {
  Slot slot = 0;
  std::uint16_t site = 0;
  std::uint16_t lane = 0;  ///< 0 unless the site has cores of its own
  NodeId partner;
};

/// An uplink block or a carrier's downlink slot that wants link bytes and core time.
struct Request {
  enum class Answer : std::uint8_t { kNone, kGranted, kOffered, kRefused };

  SiteSlot place;
  Work work;
  Nanos serial = 0;  ///< the part of `work` that cannot be spread over cores
  std::int32_t bytes = 0;
  std::uint16_t index = 0;
  std::uint8_t waited = 0;
  bool may_offer = false;    ///< the partner could decode it instead
  bool is_recovery = false;  ///< of acknowledged blocks: it comes first, and is nobody's after a crash

  // Set by admission.
  Nanos largest = 0;     ///< if it stands for several blocks: the jobs of the largest
  float rank = 0;        ///< the lowest is served first
  float tokens = 0;      ///< how much of the queue it may use, from 0 to 1
  bool owed = false;     ///< it goes on its site's guaranteed share
  bool is_paid = false;  ///< its site's share of the link was set aside for it
  Answer answer = Answer::kNone;
  Cause cause = Cause::kCores;

  bool is_conforming() const { return tokens > 0; }
  std::int32_t unpaid_bytes() const { return is_paid ? 0 : bytes; }
  void refuse(Cause why) { std::tie(answer, cause) = std::pair(Answer::kRefused, why); }
};

/// What comes with one site's requests for one slot.
struct Posting {
  Direction direction = Direction::kUplink;
  SiteSlot place;
  /// If this server has the site's share of the link: what its messages take of that.
  std::optional<std::int64_t> message_bytes = {};
  /// What an uplink plan's blocks and messages would take of the link, which is the same at both servers.
  std::optional<std::int64_t> plan_bytes = {};
  int waiting = 0;  ///< as in the PlanHeader
};

}  // namespace ranpool::server
