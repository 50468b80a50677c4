#include "nr/coding/crc.h"

#include <algorithm>
#include <array>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/coding/crc.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/coding/carryless-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// x^`steps` modulo a polynomial whose degree is the width of `Word`, given without that term.
template <class Word>
constexpr Word power(std::size_t steps, Word polynomial) {
  Word value = 1;
  for (; steps > 0; --steps) value = (value << 1) ^ ((value >> (8 * sizeof(Word) - 1)) * polynomial);
  return value;
}

/// By Crc, from k16 on.
constexpr std::array<std::uint64_t, 3> kPolynomials = {0x11021, 0x1864CFB, 0x1800063};

/// Their product has degree 64. Data that are shortened modulo that keep all three CRCs.
constexpr std::uint64_t kProduct = [] {
  std::uint64_t product = 1;
  for (const std::uint64_t polynomial : kPolynomials) {
    const std::uint64_t factor = std::exchange(product, 0);
    for (int bit = 0; bit <= 24; ++bit) product ^= (polynomial >> bit & 1) * (factor << bit);
  }
  return product;
}();

/// Moves a pair of words so many bytes on.
template <std::size_t kBytes>
constexpr std::array kFold = {power(8 * kBytes, kProduct), power(8 * kBytes + 64, kProduct)};

/// To degree 32, so that one routine serves every width.
constexpr std::uint32_t scaled_polynomial(Crc kind) {
  return kPolynomials[static_cast<int>(kind) - 1] << (32 - crc_bits(kind));
}

/// Remainders modulo a scaled generator.
template <std::size_t kWords>
struct Generator {
  std::array<std::uint64_t, kWords> place{};  ///< moves each word of the last vector past the end
  /// For Barrett's reduction: x^96 over the generator, less its x^64, and the generator less its x^32.
  std::array<std::uint64_t, 2> divide{};

  constexpr explicit Generator(Crc kind) {
    const std::uint32_t scaled = scaled_polynomial(kind);
    for (std::size_t word = 0; word < kWords; ++word)
      place[word ^ 1] = power(64 * (kWords - 1 - word) + 32, scaled);
    for (std::size_t step = 32; step < 96; ++step) divide[0] = divide[0] << 1 | power(step, scaled) >> 31;
    divide[1] = scaled;
  }
};

constexpr std::size_t kMoves = 34;
static_assert(kMoves * kMoves > kMaxCodeBlockBits / 8);

/// Moves a remainder of CRC24A on by so many times `kBytes`.
template <std::size_t kBytes>
constexpr auto kMove = [] {
  std::array<std::uint32_t, kMoves> all{};
  for (std::size_t at = 0; at < kMoves; ++at) all[at] = power(8 * kBytes * at, scaled_polynomial(Crc::k24A));
  return all;
}();

/// The sum of a vector's pairs of words.
template <class D>
HWY_INLINE auto sum_of_pairs(D d, hn::Vec<D> words) {
  if constexpr (hn::MaxLanes(D()) == 2) {
    return words;
  } else {
    const hn::Half<decltype(d)> half;
    return sum_of_pairs(half, hn::Xor(hn::LowerHalf(half, words), hn::UpperHalf(half, words)));
  }
}

/// The first `count` bytes of `data`, after as many zeros as fill the vector.
template <class D>
HWY_INLINE hn::Vec<D> load_last([[maybe_unused]] D d, Bytes data, std::size_t count) {
#if HWY_TARGET == HWY_AVX3_DL
  const std::uint64_t all = ~std::uint64_t{0};
  return {_mm512_maskz_expand_epi8(~(all >> count), _mm512_maskz_loadu_epi8(~(all << count), data.data()))};
#else
  constexpr std::size_t kBlock = 16;
  if (data.size() < kBlock) {
    std::array<std::uint8_t, hn::MaxLanes(D())> padded{};
    std::copy_n(data.data(), count, padded.end() - count);
    return hn::LoadU(d, padded.data());
  }
  alignas(2 * kBlock) static constexpr auto kSliding = [] {
    std::array<std::uint8_t, 2 * kBlock> order{};
    for (std::size_t at = 0; at < order.size(); ++at) order[at] = at < kBlock ? 0x80 : at - kBlock;
    return order;
  }();
  const auto block_before = [&](std::size_t end) HWY_ATTR {
    const hn::FixedTag<std::uint8_t, kBlock> block;
    const std::size_t held = std::min(end, std::size_t{kBlock});
    return hn::TableLookupBytesOr0(hn::LoadU(block, &data[end - held]), hn::LoadU(block, &kSliding[held]));
  };
  if constexpr (hn::MaxLanes(D()) == kBlock) {
    return block_before(count);
  } else {
    return hn::Combine(d, block_before(count), block_before(count - std::min(count, kBlock)));
  }
#endif
}

