#include "phy/phy.h"

#include "phy/carrying_phy.h"
#include "phy/either_phy.h"
#include "phy/ldpc_phy.h"
#include "phy/link_curve.h"
#include "phy/progress.h"

namespace ranpool::phy {

std::size_t progress_bytes(const Pusch& pusch) { return Progress::bytes(pusch); }

std::size_t scratch_bytes(const Config& config, const Pusch& pusch) {
  if (config.samples_carry_payload()) return kCarryingScratchBytes;
  return ldpc_scratch_bytes(pusch);
}

std::unique_ptr<Phy> make_phy(const Config& config) {
  waterfall(make_pusch({}, 0, 0, {.rb_size = 1}));  // builds the tables now, and not on the slot path
  return config.modelled ? make_carrying_phy(config) : make_either_phy(config);
}

}  // namespace ranpool::phy
