#include "phy/phy.h"

#include <stdexcept>

#include "phy/carrying_phy.h"
#include "phy/progress.h"

namespace ranpool::phy {

std::size_t progress_bytes(int prbs, int mcs) { return Progress::bytes(format(prbs, mcs)); }

std::size_t scratch_bytes(int /*prbs*/, int /*reception_count*/) { return kCarryingScratchBytes; }

std::unique_ptr<Phy> make_phy(const Config& config) {
  shape(1, 0);  // builds the tables now, and not on the slot path
  if (config.samples_carry_payload()) return make_carrying_phy(config);
  throw std::runtime_error("the LDPC receiver is not built yet; use decoder.kind: tunable");
}

}  // namespace ranpool::phy
