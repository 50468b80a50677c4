#include "nr/modulation/transform_precoding.h"

#include <fftw3.h>

#include "nr/modulation/aligned_vector.h"

namespace ranpool::nr {
namespace {

fftwf_complex* as_fftw(Complex* values) { return reinterpret_cast<fftwf_complex*>(values); }

/// By PRB count. They last as long as the process.
const std::array<fftwf_plan, kMaxGridPrbs + 1>& plans() {
  static const auto kPlans = [] {
    const std::lock_guard lock(fftw_planner_mutex());
    AlignedVector<Complex> in(kMaxSubcarriers);
    AlignedVector<Complex> out(kMaxSubcarriers);
    std::array<fftwf_plan, kMaxGridPrbs + 1> all{};
    for (int prbs = 1; prbs <= kMaxGridPrbs; ++prbs) {
      if (!can_transform(prbs)) continue;
      // Planning by estimate, and not by timing, gives the same rounding in every run.
      all[prbs] = fftwf_plan_dft_1d(prbs * kSubcarriersPerPrb, as_fftw(in.data()), as_fftw(out.data()),
                                    FFTW_BACKWARD, FFTW_ESTIMATE);
    }
    return all;
  }();
  return kPlans;
}

}  // namespace

void prepare_transforms() { plans(); }

void undo_transform(int prbs, Complex* subcarriers, Complex* out) {
  fftwf_execute_dft(plans()[prbs], as_fftw(subcarriers), as_fftw(out));
}

std::mutex& fftw_planner_mutex() {
  static std::mutex mutex;
  return mutex;
}

}  // namespace ranpool::nr
