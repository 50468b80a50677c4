#pragma once

#include <span>

#include "nr/modulation/pilots.h"

/// Smoothing of the pilots' readings: as much as the channel's shape allows.
namespace ranpool::nr {

/// Whether noise alone explains how the readings differ from their mean. Costs a few operations.
bool looks_flat(const PilotReadings& readings);

/// Estimates the channel on every subcarrier. It takes out the phase ramp that a timing offset causes, and
/// fits straight pieces whose length is chosen for the least expected error. Returns false, and writes
/// nothing, if the plain mean is the better estimate after all.
bool fit_channel(const PilotReadings& readings, std::span<Complex> subcarriers);

}  // namespace ranpool::nr
