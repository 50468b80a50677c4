#pragma once

#include <memory>

#include "phy/phy.h"

namespace ranpool::phy {

/// The real receiver and transmitter.
std::unique_ptr<Phy> make_ldpc_phy(const Config& config);

/// What it needs of Decoding::scratch for each reception.
std::size_t ldpc_scratch_bytes(int prbs);

}  // namespace ranpool::phy
