#include "nr/modulation/constellation.h"

#include <algorithm>
#include <cmath>

namespace ranpool::nr {
namespace {

/// One axis of a constellation.
struct Axis {
  int bits;
  float unit;

  float level(int field) const {
    const int half = 1 << (bits - 1);
    return static_cast<float>(2 * (((field + half) & (2 * half - 1)) - half) + 1) * unit;
  }
  int field(float value) const {
    const int half = 1 << (bits - 1);
    const int rank = static_cast<int>(std::clamp(value / (2 * unit) + half, 0.0F, 2.0F * half - 1));
    return (rank - half) & (2 * half - 1);
  }
};

/// Calls `visit(axis, index of the point, index of the value)` for every element that is not empty.
template <class Visit>
void for_each_element(std::size_t elements, int qm, std::size_t stride, Visit visit) {
  const std::size_t subcarriers = elements / kGridSymbols;
  for (const SymbolRun& run : kSymbolRuns) {
    const Axis axis = run.pilots ? Axis{1, kPilotLevel} : Axis{qm / 2, unit_level(qm)};
    for (int symbol = run.first; symbol < run.first + run.count; ++symbol) {
      for (std::size_t at = 0; at < subcarriers; at += run.pilots ? 2 : 1) {
        visit(axis, symbol * subcarriers + at, symbol * stride + at);
      }
    }
  }
}

}  // namespace

void points_to_values(std::span<const Point> points, int qm, Complex* values, std::size_t stride) {
  for (const int symbol : kPilotSymbols)
    std::fill_n(values + symbol * stride, points.size() / kGridSymbols, 0);
  for_each_element(points.size(), qm, stride, [&](Axis axis, std::size_t point, std::size_t value) {
    values[value] = {axis.level(points[point] >> axis.bits), axis.level(points[point])};
  });
}

void values_to_points(const Complex* values, std::size_t stride, int qm, std::span<Point> points) {
  std::ranges::fill(points, 0);
  for_each_element(points.size(), qm, stride, [&](Axis axis, std::size_t point, std::size_t value) {
    points[point] = axis.field(values[value].real()) << axis.bits | axis.field(values[value].imag());
  });
}

}  // namespace ranpool::nr
