#include "nr/modulation/scrambler.h"

#include "nr/modulation/gold.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/scrambler.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

void add_sequence(BitPlanes coded, const std::uint64_t* sequence, int qm, int symbols) {
  const hn::ScalableTag<std::uint64_t> d;
  for (std::size_t word = 0; word * 64 < static_cast<std::size_t>(symbols); word += hn::Lanes(d)) {
    for (std::size_t at = word; at < qm * coded.stride; at += coded.stride)
      hn::StoreU(hn::LoadU(d, coded.words + at) ^ hn::LoadU(d, sequence + at), d, coded.words + at);
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(add_sequence);

Scrambler::Scrambler(int layers) : coded_(8 * plane_words(kMaxElements * layers)), sequence_(coded_.size()) {
  prepare_gold_tables();
}

BitPlanes Scrambler::encode(const Pdu& pdu, const TransportFormat& format, Bytes block) {
  const BitPlanes coded{coded_.data(), plane_words(format.symbols)};
  nr::encode(format, pdu.rv_index, block, coded);
  scramble(pdu, format.symbols, coded);
  return coded;
}

void Scrambler::scramble(const Pdu& pdu, int symbols, BitPlanes bits) {
  gold_planes(pdu.scrambling_seed(), pdu.qam_mod_order, 0, symbols, {sequence_.data(), bits.stride});
  HWY_DYNAMIC_DISPATCH(add_sequence)(bits, sequence_.data(), pdu.qam_mod_order, symbols);
}

}  // namespace ranpool::nr
#endif
