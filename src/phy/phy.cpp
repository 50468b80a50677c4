#include "phy/phy.h"

#include "phy/carrying_phy.h"
#include "phy/ldpc_phy.h"
#include "phy/progress.h"

namespace ranpool::phy {

std::size_t progress_bytes(int prbs, int mcs) { return Progress::bytes(format(prbs, mcs)); }

std::size_t scratch_bytes(const Config& config, int prbs, int reception_count) {
  if (config.samples_carry_payload()) return kCarryingScratchBytes;
  return reception_count * ldpc_scratch_bytes(prbs, config.streams());
}

std::unique_ptr<Phy> make_phy(const Config& config) {
  shape(1, 0);  // builds the tables now, and not on the slot path
  return config.samples_carry_payload() ? make_carrying_phy(config) : make_ldpc_phy(config);
}

}  // namespace ranpool::phy
