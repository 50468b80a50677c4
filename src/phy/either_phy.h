#pragma once

#include <memory>

#include "phy/phy.h"

namespace ranpool::phy {

/// The live decoder that `config` names. A third copy may be from before `decoder.kind` was changed, so a
/// patient decoding goes to the decoder that its samples were made for.
std::unique_ptr<Phy> make_either_phy(const Config& config);

/// As `scratch_bytes`, for a Decoding that may be patient.
std::size_t patient_scratch_bytes(const Config& config, const Pusch& pusch);

}  // namespace ranpool::phy
