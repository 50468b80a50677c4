#include "rig/scenario/carrier_mix.h"

#include <fmt/format.h>

#include <algorithm>

namespace ranpool::rig {
namespace {

std::string counted(int count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string in_words(const protocol::Settings& settings, const CarrierKind& kind) {
  const protocol::Carrier& its = kind.carrier;
  return fmt::format("{} of {} PRBs at {} kHz, {}, {}, {} up and {} down{}", kind.count, its.prbs,
                     its.scs_khz,
                     its.duplex == protocol::Duplex::kFdd ? "FDD" : "TDD " + settings.tdd_pattern,
                     counted(its.antennas, "antenna"), counted(its.ul_layers, "layer"), its.dl_layers,
                     its.block_check == protocol::BlockCheck::kCrc ? ", CRC only" : "");
}

}  // namespace

std::vector<CarrierKind> carrier_kinds(const protocol::Settings& settings) {
  if (settings.each_carrier.empty()) return {{settings.carrier(0), 0, settings.carriers()}};
  std::vector<CarrierKind> kinds;
  for (CarrierId id = 0; id < settings.each_carrier.size(); ++id) {
    const protocol::Carrier& carrier = settings.each_carrier[id];
    if (carrier.prbs == 0) continue;
    auto kind = std::ranges::find(kinds, carrier, &CarrierKind::carrier);
    if (kind == kinds.end()) kind = kinds.insert(kind, {carrier, id, 0});
    ++kind->count;
  }
  return kinds;
}

std::string carriers_in_words(const protocol::Settings& settings) {
  constexpr std::size_t kMostNamed = 6;
  std::vector<CarrierKind> kinds = carrier_kinds(settings);
  std::ranges::stable_sort(kinds, std::greater{}, &CarrierKind::count);
  std::vector<std::string> words;
  for (std::size_t i = 0; i < std::min(kinds.size(), kMostNamed); ++i)
    words.push_back(in_words(settings, kinds[i]));
  if (kinds.size() > kMostNamed)
    words.push_back("and " + counted(static_cast<int>(kinds.size() - kMostNamed), "rarer kind"));
  return fmt::to_string(fmt::join(words, "; "));
}

double slot_share(const protocol::Settings& settings, Direction direction) {
  const double all = settings.all_prbs();
  double share = 0;
  for (const auto& [carrier, first, count] : carrier_kinds(settings))
    share += count * carrier.prbs_per_tick() / all * settings.slot_share(carrier, direction);
  return share;
}

double busy_tick_share(const protocol::Settings& settings, Direction direction) {
  const std::vector<CarrierKind> kinds = carrier_kinds(settings);
  const Slot period = period_in_ticks(settings);
  double busy = 0;
  for (Slot tick = 0; tick < period; ++tick) {
    const auto carries = [&](const CarrierKind& kind) {
      return settings.carries(kind.first, direction, tick);
    };
    if (std::ranges::any_of(kinds, carries)) ++busy;
  }
  return busy / static_cast<double>(period);
}

double least_tick_share(const protocol::Settings& settings, Direction direction) {
  double least = 1;
  for (const auto& [carrier, first, count] : carrier_kinds(settings))
    least = std::min(least, settings.slot_share(carrier, direction) / carrier.ticks_per_slot());
  return least;
}

Slot period_in_ticks(const protocol::Settings& settings) {
  return std::max<Slot>(std::ssize(settings.tdd_pattern), 1) *
         protocol::Carrier{.scs_khz = settings.scs_khz}.ticks_per_slot();
}

}  // namespace ranpool::rig
