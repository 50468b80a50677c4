#pragma once

#include "api/du/layout.h"
#include "api/du/sample_buffer.h"
#include "nr/modulation/equaliser.h"

namespace ranpool::du {

/// A server measures compressed samples, whose own noise hides any SINR far above what their MCS needs. This
/// measures those again, from the DU's samples. An instance is one thread's scratch memory.
class SinrMeter {
 public:
  explicit SinrMeter(const Layout& layout) : layout_(layout) {}

  /// Leaves a result alone unless compression may have cost its SINR a decibel.
  void correct(PuschResult& result, const SampleBuffer& samples);

 private:
  const Layout& layout_;
  nr::Estimator estimator_{kMaxLayers};
  nr::AlignedVector<nr::Iq> grid_;
  nr::AlignedVector<std::uint8_t> estimate_;
};

}  // namespace ranpool::du
