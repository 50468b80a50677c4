#pragma once

// Lost: see ../decoder-schedule.md. It takes the place of LongChecks in src/nr/coding/checks-inl.h, with
// GFNI.

/// Orders bits by their zigzag code (0, -1, 1, -2, ...), which one affine step gives and another undoes. The
/// weakest bit's own value is then known, so a reply needs neither a magnitude nor a mask of signs.
struct ZigzagChecks {
  static constexpr std::uint64_t kZig = 0x808182848890A0C0;
  static constexpr std::uint64_t kZag = 0x0305091121418101;
  static constexpr std::uint64_t kSign = 0x8080808080808080;
  static HWY_INLINE __m512i affine(__m512i x, std::uint64_t matrix) {
    return _mm512_gf2p8affine_epi64_epi8(x, _mm512_set1_epi64(matrix), 0);
  }

  Magnitude least = hn::Set(kUnsigned, 2 * kMaxCertainty);
  Magnitude second = least;
  Soft parity = hn::Zero(kSoft);

  HWY_INLINE void hear(int /*bit*/, Soft told) {
    const Magnitude size{affine(told.raw, kZig)};
    second = hn::Min(second, hn::Max(least, size));
    least = hn::Min(least, size);
    parity = hn::Xor(parity, told);
  }

  struct Replies {
    Soft weakest, to_weakest, to_positive, to_negative;

    HWY_INLINE Soft to(int /*bit*/, Soft told) const {
      const Soft usual{
          _mm512_ternarylogic_epi32(affine(told.raw, kSign), to_negative.raw, to_positive.raw, 0xCA)};
      return hn::IfThenElse(hn::Eq(told, weakest), to_weakest, usual);
    }
  };

  HWY_INLINE Replies close() const {
    const Soft weakest{affine(least.raw, kZag)};
    const Magnitude a = hn::AverageRound(least, hn::Zero(kUnsigned));
    const Magnitude b = hn::AverageRound(second, hn::Zero(kUnsigned));
    const Soft usual = flip(hn::BitCast(kSoft, less(hn::Min(a, less(hn::AverageRound(a, b), 3)), 1)), parity);
    return {weakest, flip(hn::BitCast(kSoft, less(b, 2)), hn::Xor(parity, weakest)), usual, hn::Neg(usual)};
  }
};