template <class Vector>
HWY_INLINE Vector add_moved(Vector to, Vector from, Vector by) {
  return hn::Xor3(carryless_product<0>(from, by), carryless_product<1>(from, by), to);
}

/// One vector with the same CRCs as `data`.
template <class D>
HWY_INLINE hn::Vec<D> shortened(D d, Bytes data) {
  constexpr std::size_t kBytes = 8 * hn::MaxLanes(D());
  const hn::Repartition<std::uint8_t, D> d8;
  alignas(16) static constexpr std::uint8_t kBigEndian[16] = {15, 14, 13, 12, 11, 10, 9, 8,
                                                              7,  6,  5,  4,  3,  2,  1, 0};
  const auto words = [&](hn::Vec<decltype(d8)> bytes) HWY_ATTR {
    return hn::BitCast(d, hn::TableLookupBytes(bytes, hn::LoadDup128(d8, kBigEndian)));
  };

  // Leading zeros do not change the remainder, so the odd bytes go first.
  std::size_t at = data.size() % kBytes;
  auto sum = words(load_last(d8, data, at));
  const auto fold = hn::LoadDup128(d, kFold<kBytes>.data());
  const auto fold_twice = hn::LoadDup128(d, kFold<2 * kBytes>.data());
  // Two vectors a step, since each step waits for the last.
  for (; at + 2 * kBytes <= data.size(); at += 2 * kBytes) {
    const auto both =
        add_moved(words(hn::LoadU(d8, &data[at + kBytes])), words(hn::LoadU(d8, &data[at])), fold);
    sum = add_moved(both, sum, fold_twice);
  }
  if (at < data.size()) sum = add_moved(words(hn::LoadU(d8, &data[at])), sum, fold);
  return sum;
}

using Pair = hn::FixedTag<std::uint64_t, 2>;

/// The CRC of a vector of data. `earlier` is the scaled remainder of other data, of up to 96 bits.
template <class D>
HWY_INLINE std::uint32_t crc_by(D d, Crc kind, hn::Vec<D> data, hn::Vec<Pair> earlier) {
  using Own = Generator<hn::MaxLanes(D())>;
  static constexpr std::array kGenerators = {Own(Crc::k16), Own(Crc::k24A), Own(Crc::k24B)};
  const Own& generator = kGenerators[static_cast<int>(kind) - 1];
  const Pair pair;
  const auto total =
      earlier ^ sum_of_pairs(d, add_moved(hn::Zero(d), data, hn::LoadU(d, generator.place.data())));
  const auto divide = hn::LoadU(pair, generator.divide.data());
  // The quotient is in the upper word.
  const auto excess = hn::ShiftRightBytes<4>(pair, total);
  const auto quotient = hn::Xor(hn::CLMulLower(excess, divide), hn::ShiftLeftBytes<8>(pair, excess));
  const auto remainder =
      static_cast<std::uint32_t>(hn::GetLane(hn::Xor(total, hn::CLMulUpper(quotient, divide))));
  return remainder >> (32 - crc_bits(kind));
}

}  // namespace

HWY_FLATTEN std::uint32_t crc(Crc kind, Bytes data) {
  return with_widest_product([&](auto d)
                                 HWY_ATTR { return crc_by(d, kind, shortened(d, data), hn::Zero(Pair())); });
}

HWY_FLATTEN std::uint32_t crc_of_segment(Bytes segment, std::uint32_t& so_far) {
  const Pair pair;
  const auto move = hn::CLMulLower(hn::Set(pair, kMove<kMoves>[segment.size() / kMoves]),
                                   hn::Set(pair, kMove<1>[segment.size() % kMoves]));
  const auto earlier = hn::CLMulLower(hn::Set(pair, so_far << 8), move);
  return with_widest_product([&](auto d) HWY_ATTR {
    const auto data = shortened(d, segment);
    so_far = crc_by(d, Crc::k24A, data, earlier);
    return crc_by(d, Crc::k24B, data, hn::Zero(pair));
  });
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(crc);
HWY_EXPORT(crc_of_segment);

std::uint32_t crc(Crc kind, Bytes data) { return HWY_DYNAMIC_DISPATCH(crc)(kind, data); }

std::uint32_t crc_of_segment(Bytes segment, std::uint32_t& so_far) {
  return HWY_DYNAMIC_DISPATCH(crc_of_segment)(segment, so_far);
}

}  // namespace ranpool::nr
#endif
