#include "phy/uplink_compression.h"

#include "nr/modulation/combiner.h"

namespace ranpool::phy {
namespace {

/// Shared by all radio units on a thread, so that it stays in the cache.
nr::Combiner& combiner() {
  thread_local nr::Combiner own;
  return own;
}

}  // namespace

void compress_uplink(const Config& config, const nr::Placement& placement, std::span<const nr::Iq> samples,
                     int width, MutableBytes out) {
  if (config.streams() < config.antennas) samples = combiner().combine(placement, samples);
  compression::compress_bfp(samples, width, out);
}

void prepare_uplink_compression(const Config& config) {
  if (config.streams() < config.antennas) combiner();
}

}  // namespace ranpool::phy
