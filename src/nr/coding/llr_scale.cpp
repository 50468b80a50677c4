#include "nr/coding/llr_scale.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numbers>

#include "nr/coding/block_codec.h"
#include "nr/coding/workspace.h"

namespace ranpool::nr {
namespace {

/// One code block's soft bits, summed over repetitions and transmissions before any rounding. They lie as one
/// long transmission of version 0 would.
using Sums = std::vector<std::int64_t>;

std::vector<Sums> combine(const TransportFormat& format, std::span<const int> rvs,
                          std::span<const std::int8_t> soft_bits) {
  const CircularBuffer buffer(format.code);
  std::vector<Sums> all(format.code_blocks);
  for (int index = 0; index < format.code_blocks; ++index) {
    Sums& sums = all[index];
    for (std::size_t t = 0; t < rvs.size(); ++t) {
      const auto own = soft_bits.subspan(t * format.coded_bits() + format.first_symbol(index) * format.qm);
      int position = buffer.start(rvs[t]);
      for (int plane = 0; plane < format.qm; ++plane) {
        position = buffer.walk(position, format.symbols_of(index), [&](int to, int done, int count) {
          to -= buffer.begin();
          sums.resize(std::max<std::size_t>(sums.size(), to + count));
          for (int i = 0; i < count; ++i) sums[to + i] += own[(done + i) * format.qm + plane];
        });
      }
    }
  }
  return all;
}

/// In bits: what a soft bit of this magnitude tells, if it is true to its odds.
double information(double nats) {
  const double odds = std::exp(-nats);
  return 1 - (std::log1p(odds) + nats * odds / (1 + odds)) / std::numbers::ln2;
}

/// The scale at which the sums would hold just enough information to decode the block. If the block is near
/// the edge of decoding, that is close to their true scale.
double edge_scale(const TransportFormat& format, const std::vector<Sums>& all) {
  std::map<std::int64_t, double> counts;
  double informative = 0;
  for (const Sums& sums : all) {
    for (const std::int64_t sum : sums) {
      if (sum == 0) continue;
      ++counts[std::abs(sum)];
      ++informative;
    }
  }
  const double rate = format.code_blocks * format.code.message_bits / std::max(1.0, informative);
  // These codes need a little more than their rate.
  const double wanted = std::min(rate + std::min(0.09, 0.4 * (1 - rate)), 0.975) * informative;

  double low = 0.01;
  double high = 1e9;
  while (high > 1.01 * low) {
    const double scale = std::sqrt(low * high);
    double held = 0;
    for (const auto& [size, count] : counts) held += count * information(static_cast<double>(size) / scale);
    (held > wanted ? low : high) = scale;
  }
  return low;
}

DecodeResult decode_sums(Decoder& decoder, const Code& code, const Sums& sums, double scale,
                         const DecodeOptions& options) {
  std::vector<std::int8_t> soft(sums.size() + kVectorRoom);
  std::ranges::transform(sums, soft.begin(), [gain = kLlrScale / scale](std::int64_t sum) {
    return static_cast<std::int8_t>(std::lround(std::clamp(static_cast<double>(sum) * gain, -127.0, 127.0)));
  });
  const SoftBits whole{soft.data(), sums.size(), 0};
  return decoder.decode_code_block(code, 1, static_cast<int>(sums.size()), {&whole, 1}, options);
}

}  // namespace

std::optional<std::vector<std::uint8_t>> decode_at_scale(const TransportFormat& format,
                                                         std::span<const int> rvs,
                                                         std::span<const std::int8_t> soft_bits,
                                                         std::optional<double> scale,
                                                         const DecodeOptions& options) {
  // A version without the message's own bits needs a far better channel than its rate suggests, and so has
  // surer bits than the estimate allows.
  static constexpr std::array kSurerBy = {1.0, 1.4, 0.75, 2.0, 4.0, 16.0};
  const std::vector<Sums> all = combine(format, rvs, soft_bits);
  const double first = scale ? *scale : edge_scale(format, all);
  const std::size_t segment = format.segment_bytes();
  std::vector<std::uint8_t> block(format.decoded_bytes());
  Decoder decoder;
  for (int index = 0; index < format.code_blocks; ++index) {
    const auto passes = [&](double surer) {
      const DecodeResult result = decode_sums(decoder, format.code, all[index], first / surer, options);
      // More tries must not give a wrong word more chances at a 16-bit CRC.
      return result.passed && (surer == kSurerBy[0] || result.converged);
    };
    if (std::ranges::none_of(std::span(kSurerBy).first(scale ? 1 : kSurerBy.size()), passes))
      return std::nullopt;
    copy_bytes(decoder.message().first(segment), &block[index * segment]);
  }
  if (!transport_block_passes(format, block)) return std::nullopt;
  block.resize(format.bytes);
  return block;
}

}  // namespace ranpool::nr
