#pragma once

#include <array>
#include <complex>
#include <cstddef>
#include <cstdint>

/// One allocation's resource elements: 14 symbols, with DM-RS type 1 on port 0 in symbols 2 and 11, 3 dB up
/// and with no data beside it. PUSCH and PDSCH (TS 38.211 6.3.1, 6.4.1.1, 7.3.1, 7.4.1.1) agree in all that
/// is used here.
namespace ranpool::nr {

inline constexpr int kSubcarriersPerPrb = 12;
inline constexpr double kSubcarrierHertz = 30e3;
inline constexpr int kPilotsPerPrb = 6;
inline constexpr int kGridSymbols = 14;
inline constexpr int kMaxGridPrbs = 275;
inline constexpr int kMaxSubcarriers = kMaxGridPrbs * kSubcarriersPerPrb;
inline constexpr int kMaxDataElements = kMaxSubcarriers * (kGridSymbols - 2);
inline constexpr int kMaxAntennas = 4;
inline constexpr std::array<int, 2> kPilotSymbols = {2, 11};
inline constexpr std::array<int, 12> kDataSymbols = {0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13};

/// A symbol's time in the slot: -1 at the early pilots, and 1 at the late ones.
constexpr float pilot_time(int symbol) {
  return static_cast<float>(2 * symbol - kPilotSymbols[0] - kPilotSymbols[1]) /
         (kPilotSymbols[1] - kPilotSymbols[0]);
}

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
/// the level `2 v + 1`. Pilots are QPSK points on even subcarriers, and the odd ones hold 0 and send nothing.
using Point = std::uint8_t;

/// Level 1 in a constellation of unit mean power.
constexpr float unit_level(int qm) {
  constexpr std::array<float, 4> kLevels = {0.70710678F, 0.31622777F, 0.15430335F, 0.07669650F};
  return kLevels[qm / 2 - 1];
}
/// The same for pilots, which are 3 dB up.
inline constexpr float kPilotLevel = 0.99881487F;

/// Where a block lies, and the identities that its sequences follow from.
struct Placement {
  int rnti = 0;
  int n_id = 0;
  int dmrs_id = 0;
  int n_scid = 0;
  int slot_in_frame = 0;
  int first_prb = 0;
  int prbs = 0;

  constexpr int subcarriers() const { return prbs * kSubcarriersPerPrb; }
  constexpr std::uint32_t scrambling_seed() const { return static_cast<std::uint32_t>(rnti) << 15 | n_id; }
  constexpr std::uint32_t pilot_seed(int symbol) const {
    const std::uint32_t time = kGridSymbols * slot_in_frame + symbol + 1;
    return ((time * (2U * dmrs_id + 1) << 17) + 2 * dmrs_id + n_scid) & 0x7FFFFFFF;
  }
};

}  // namespace ranpool::nr
