#pragma once

#include <cstddef>
#include <span>

#include "nr/modulation/grid.h"

/// Between one allocation's points and their complex values, at unit mean power on data. The values lie in a
/// wider grid, whose symbols are `stride` apart.
namespace ranpool::nr {

void points_to_values(std::span<const Point> points, int qm, Complex* values, std::size_t stride);

/// Hard decisions.
void values_to_points(const Complex* values, std::size_t stride, int qm, std::span<Point> points);

}  // namespace ranpool::nr
