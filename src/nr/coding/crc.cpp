#include "nr/coding/crc.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/coding/crc.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/coding/carryless-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// Remainders modulo a generator that is scaled to degree 32, so that one routine serves every width.
template <std::size_t kBytes>
struct Generator {
  static constexpr std::size_t kWords = kBytes / 8;

  std::array<std::uint64_t, kWords> place{};  ///< moves each word of the last vector past the end
  std::array<std::uint64_t, 2> fold{};        ///< moves a pair of words one vector on
  std::array<std::uint64_t, 2> fold_twice{};
  /// For Barrett's reduction: x^96 over the generator, less its x^64, and the generator less its x^32.
  std::array<std::uint64_t, 2> divide{};

  constexpr Generator(std::uint32_t polynomial, int bits) {
    const std::uint32_t scaled = polynomial << (32 - bits);
    const auto power = [&](std::size_t steps) {
      std::uint32_t value = 1;
      for (; steps > 0; --steps) value = (value << 1) ^ ((value >> 31) * scaled);
      return value;
    };
    fold = {power(8 * kBytes), power(8 * kBytes + 64)};
    fold_twice = {power(16 * kBytes), power(16 * kBytes + 64)};
    for (std::size_t word = 0; word < kWords; ++word) place[word ^ 1] = power(64 * (kWords - 1 - word) + 32);
    for (std::size_t step = 32; step < 96; ++step) divide[0] = divide[0] << 1 | power(step) >> 31;
    divide[1] = scaled;
  }
};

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

template <class D>
HWY_INLINE std::uint32_t crc_by(D d, Crc kind, Bytes data) {
  constexpr std::size_t kBytes = 8 * hn::MaxLanes(D());
  static constexpr std::array<Generator<kBytes>, 3> kGenerators = {
      {{0x1021, 16}, {0x864CFB, 24}, {0x800063, 24}}};
  const Generator<kBytes>& generator = kGenerators[static_cast<int>(kind) - 1];
  const hn::Repartition<std::uint8_t, D> d8;
  alignas(16) static constexpr std::uint8_t kBigEndian[16] = {15, 14, 13, 12, 11, 10, 9, 8,
                                                              7,  6,  5,  4,  3,  2,  1, 0};
  const auto words = [&](hn::Vec<decltype(d8)> bytes) HWY_ATTR {
    return hn::BitCast(d, hn::TableLookupBytes(bytes, hn::LoadDup128(d8, kBigEndian)));
  };
  const auto add_moved = [](auto to, auto from, auto by) HWY_ATTR {
    return hn::Xor3(carryless_product<0>(from, by), carryless_product<1>(from, by), to);
  };

  // Leading zeros do not change the remainder, so the odd bytes go first.
  std::size_t at = data.size() % kBytes;
  auto sum = words(load_last(d8, data, at));
  const auto fold = hn::LoadDup128(d, generator.fold.data());
  const auto fold_twice = hn::LoadDup128(d, generator.fold_twice.data());
  // Two vectors a step, since each step waits for the last.
  for (; at + 2 * kBytes <= data.size(); at += 2 * kBytes) {
    const auto both =
        add_moved(words(hn::LoadU(d8, &data[at + kBytes])), words(hn::LoadU(d8, &data[at])), fold);
    sum = add_moved(both, sum, fold_twice);
  }
  if (at < data.size()) sum = add_moved(words(hn::LoadU(d8, &data[at])), sum, fold);

  const hn::FixedTag<std::uint64_t, 2> pair;
  const auto total = sum_of_pairs(d, add_moved(hn::Zero(d), sum, hn::LoadU(d, generator.place.data())));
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
  return with_widest_product([&](auto d) HWY_ATTR { return crc_by(d, kind, data); });
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(crc);

std::uint32_t crc(Crc kind, Bytes data) { return HWY_DYNAMIC_DISPATCH(crc)(kind, data); }

}  // namespace ranpool::nr
#endif
