#include "phy/ldpc_phy.h"

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <new>

#include "base/prefetch.h"
#include "nr/coding/decoder.h"
#include "phy/compressed_grid.h"
#include "phy/pdsch_encoder.h"
#include "phy/progress.h"

namespace ranpool::phy {
namespace {

/// Within 0.03 dB, from the float's exponent and a parabola through its mantissa.
float decibels(float ratio) {
  const auto bits = std::bit_cast<std::int32_t>(ratio);
  const float fraction = static_cast<float>(bits & 0x7FFFFF) * 0x1p-23F;
  return 3.0103F * (static_cast<float>((bits >> 23) - 127) + fraction * (1.3466F - 0.3466F * fraction));
}

class LdpcPhy final : public Phy {
 public:
  LdpcPhy(const Config& config, std::unique_ptr<nr::CodeBlockDecoder> decoder)
      : config_(config),
        decoder_(decoder ? std::move(decoder) : std::make_unique<nr::BuiltInDecoder>()),
        receiver_({.antennas = kMaxStreams,
                   .layers = 1,
                   .transform_precoding = false,
                   .transmissions = kMaxTransmissions}) {}

  Nanos prepare(Decoding& decoding) override {
    const Progress progress(decoding);
    progress.start(decoding.resume);
    for (int at = 0; at < decoding.reception_count; ++at) {
      const Reception& reception = decoding.receptions[at];
      receiver_.estimate(reception.pusch.pdu, grid_of(reception), equaliser_memory(decoding, at));
    }
    const float snr = equaliser_of(decoding, decoding.reception_count - 1).snr;
    decoding.snr_db = snr > 0 ? decibels(snr) : NAN;
    return 0;  // the table counts it with the code blocks
  }

  Nanos decode(Decoding& decoding, int code_block) override {
    const Progress progress(decoding);
    if (!progress.worth_decoding(config_, code_block)) return 0;
    const std::size_t segment = progress.format().segment_bytes();
    prefetch(&progress.block()[code_block * segment], segment);
    boost::container::static_vector<CompressedGrid, kMaxTransmissions> grids;
    std::array<nr::PuschReception, kMaxTransmissions> receptions;
    for (int at = 0; at < decoding.reception_count; ++at) {
      grids.push_back(grid_of(decoding.receptions[at]));
      receptions[at] = {&equaliser_of(decoding, at), &progress.format(), &grids.back()};
    }
    const nr::DecodeResult result =
        receiver_.decode(std::span(receptions).first(decoding.reception_count), code_block, *decoder_,
                         {.max_iterations = decoding.is_patient ? kMaxIterations : config_.max_iterations,
                          .needs_parity = decoding.needs_parity},
                         progress.block());
    progress.record(code_block, result.passed);
    const int tracked = equaliser_of(decoding, 0).is_flat ? 0 : decoding.receptions[0].pusch.streams;
    return code_block_cost(decoding.receptions[0].pusch, decoding.reception_count, tracked, result.passed);
  }

  bool finish(Decoding& decoding) override {
    const Progress progress(decoding);
    if (!progress.all_passed()) return false;
    if (nr::transport_block_passes(progress.format(), progress.block())) return true;
    // Some code block passed wrongly, and nothing says which.
    progress.clear();
    return false;
  }

  Nanos encode(const nr::PdschPdu& pdu, Bytes block, ScrambledBits& bits) override {
    bits = encoder_.encode(pdu, block);
    return encode_cost(pdu);
  }

 private:
  static CompressedGrid grid_of(const Reception& reception) {
    return {reception.data, reception.width, reception.pusch.pdu.rb_size, reception.pusch.streams};
  }

  static void* equaliser_memory(const Decoding& decoding, int reception) {
    std::uint8_t* memory = decoding.scratch;
    for (const Reception& earlier : std::span(decoding.receptions).first(reception))
      memory += ldpc_scratch_bytes(earlier.pusch.pdu.rb_size, earlier.pusch.streams);
    return memory;
  }

  static const nr::Equaliser& equaliser_of(const Decoding& decoding, int reception) {
    return *std::launder(static_cast<const nr::Equaliser*>(equaliser_memory(decoding, reception)));
  }

  Config config_;
  std::unique_ptr<nr::CodeBlockDecoder> decoder_;
  nr::PuschReceiver receiver_;
  PdschEncoder encoder_;
};

}  // namespace

std::unique_ptr<Phy> make_ldpc_phy(const Config& config, std::unique_ptr<nr::CodeBlockDecoder> decoder) {
  return std::make_unique<LdpcPhy>(config, std::move(decoder));
}

std::size_t ldpc_scratch_bytes(int prbs, int streams) {
  return nr::round_up(nr::Equaliser::bytes(prbs, streams), 64);
}

}  // namespace ranpool::phy
