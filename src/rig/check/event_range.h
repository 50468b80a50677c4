#pragma once

#include "history/format.h"
#include "protocol/settings.h"

namespace ranpool::rig {

template <typename Event, typename... Kinds>
constexpr bool kIsOneOf = (std::is_same_v<Event, Kinds> || ...);

/// The carrier that an event is about.
template <typename Event>
CarrierId carrier_of(const protocol::Settings& settings, const Event& event) {
  if constexpr (requires { event.carrier; }) {
    return event.carrier;
  } else {
    return settings.carrier_of(event.user);
  }
}

/// Whether an event's fields are in range for this network, so that the checks may index and add with them.
template <typename Event>
bool in_range(const protocol::Settings& settings, const Event& event) {
  const auto is_time = [](Nanos time) { return time >= kLongAgo && time <= kNever; };
  bool ok = true;
  if constexpr (
      requires { event.user; } || requires { event.carrier; }) {
    ok = carrier_of(settings, event) < static_cast<CarrierId>(settings.carriers());
  }
  // The slots of these are only names.
  if constexpr (requires { event.slot; } && !kIsOneOf<Event, history::Report, history::LostPacket>)
    ok &= event.slot > slot_at(kLongAgo) && event.slot < slot_at(kNever);
  if constexpr (requires { event.t; }) ok &= is_time(event.t);
  if constexpr (requires { event.prbs; }) {
    ok &= event.prbs >= 1 && event.prbs <= phy::kMaxPrbs && event.mcs <= phy::kMaxMcs;
  }
  if constexpr (std::is_same_v<Event, history::Submit>)
    ok &= event.first_prb + event.prbs <= phy::kMaxPrbs && event.layers <= nr::kMaxLayers;
  if constexpr (requires { event.end; }) {
    ok &= event.end <= history::End::kMissed && is_time(event.created) && is_time(event.samples_sent) &&
          is_time(event.clock_offset) && is_time(event.stretch) && event.layers() <= nr::kMaxLayers;
  }
  if constexpr (requires { event.step; }) ok &= event.step <= history::Ending::Step::kSetAside;
  if constexpr (requires { event.previous_last_act; }) ok &= is_time(event.previous_last_act);
  return ok;
}

/// Throws InputError: the history does not belong with this scenario, or is damaged.
[[noreturn]] void reject_event(NodeId node);

}  // namespace ranpool::rig
