#include "phy/either_phy.h"

#include <algorithm>

#include "phy/carried.h"
#include "phy/carrying_phy.h"
#include "phy/ldpc_phy.h"

namespace ranpool::phy {
namespace {

class EitherPhy final : public Phy {
 public:
  explicit EitherPhy(const Config& config)
      : ldpc_(make_ldpc_phy(config)),
        carrying_(make_carrying_phy(config.samples_carry_payload() ? config : Config{.modelled = true})),
        own_(config.samples_carry_payload() ? *carrying_ : *ldpc_) {}

  Nanos prepare(Decoding& decoding) override { return one_for(decoding).prepare(decoding); }
  Nanos decode(Decoding& decoding, int code_block) override {
    return one_for(decoding).decode(decoding, code_block);
  }
  bool finish(Decoding& decoding) override { return one_for(decoding).finish(decoding); }
  Nanos encode(const nr::PdschPdu& pdu, Bytes block, ScrambledBits& bits) override {
    return own_.encode(pdu, block, bits);
  }

 private:
  Phy& one_for(const Decoding& decoding) const {
    if (!decoding.is_patient) return own_;
    const auto is_carried = [](const Reception& reception) { return read_carried(reception).has_value(); };
    return std::ranges::any_of(std::span(decoding.receptions).first(decoding.reception_count), is_carried)
               ? *carrying_
               : *ldpc_;
  }

  std::unique_ptr<Phy> ldpc_;
  std::unique_ptr<Phy> carrying_;
  Phy& own_;
};

}  // namespace

std::unique_ptr<Phy> make_either_phy(const Config& config) { return std::make_unique<EitherPhy>(config); }

std::size_t patient_scratch_bytes(const Config& config, const Pusch& pusch) {
  return std::max(kCarryingScratchBytes, config.modelled ? 0 : ldpc_scratch_bytes(pusch));
}

}  // namespace ranpool::phy
