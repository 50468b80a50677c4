#include "nr/modulation/transform_precoding.h"

#include <numbers>
#include <vector>

#include "support/every_target.h"

namespace ranpool::nr {
namespace {

RANPOOL_EVERY_TARGET_SUITE(TransformPrecoding);

TEST_P(TransformPrecoding, IsUndoneAsTheInverseDftIsDefinedAtEverySize) {
  for (int prbs = 1; prbs <= kMaxGridPrbs; ++prbs) {
    if (!can_transform(prbs)) continue;
    const int size = prbs * kSubcarriersPerPrb;
    std::vector<Complex> sent;
    std::vector<std::complex<double>> turns;
    for (int at = 0; at < size; ++at) {
      sent.emplace_back(std::polar(1.0, 0.7 * at * at));
      turns.push_back(std::polar(1.0, 2 * std::numbers::pi * at / size));
    }
    std::vector<Complex> in = sent;
    std::vector<Complex> out(size);
    undo_transform(prbs, in.data(), out.data());
    // A step that shares no factor with any size reaches each pass's every branch.
    for (int bin = 0; bin < size; bin += prbs < 10 ? 1 : 31) {
      std::complex<double> sum;
      for (int at = 0; at < size; ++at) sum += std::complex<double>(sent[at]) * turns[at * bin % size];
      ASSERT_LT(std::abs(std::complex<double>(out[bin]) - sum), 1e-5 * std::sqrt(size)) << prbs << " PRBs";
    }
  }
}

}  // namespace
}  // namespace ranpool::nr
