#include "phy/carrying_phy.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <new>
#include <numbers>
#include <optional>

#include "base/random.h"
#include "phy/arithmetic_load.h"
#include "phy/breaks.h"
#include "phy/carried.h"
#include "phy/decode_cost.h"
#include "phy/link_curve.h"
#include "phy/pdsch_encoder.h"
#include "phy/progress.h"

namespace ranpool::phy {
namespace {

/// What `prepare` leaves in the scratch memory.
struct Prospect {
  nr::TransportFormat format;
  /// Null if no reception is intact.
  const std::uint8_t* block = nullptr;
  /// The chance that any one code block passes.
  double chance = 0;
  /// Of every draw. It follows from the receptions alone, so two servers that hold the same ones agree.
  std::uint64_t seed = 0;
  bool flat = true;
  float snr_db = NAN;
};
static_assert(sizeof(Prospect) <= kCarryingScratchBytes);

Prospect assess(const Decoding& decoding) {
  Prospect prospect{.format = nr::make_format(decoding.receptions[0].pusch.pdu)};
  std::uint32_t block_hash = 0;
  Combination combination;
  for (int at = decoding.reception_count - 1; at >= 0; --at) {
    const Reception& reception = decoding.receptions[at];
    const std::optional<Carried> carried = read_carried(reception);
    if (!carried) continue;
    if (prospect.block == nullptr) {
      prospect.block = carried->block.data();
      block_hash = carried->block_hash;
      prospect.flat = carried->flat;
      prospect.snr_db = static_cast<float>(carried->snr_db);
      prospect.seed = mix(mix(block_hash, reception.pusch.slot), reception.pusch.user);
    }
    if (carried->block_hash == block_hash) combination.add(reception.pusch, carried->snr_db);
  }
  if (prospect.block == nullptr) return prospect;
  prospect.chance = std::pow(1 - combination.error_rate(), 1.0 / prospect.format.code_blocks);
  return prospect;
}

/// With a mean of 1.
double log_normal(Random& random, double sigma) {
  const double radius = std::sqrt(-2 * std::log(1 - random.uniform()));
  const double normal = radius * std::cos(2 * std::numbers::pi * random.uniform());
  return std::exp(sigma * normal - sigma * sigma / 2);
}

class CarryingPhy final : public Phy {
 public:
  explicit CarryingPhy(const Config& config) : config_(config) {
    if (config.modelled) return;
    load_.emplace();
    encoder_.emplace();
  }

  Nanos prepare(Decoding& decoding) override {
    Progress(decoding).start(decoding.resume);
    const Prospect& prospect = *new (decoding.scratch) Prospect(assess(decoding));
    decoding.snr_db = prospect.snr_db;
    Nanos cost = 0;
    for (int at = 0; at < decoding.reception_count && config_.kind == Config::Kind::kLdpc; ++at) {
      const Nanos one = estimation_cost(decoding.receptions[at].pusch, prospect.flat);
      Breaks::after(one);
      cost += one;
    }
    return cost;
  }

  Nanos decode(Decoding& decoding, int code_block) override {
    const Progress progress(decoding);
    if (!progress.worth_decoding(config_, code_block)) return 0;
    const Prospect& prospect = *std::launder(reinterpret_cast<const Prospect*>(decoding.scratch));
    Random random(mix(prospect.seed, code_block));
    const bool passed = random.uniform() < prospect.chance;
    if (passed) {
      const nr::TransportFormat& format = prospect.format;
      const int start = code_block * format.segment_bytes();
      const int end = std::min(start + format.segment_bytes(), format.bytes);
      std::copy(prospect.block + start, prospect.block + end, &progress.block()[start]);
    }
    progress.record(code_block, passed);
    if (config_.kind == Config::Kind::kLdpc)
      return code_block_cost(decoding, prospect.format, prospect.flat, passed);
    const double nanos = tunable_nanos(config_, prospect.format) * log_normal(random, config_.spread);
    for (auto left = static_cast<Nanos>(nanos); left > 0; left -= Breaks::kEvery) {
      const Nanos piece = std::min(left, Breaks::kEvery);
      if (load_) load_->run(static_cast<double>(piece));
      Breaks::after(piece);
    }
    return static_cast<Nanos>(nanos);
  }

  bool finish(Decoding& decoding) override { return Progress(decoding).all_passed(); }

  Nanos encode(const nr::PdschPdu& pdu, Bytes block, ScrambledBits& bits) override {
    bits = encoder_ ? encoder_->encode(pdu, block) : modelled_encoder_.encode(pdu, block);
    return encode_cost(pdu);
  }

 private:
  Config config_;
  /// The model has neither.
  std::optional<ArithmeticLoad> load_;
  std::optional<PdschEncoder> encoder_;
  ModelledPdschEncoder modelled_encoder_;
};

}  // namespace

std::unique_ptr<Phy> make_carrying_phy(const Config& config) { return std::make_unique<CarryingPhy>(config); }

}  // namespace ranpool::phy
