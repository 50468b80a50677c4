#include <gmock/gmock.h>

#include <cmath>
#include <vector>

#include "base/random.h"
#include "compression/bfp.h"
#include "compression/modulation.h"
#include "support/every_target.h"

namespace ranpool::compression {
namespace {

using nr::Iq;

class BitWriter {
 public:
  void put(int value, int bits) {
    for (int bit = bits - 1; bit >= 0; --bit, ++count_) {
      if (count_ % 8 == 0) bytes_.push_back(0);
      bytes_.back() |= (value >> bit & 1) << (7 - count_ % 8);
    }
  }
  const std::vector<std::uint8_t>& bytes() const { return bytes_; }

 private:
  std::vector<std::uint8_t> bytes_;
  int count_ = 0;
};

struct PlainBfp {
  BitWriter packed;
  std::vector<Iq> expanded;
};

PlainBfp plain_bfp(std::span<const Iq> samples, int width) {
  PlainBfp result;
  const int largest = (1 << (width - 1)) - 1;
  for (; !samples.empty(); samples = samples.subspan(12)) {
    int exponent = 0;
    const auto fits = [&](int value) {
      return value >> exponent <= largest && value >> exponent >= -largest - 1;
    };
    while (!std::ranges::all_of(samples.first(12), [&](Iq s) { return fits(s.i) && fits(s.q); })) ++exponent;
    result.packed.put(exponent, 8);
    const auto put = [&](int value) {
      const int mantissa = std::min<int>(largest, std::floor(std::ldexp(value, -exponent) + 0.5));
      result.packed.put(mantissa, width);
      return static_cast<std::int16_t>(mantissa * (1 << exponent));
    };
    for (const Iq sample : samples.first(12)) result.expanded.push_back({put(sample.i), put(sample.q)});
  }
  return result;
}

/// Each PRB at its own level, from silence to full scale.
std::vector<Iq> uneven_samples(int prbs, Random& random) {
  std::vector<Iq> samples;
  for (int prb = 0; prb < prbs; ++prb) {
    const int shift = random() % 17;
    const auto value = [&] {
      return static_cast<std::int16_t>(static_cast<std::int16_t>(random()) / (1 << shift));
    };
    for (int at = 0; at < 12; ++at) samples.push_back({value(), value()});
  }
  if (prbs % 2 == 0) samples[5] = {-32768, 32767};
  return samples;
}

RANPOOL_EVERY_TARGET_SUITE(Compression);

TEST_P(Compression, BfpMatchesThePlainDefinitionAtEveryWidth) {
  Random random(1);
  for (int width = 2; width <= 16; ++width) {
    for (const int prbs : {1, 2, 3, 4, 5, 14, 273}) {
      const std::vector<Iq> samples = uneven_samples(prbs, random);
      const PlainBfp expected = plain_bfp(samples, width);
      const std::size_t size = prbs * bfp_prb_bytes(width);
      std::vector<std::uint8_t> packed(size + 64, 0xEE);
      compress_bfp(samples, width, std::span(packed).first(size));
      ASSERT_THAT(std::span(packed).first(size), testing::ElementsAreArray(expected.packed.bytes())) << width;
      ASSERT_THAT(std::span(packed).subspan(size), testing::Each(0xEE));

      std::vector<Iq> expanded(samples.size() + nr::kPadding);
      expand_bfp(packed.data(), width, prbs, 0, expanded.data());
      expanded.resize(samples.size());
      ASSERT_TRUE(expanded == expected.expanded) << width;
    }
  }
}

TEST_P(Compression, ModulationCompressionPacksPointsAndLosesNothing) {
  Random random(2);
  for (int qm = 2; qm <= 8; qm += 2) {
    for (const int prbs : {1, 2, 3, 7, 273}) {
      std::vector<nr::Point> points;
      BitWriter expected;
      for (int at = 0; at < nr::grid_elements(prbs); ++at) {
        const int symbol = at / (12 * prbs);
        const int bits = symbol == 2 || symbol == 11 ? 2 : qm;
        expected.put(points.emplace_back(random() >> (64 - bits)), bits);
      }
      std::vector<nr::Point> padded = points;
      padded.resize(points.size() + nr::kPadding, 0xFF);
      const std::size_t size = expected.bytes().size();
      std::vector<std::uint8_t> packed(size + 64, 0xEE);
      compress_modulation(std::span(padded).first(points.size()), qm, std::span(packed).first(size));
      ASSERT_THAT(std::span(packed).first(size), testing::ElementsAreArray(expected.bytes())) << qm;
      ASSERT_THAT(std::span(packed).subspan(size), testing::Each(0xEE));

      std::vector<nr::Point> expanded(points.size());
      expand_modulation(expected.bytes(), qm, expanded);
      ASSERT_EQ(expanded, points);
    }
  }
}

}  // namespace
}  // namespace ranpool::compression
