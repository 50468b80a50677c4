#include "phy/uplink_compression.h"

#include "nr/modulation/combiner.h"
#include "nr/modulation/spurs.h"

namespace ranpool::phy {
namespace {

/// Shared by all radio units on a thread, so that it stays in the cache.
nr::Combiner& combiner() {
  thread_local nr::Combiner own;
  return own;
}

/// Of one stream that has been compressed to `out`.
void recompress_spurs(const nr::PuschPdu& pdu, const nr::Iq* grid, int width, std::uint8_t* out) {
  const int prbs = pdu.rb_size;
  const std::size_t prb_bytes = bfp_prb_bytes(width);
  nr::PrbGrid clean;
  for (int prb = 0; prb < prbs; ++prb) {
    if (!nr::take_out_spur(pdu, grid, prb, clean)) continue;
    for (int symbol = 0; symbol < pdu.nr_of_symbols; ++symbol) {
      compression::compress_bfp(
          std::span(clean).subspan((pdu.start_symbol_index + symbol) * nr::kSubcarriersPerPrb,
                                   nr::kSubcarriersPerPrb),
          width, {out + (symbol * prbs + prb) * prb_bytes, prb_bytes});
    }
  }
}

}  // namespace

void compress_allocated(const nr::PuschPdu& pdu, std::span<const nr::Iq> samples, int width, MutableBytes out,
                        int from, int to) {
  from = std::max(from, pdu.start_symbol_index);
  const int symbols = std::min(to, pdu.start_symbol_index + pdu.nr_of_symbols) - from;
  if (symbols == nr::kGridSymbols) return compression::compress_bfp(samples, width, out);
  const std::size_t stream_bytes = sample_bytes(1, pdu.rb_size, width, pdu.nr_of_symbols);
  for (; !samples.empty();
       samples = samples.subspan(nr::grid_elements(pdu.rb_size)), out = out.subspan(stream_bytes)) {
    compression::compress_bfp(samples.subspan(from * pdu.subcarriers(), symbols * pdu.subcarriers()), width,
                              out.subspan(sample_bytes(1, pdu.rb_size, width, from - pdu.start_symbol_index),
                                          sample_bytes(1, pdu.rb_size, width, symbols)));
  }
}

void compress_uplink(const Pusch& pusch, std::span<const nr::Iq> samples, int width, MutableBytes out) {
  const nr::PuschPdu& pdu = pusch.pdu;
  if (pusch.streams < pusch.antennas) samples = combiner().combine(pdu, samples);
  compress_allocated(pdu, samples, width, out);
  const std::size_t stream_bytes = sample_bytes(1, pdu.rb_size, width, pdu.nr_of_symbols);
  for (int stream = 0; stream < pusch.streams; ++stream) {
    const nr::Iq* grid = &samples[stream * nr::grid_elements(pdu.rb_size)];
    if (nr::may_have_spur(pdu, grid)) recompress_spurs(pdu, grid, width, &out[stream * stream_bytes]);
  }
}

void prepare_uplink_compression(const Config& config) {
  if (config.streams() < config.antennas) combiner();
}

}  // namespace ranpool::phy
