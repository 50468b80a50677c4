#include "config/bandwidth.h"

#include <algorithm>
#include <array>

namespace ranpool::config {
namespace {

/// 0 PRBs where the spacing has no such channel.
struct Bandwidth {
  int mhz;
  int prbs_at_15;
  int prbs_at_30;

  int prbs(int scs_khz) const { return scs_khz == 15 ? prbs_at_15 : prbs_at_30; }
};

// clang-format off
constexpr auto kBandwidths = std::to_array<Bandwidth>({
    {3, 15, 0},     {5, 25, 11},    {10, 52, 24},   {15, 79, 38}, {20, 106, 51}, {25, 133, 65},
    {30, 160, 78},  {35, 188, 92},  {40, 216, 106}, {45, 242, 119}, {50, 270, 133},
    {60, 0, 162},   {70, 0, 189},   {80, 0, 217},   {90, 0, 245}, {100, 0, 273}});
// clang-format on

}  // namespace

std::optional<int> prbs_of_bandwidth(double mhz, int scs_khz) {
  const auto* known = std::ranges::find(kBandwidths, mhz, &Bandwidth::mhz);
  if (known == kBandwidths.end() || known->prbs(scs_khz) == 0) return std::nullopt;
  return known->prbs(scs_khz);
}

std::string bandwidths_of(int scs_khz) {
  std::string list;
  for (const Bandwidth& bandwidth : kBandwidths) {
    if (bandwidth.prbs(scs_khz) > 0) list += (list.empty() ? "" : ", ") + std::to_string(bandwidth.mhz);
  }
  return list;
}

}  // namespace ranpool::config
