#include "nr/modulation/whitening.h"

#include <algorithm>
#include <cmath>

namespace ranpool::nr {

std::array<float, kMaxAntennas> whitening_of(std::span<const PilotReadings> antennas, float quantisation) {
  std::array<float, kMaxAntennas> all{};
  const std::span noise(all.data(), antennas.size());
  float mean = 0;
  for (std::size_t at = 0; at < antennas.size(); ++at) {
    noise[at] = std::max(antennas[at].empty_noise, least_noise(antennas[at], quantisation));
    mean += noise[at] / antennas.size();
  }
  // A PRB has only 12 empty elements, so antennas share one estimate unless chance cannot explain their own.
  const float chance = 1 + 3 / std::sqrt(static_cast<float>(antennas[0].count));
  const auto [least, most] = std::ranges::minmax(noise);
  const bool alike = most <= chance * chance * least;
  for (float& value : noise) value = std::sqrt(2 / (alike ? mean : value));
  return all;
}

}  // namespace ranpool::nr
