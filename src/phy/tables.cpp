#include "phy/tables.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace ranpool::phy {
namespace {

constexpr std::array<Measurement, (kMaxMcs + 1) * kMeasuredPrbs.size()> kMeasured = {{
#include "phy/measured.inc"
}};

Measurement interpolate(int prbs, int mcs) {
  std::size_t above = 1;
  while (kMeasuredPrbs[above] < prbs) ++above;
  const Measurement& a = kMeasured[mcs * kMeasuredPrbs.size() + above - 1];
  const Measurement& b = kMeasured[mcs * kMeasuredPrbs.size() + above];
  const float low = kMeasuredPrbs[above - 1];
  const float high = kMeasuredPrbs[above];
  // Costs grow in proportion to the length, and what a short block loses shrinks as its inverse.
  const float size = prbs;
  const float linear = (size - low) / (high - low);
  const float inverse = linear * high / size;
  return {.waterfall = {std::lerp(a.waterfall.half_db, b.waterfall.half_db, inverse),
                        std::lerp(a.waterfall.sigma_db, b.waterfall.sigma_db, inverse)},
          .demodulate = std::lerp(a.demodulate, b.demodulate, linear),
          .pass = std::lerp(a.pass, b.pass, linear),
          .fail = std::lerp(a.fail, b.fail, linear),
          .combined = std::lerp(a.combined, b.combined, linear),
          .encode = std::lerp(a.encode, b.encode, linear)};
}

struct Entry {
  BlockShape shape;
  nr::TransportFormat format;
  Measurement measurement;
};

std::vector<Entry> make_entries() {
  std::vector<Entry> entries;
  entries.reserve(kMaxPrbs * (kMaxMcs + 1));
  for (int prbs = 1; prbs <= kMaxPrbs; ++prbs) {
    for (int mcs = 0; mcs <= kMaxMcs; ++mcs) {
      const nr::TransportFormat made = nr::make_format(nr::kMcsTable[mcs], prbs);
      const BlockShape block{.bytes = static_cast<std::uint32_t>(made.bytes),
                             .coded_bits = static_cast<std::uint32_t>(made.coded_bits()),
                             .code_blocks = static_cast<std::uint8_t>(made.code_blocks),
                             .qm = static_cast<std::uint8_t>(made.qm)};
      entries.push_back({block, made, interpolate(prbs, mcs)});
    }
  }
  return entries;
}

const Entry& entry(int prbs, int mcs) {
  static const std::vector<Entry> kEntries = make_entries();
  return kEntries[(prbs - 1) * (kMaxMcs + 1) + mcs];
}

}  // namespace

const BlockShape& shape(int prbs, int mcs) { return entry(prbs, mcs).shape; }
const nr::TransportFormat& format(int prbs, int mcs) { return entry(prbs, mcs).format; }
const Measurement& measurement(int prbs, int mcs) { return entry(prbs, mcs).measurement; }

int adaptive_width(const Pusch& pusch) {
  // Each width serves up to the MCS at whose SNR its quantisation noise costs about 0.15 dB.
  constexpr std::array<int, 4> kLastMcs = {4, 10, 17, 23};
  const auto more =
      static_cast<int>(std::ranges::count_if(kLastMcs, [&](int last) { return pusch.mcs > last; }));
  // Four streams for one layer average that noise down by a bit's worth. Under 4 bits they no longer do.
  if (pusch.pdu.nr_of_layers == 1) return 4 + std::max(0, more - (pusch.streams == 4 ? 1 : 0));
  // Telling layers apart raises it, most of all with no stream to spare.
  if (pusch.pdu.nr_of_layers < pusch.streams) return 4 + more;
  return 5 + more + (pusch.streams == 4 && pusch.pdu.qam_mod_order > 4 ? 1 : 0);
}

}  // namespace ranpool::phy
