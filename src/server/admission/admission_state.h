#pragma once

#include "server/admission/request.h"

namespace ranpool::server {

/// How far one server has come with an attempt's admission.
struct AttemptAdmission {
  enum class State : std::uint8_t {
    kOpen,
    kOffered,       ///< to the standby. A refusal follows, as in the next state, unless it comes back
    kRefusalWaits,  ///< for a time, since the partner may grant it
    kAnswered,
  };
  State state = State::kOpen;
  Cause cause = Cause::kCores;
  std::uint8_t tokens = 0;  ///< as in its Offer
  bool is_offered_here = false;
  bool is_granted = false;  ///< by this server
};

/// The same for a site's slot.
struct SlotAdmission {
  std::size_t unanswered = 0;  ///< of this server's requests
  Work asked;                  ///< by all of its attempts
  Work granted;                ///< by this server
  Work partners;               ///< granted by the partner; at most this, until `told`
  bool in_hand = false;        ///< this server or its partner is answering it
  bool told = false;           ///< by the partner
  bool has_news = false;       ///< for the partner
  bool is_barred = false;      ///< this standby has refused all of it
  bool refusals_wait = false;
};

}  // namespace ranpool::server
