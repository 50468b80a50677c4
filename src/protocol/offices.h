#pragma once

#include "protocol/settings.h"

/// Offices decide where copies had best go, and never where they may go: see journal/offices.md.
namespace ranpool::protocol {

/// Of two servers. A pair takes the most that it can get, and an ACK needs kApart.
enum class Separation : std::uint8_t { kNone, kApart, kOffices };

inline Separation separation(const Settings& settings, NodeId one, NodeId other) {
  if (!settings.apart(one, other)) return Separation::kNone;
  return settings.office_of(one) != settings.office_of(other) ? Separation::kOffices : Separation::kApart;
}

/// Whether one fault can take both, and leave `survivor`.
inline bool fail_together(const Settings& settings, NodeId one, NodeId other, NodeId survivor) {
  const int office = settings.office_of(one);
  return office == settings.office_of(survivor) ? !settings.apart(one, other)
                                                : office == settings.office_of(other);
}

}  // namespace ranpool::protocol
