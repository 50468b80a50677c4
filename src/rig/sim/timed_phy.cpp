#include "rig/sim/timed_phy.h"

#include <utility>

#include "phy/carrying_phy.h"
#include "phy/decode_cost.h"
#include "phy/ldpc_phy.h"

namespace ranpool::rig::sim {
namespace {

/// Decodes each code block with the table's limit too, and scales the table's time by the iterations of both.
class ComparingDecoder final : public nr::CodeBlockDecoder {
 public:
  /// `beyond_table` outlives it.
  explicit ComparingDecoder(float& beyond_table) : beyond_table_(beyond_table) {}

  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& options,
                          MutableBytes block) override {
    nr::DecodeOptions as_measured = options;
    as_measured.max_iterations = phy::Config{}.max_iterations;
    const nr::DecodeResult usual = decoder_.decode(format, code_block, transmissions, as_measured, block);
    const nr::DecodeResult own = decoder_.decode(format, code_block, transmissions, options, block);
    const auto by_table = [&](bool passed) {
      return phy::decoder_nanos(format, static_cast<int>(transmissions.size()), passed);
    };
    // Rate recovery and the CRC count as one more.
    const float share = static_cast<float>(own.iterations + 1) / static_cast<float>(usual.iterations + 1);
    beyond_table_ = share * by_table(usual.passed) - by_table(own.passed);
    return own;
  }

 private:
  nr::Decoder decoder_;
  float& beyond_table_;
};

class TimedPhy final : public phy::Phy {
 public:
  explicit TimedPhy(const phy::Config& config)
      : real_(phy::make_ldpc_phy(config, std::make_unique<ComparingDecoder>(beyond_table_),
                                 /*is_trusted=*/true)) {}

  Nanos prepare(phy::Decoding& decoding) override { return real_->prepare(decoding); }
  Nanos decode(phy::Decoding& decoding, int code_block) override {
    const Nanos by_table = real_->decode(decoding, code_block);
    return by_table + static_cast<Nanos>(std::exchange(beyond_table_, 0));
  }
  bool finish(phy::Decoding& decoding) override { return real_->finish(decoding); }
  Nanos encode(const nr::PdschPdu& pdu, Bytes block, phy::ScrambledBits& bits) override {
    return real_->encode(pdu, block, bits);
  }

 private:
  float beyond_table_ = 0;  ///< of the last code block
  std::unique_ptr<phy::Phy> real_;
};

}  // namespace

std::unique_ptr<phy::Phy> make_timed_phy(const phy::Config& config) {
  if (phy::is_as_measured(config)) return phy::make_phy(config);
  return std::make_unique<TimedPhy>(config);
}

}  // namespace ranpool::rig::sim
