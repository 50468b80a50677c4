#pragma once

#include <cmath>
#include <numbers>
#include <random>
#include <string_view>

#include "nr/modulation/constellation.h"
#include "phy/tables.h"
#include "phy/transmitter.h"
#include "support/phy_link.h"

namespace ranpool {

/// A bad antenna, a jammer or a spur, drawn afresh for each transmission. It is a PhyLink::disturb.
class Interference {
 public:
  enum class Kind : std::uint8_t {
    // In place of the signal of one antenna.
    kNoise,
    kOtherCell,
    kSamePilots,  ///< another cell with the same DM-RS identity
    kStuck,
    kUnlocked,   ///< its phase jumps from symbol to symbol
    kMirrored,   ///< I and Q are swapped
    kCrackling,  ///< noise in two data symbols
    // On top of a tenth of the PRBs, at all antennas.
    kJammer,
    kNeighbour,  ///< another cell's user
    // On top of one subcarrier, at all antennas.
    kSpur,
  };
  static constexpr std::array<std::string_view, 10> kNames = {
      "noise",    "other cell", "same pilots", "stuck",     "unlocked",
      "mirrored", "crackling",  "jammer",      "neighbour", "spur"};

  /// `db` is over the power of signal and noise. With `blanked`, what would be disturbed is 0 instead.
  Interference(Kind kind, double db, bool blanked = false)
      : kind_(kind), amplitude_(std::pow(10, db / 20)), blanked_(blanked) {}

  static bool hits_an_antenna(Kind kind) { return kind < Kind::kJammer; }

  void operator()(const phy::Pusch& pusch, std::span<nr::Iq> samples) {
    random_.seed(mix(pusch.slot, pusch.user));
    const int row = pusch.pdu.rb_size * nr::kSubcarriersPerPrb;
    const int elements = nr::grid_elements(pusch.pdu.rb_size);
    const int antennas = static_cast<int>(samples.size()) / elements;
    // Low enough to leave room for 30 dB more.
    const float level = 180 * std::exp2(uniform());
    float energy = 1;
    for (const nr::Iq sample : samples) energy += nr::power(nr::Complex(sample.i, sample.q));
    const float scale = level / std::sqrt(energy / samples.size());

    const bool whole = hits_an_antenna(kind_);
    const int bad = below(antennas);
    const int prbs = std::max(pusch.pdu.rb_size / 10, 1);
    const int count = whole ? row : kind_ == Kind::kSpur ? 1 : prbs * nr::kSubcarriersPerPrb;
    const int first = whole                  ? 0
                      : kind_ == Kind::kSpur ? below(row)
                                             : below(pusch.pdu.rb_size - prbs + 1) * nr::kSubcarriersPerPrb;
    const std::vector<nr::Complex> other = other_user(pusch);
    std::array<nr::Complex, nr::kGridSymbols> turns;
    const float step = uniform();
    for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol)
      turns[symbol] = turn(kind_ == Kind::kSpur ? step * symbol : uniform());

    for (int antenna = 0; antenna < antennas; ++antenna) {
      const nr::Complex path = amplitude_ * turn(uniform());
      for (int at = 0; at < elements; ++at) {
        nr::Iq& sample = samples[antenna * elements + at];
        nr::Complex value = scale * nr::Complex(sample.i, sample.q);
        if ((!whole || antenna == bad) && at % row >= first && at % row < first + count) {
          value = blanked_ ? 0 : disturbed(value, path, level, other[at], at / row, turns[at / row]);
        }
        const auto rounded = [](float part) {
          return static_cast<std::int16_t>(std::lrint(std::clamp(part, -32767.0F, 32767.0F)));
        };
        sample = {rounded(value.real()), rounded(value.imag())};
      }
    }
  }

 private:
  nr::Complex disturbed(nr::Complex value, nr::Complex path, float level, nr::Complex other, int symbol,
                        nr::Complex turned) {
    switch (kind_) {
      case Kind::kNoise:
        return path * level * noise();
      case Kind::kOtherCell:
      case Kind::kSamePilots:
        return path * level * (other + 0.05F * noise());
      case Kind::kStuck:
        return path * level;
      case Kind::kUnlocked:
        return path * turned * value;
      case Kind::kMirrored:
        return path * std::conj(value);
      case Kind::kCrackling:
        return symbol == 5 || symbol == 6 ? value + path * level * noise() : value;
      case Kind::kJammer:
        return value + path * level * noise();
      case Kind::kNeighbour:
        return value + path * level * other;
      case Kind::kSpur:
        return value + path * level * turned;
    }
    return value;
  }

  std::vector<nr::Complex> other_user(const phy::Pusch& pusch) {
    std::vector<nr::Complex> grid(nr::grid_elements(pusch.pdu.rb_size));
    if (kind_ != Kind::kOtherCell && kind_ != Kind::kSamePilots && kind_ != Kind::kNeighbour) return grid;
    nr::PuschPdu pdu = pusch.pdu;
    pdu.rv_index = 0;
    pdu.rnti ^= 1;
    if (kind_ != Kind::kSamePilots)
      pdu.dmrs_scrambling_id = (pdu.dmrs_scrambling_id + 1 + below(1000)) % 1008;
    std::vector<std::uint8_t> block(pusch.bytes());
    history::fill_payload(random_(), block);
    thread_local phy::Transmitter transmitter;
    nr::points_to_values(transmitter.send(pdu, block).points.layer(0), pdu.qam_mod_order, grid.data(),
                         pdu.subcarriers());
    return grid;
  }

  int below(int limit) { return static_cast<int>(random_() % limit); }
  float uniform() { return std::uniform_real_distribution<float>()(random_); }
  static nr::Complex turn(float turns) { return std::polar(1.0F, 2 * std::numbers::pi_v<float> * turns); }
  nr::Complex noise() { return std::sqrt(-std::log(1 - uniform() * 0.999999F)) * turn(uniform()); }

  Kind kind_;
  float amplitude_;
  bool blanked_;
  std::minstd_rand random_;
};

}  // namespace ranpool
