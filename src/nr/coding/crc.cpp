#include "nr/coding/crc.h"

#include <array>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/coding/crc.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Only the newest target multiplies more than one pair of words at a time.
constexpr std::size_t kBytes = HWY_TARGET == HWY_AVX3_DL ? 64 : 16;
constexpr std::size_t kWords = kBytes / 8;

/// Remainders modulo a generator that is scaled to degree 32, so that one routine serves every width.
struct Generator {
  std::array<std::uint64_t, 2> fold{};        ///< moves a pair of words one vector on
  std::array<std::uint64_t, kWords> place{};  ///< moves each word of the last vector past the end
  std::array<std::array<std::uint32_t, 256>, 8> reduce{};  ///< of each byte above the lowest four

  constexpr Generator(std::uint32_t polynomial, int bits) {
    const auto shifted = [&](std::uint32_t value, std::size_t steps) {
      for (; steps > 0; --steps) value = (value << 1) ^ ((value >> 31) * (polynomial << (32 - bits)));
      return value;
    };
    fold = {shifted(1, 8 * kBytes), shifted(1, 8 * kBytes + 64)};
    for (std::size_t word = 0; word < kWords; ++word)
      place[word ^ 1] = shifted(1, 64 * (kWords - 1 - word) + 32);
    for (std::uint32_t byte = 0; byte < 256; ++byte) {
      std::uint32_t value = byte << 24;
      for (auto& table : reduce) table[byte] = value = shifted(value, 8);
    }
  }
};

constexpr std::array<Generator, 3> kGenerators = {{{0x1021, 16}, {0x864CFB, 24}, {0x800063, 24}}};

}  // namespace

std::uint32_t crc(Crc kind, Bytes data) {
  const Generator& generator = kGenerators[static_cast<int>(kind) - 1];
  const hn::FixedTag<std::uint8_t, kBytes> d8;
  const hn::Repartition<std::uint64_t, decltype(d8)> d;
  alignas(16) static constexpr std::uint8_t kBigEndian[16] = {15, 14, 13, 12, 11, 10, 9, 8,
                                                              7,  6,  5,  4,  3,  2,  1, 0};
  const auto load = [&](const std::uint8_t* from) HWY_ATTR {
    return hn::BitCast(d, hn::TableLookupBytes(hn::LoadU(d8, from), hn::LoadDup128(d8, kBigEndian)));
  };

  // Leading zeros do not change the remainder, so the odd bytes go first.
  const std::size_t odd = data.size() % kBytes;
  std::array<std::uint8_t, kBytes> head{};
  std::copy_n(data.begin(), odd, head.end() - odd);
  auto sum = load(head.data());
  const auto fold = hn::LoadDup128(d, generator.fold.data());
  for (std::size_t at = odd; at < data.size(); at += kBytes) {
    sum = hn::Xor3(hn::CLMulLower(sum, fold), hn::CLMulUpper(sum, fold), load(&data[at]));
  }

  const auto place = hn::LoadU(d, generator.place.data());
  std::array<std::uint64_t, kWords> words;
  hn::StoreU(hn::Xor(hn::CLMulLower(sum, place), hn::CLMulUpper(sum, place)), d, words.data());
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  for (std::size_t word = 0; word < kWords; word += 2) {
    low ^= words[word];
    high ^= words[word + 1];
  }
  const std::uint64_t excess = high << 32 | low >> 32;
  auto remainder = static_cast<std::uint32_t>(low);
  for (int byte = 0; byte < 8; ++byte) remainder ^= generator.reduce[byte][(excess >> (8 * byte)) & 0xFF];
  return remainder >> (32 - crc_bits(kind));
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(crc);

std::uint32_t crc(Crc kind, Bytes data) { return HWY_DYNAMIC_DISPATCH(crc)(kind, data); }

}  // namespace ranpool::nr
#endif
