#pragma once

#include <memory>

#include "nr/coding/code_block_decoder.h"
#include "phy/phy.h"

namespace ranpool::phy {

/// The real receiver and transmitter, with `decoder` in place of our own if there is one. Unless that
/// `is_trusted`, our own must agree with it on the last code block of each standard block.
std::unique_ptr<Phy> make_ldpc_phy(const Config& config, std::unique_ptr<nr::CodeBlockDecoder> decoder = {},
                                   bool is_trusted = false);

/// What it needs of Decoding::scratch for each reception.
std::size_t ldpc_scratch_bytes(const Pusch& pusch);

}  // namespace ranpool::phy
