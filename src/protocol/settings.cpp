#include "protocol/settings.h"

namespace ranpool::protocol {
namespace {

/// For a DU that has not stated its own: the most that the usual splits give each direction.
constexpr SpecialSlot kUsualSpecialSlot{.downlink = kSymbolsPerSlot, .uplink = 4};

int symbols_or(const Settings& settings, Carrier its, SpecialSlot unstated, Direction direction, Slot tick) {
  if (!its.special_slot.is_stated()) its.special_slot = unstated;
  return its.symbols(settings.tdd_pattern, direction, tick);
}

}  // namespace

const Settings::Server Settings::kUndeclared{};

int Settings::all_cores() const {
  int cores = 0;
  for (int index = 0; index < servers; ++index) cores += cores_of(NodeId::server(index));
  return cores;
}

int Settings::count_offices() const {
  int last = 0;
  for (int index = 0; index < servers; ++index) last = std::max(last, office_of(NodeId::server(index)));
  return last + 1;
}

int Settings::du_symbols(CarrierId id, Direction direction, Slot tick) const {
  return symbols_or(*this, carrier(id), {kSymbolsPerSlot, kSymbolsPerSlot}, direction, tick);
}

double Settings::fullness(CarrierId id, Direction direction, Slot tick) const {
  return static_cast<double>(
             symbols_or(*this, carrier(id), dus ? kUsualSpecialSlot : SpecialSlot{}, direction, tick)) /
         kSymbolsPerSlot;
}

double Settings::slot_share(const Carrier& its, Direction direction) const {
  if (its.duplex == Duplex::kFdd) return 1;
  const std::string_view letters = its.pattern(tdd_pattern);
  int count = 0;
  for (const char letter : letters) count += its.symbols_of(letter, direction);
  return static_cast<double>(count) / kSymbolsPerSlot / static_cast<double>(letters.size());
}

Slot Settings::tdd_period() const {
  Slot period = std::ssize(tdd_pattern);
  for (const Carrier& its : each_carrier) {
    // One that is past the limit is refused, and must not overflow first.
    if (!its.own_pattern.empty() && period <= kLongestPattern)
      period = std::lcm(std::max<Slot>(period, 1), std::ssize(its.own_pattern));
  }
  return period;
}

}  // namespace ranpool::protocol
