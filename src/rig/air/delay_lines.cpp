#include "rig/air/delay_lines.h"

#include <cmath>
#include <numbers>
#include <span>

namespace ranpool::rig {
namespace {

struct Tap {
  double nanos;
  double db;
};

// TS 38.104 annex G.2.1.
// clang-format off
constexpr Tap kLineOfSight[] = {{0, 0}};
constexpr Tap kTdlA30[] = {{0, -15.5},  {10, 0},     {15, -5.1},  {20, -5.1},   {25, -9.6},    {50, -8.2},
                           {65, -13.1}, {75, -11.5}, {105, -11},  {135, -16.2}, {150, -16.6},  {290, -26.2}};
constexpr Tap kTdlB100[] = {{0, 0},     {10, -2.2},  {20, -0.6},  {30, -0.6},   {35, -0.3},    {45, -1.2},
                            {55, -5.9}, {120, -2.2}, {170, -0.8}, {245, -6.3},  {330, -7.5},   {480, -7.1}};
constexpr Tap kTdlC300[] = {{0, -6.9},  {65, 0},     {70, -7.7},  {190, -2.5},  {195, -2.4},   {200, -9.9},
                            {240, -8},  {325, -6.6}, {520, -7.1}, {1045, -13},  {1510, -14.2}, {2595, -16}};
// clang-format on

DelayLine make_line(std::span<const Tap> taps, int numerology) {
  DelayLine line{.taps = static_cast<int>(taps.size())};
  line.responses.resize(2 * taps.size() * DelayLine::kStride);
  double sum = 0;
  for (const Tap& tap : taps) sum += std::pow(10, tap.db / 10);
  for (std::size_t tap = 0; tap < taps.size(); ++tap) {
    line.amplitudes[tap] = std::sqrt(std::pow(10, taps[tap].db / 10) / sum);
    for (std::size_t at = 0; at < DelayLine::kStride; ++at) {
      const auto turn =
          std::polar(1.0, -2e-9 * std::numbers::pi * subcarrier_hertz(numerology) * taps[tap].nanos * at);
      line.responses[2 * tap * DelayLine::kStride + at] = turn.real();
      line.responses[(2 * tap + 1) * DelayLine::kStride + at] = turn.imag();
    }
  }
  return line;
}

template <const auto& Taps>
const DelayLine& built(int numerology) {
  static const std::array kLines = {make_line(Taps, 0), make_line(Taps, 1)};
  return kLines[numerology];
}

}  // namespace

const DelayLine& delay_line(Propagation::Model model, int numerology) {
  constexpr std::array kByModel = {built<kLineOfSight>, built<kTdlA30>, built<kTdlB100>, built<kTdlC300>};
  return kByModel[static_cast<int>(model)](numerology);
}

}  // namespace ranpool::rig
