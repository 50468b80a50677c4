#pragma once

#include <array>
#include <complex>
#include <cstddef>
#include <cstdint>

/// Resource elements and what they hold. pdu.h describes any allocation. The constants here that name symbols
/// are of the one shape that the pool carries: 14 symbols, with DM-RS type 1 on port 0 in symbols 2 and 11,
/// 3 dB up and with no data beside it.
namespace ranpool::nr {

inline constexpr int kSubcarriersPerPrb = 12;
inline constexpr double kSubcarrierHertz = 30e3;
inline constexpr int kPilotsPerPrb = 6;
inline constexpr int kGridSymbols = 14;
inline constexpr int kMaxGridPrbs = 275;
inline constexpr int kMaxSubcarriers = kMaxGridPrbs * kSubcarriersPerPrb;
inline constexpr int kMaxAntennas = 4;
inline constexpr std::array<int, 2> kPilotSymbols = {2, 11};
inline constexpr std::array<int, 12> kDataSymbols = {0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13};

constexpr int grid_elements(int prbs) { return prbs * kSubcarriersPerPrb * kGridSymbols; }

/// Vector loops read and write whole vectors, so buffers of samples, points and soft bits extend this many
/// elements past their last.
inline constexpr int kPadding = 64;
/// The same for buffers of floats.
inline constexpr int kMaxFloatLanes = 16;

/// Neighbouring symbols of one kind.
struct SymbolRun {
  int first = 0;
  int count = 0;
  bool pilots = false;
};
inline constexpr std::array<SymbolRun, 5> kSymbolRuns = {
    {{0, 2, false}, {2, 1, true}, {3, 8, false}, {11, 1, true}, {12, 2, false}}};

using Complex = std::complex<float>;

/// Without the care for infinities that makes std::complex's own slow.
constexpr Complex times(Complex a, Complex b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}
constexpr float power(Complex value) { return value.real() * value.real() + value.imag() * value.imag(); }

struct Iq {
  std::int16_t i;
  std::int16_t q;
  bool operator==(const Iq&) const = default;
};

/// A constellation point as two two's-complement fields of qm / 2 bits, I above Q. A field `v` stands for
/// the level `2 v + 1`. Pilots are QPSK points. An element that sends nothing holds 0, as level 1 does.
using Point = std::uint8_t;

/// Level 1 in a constellation of unit mean power.
constexpr float unit_level(int qm) {
  constexpr std::array<float, 4> kLevels = {0.70710678F, 0.31622777F, 0.15430335F, 0.07669650F};
  return kLevels[qm / 2 - 1];
}
/// The same for pilots that are 3 dB up.
inline constexpr float kPilotLevel = 0.99881487F;

}  // namespace ranpool::nr
