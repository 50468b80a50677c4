#include "nr/modulation/separator.h"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/modulation/separator.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/modulation/separation-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// The normal equations of one vector of subcarriers: the Gram matrix as in a MatchedFilter, and then each
/// data symbol's right side.
struct Equations {
  MatchedFilter::Tile tile;
  float* first;

  HWY_INLINE float* gram(int row, int column, int term) const {
    return first + tile.gram(row, column, term) * kFloatLanes;
  }
  HWY_INLINE float* right(int symbol, int layer) const {
    return first + (tile.rows(0) + 2 * (symbol * tile.layers + layer)) * kFloatLanes;
  }
};

/// One layer at four antennas.
struct Channel {
  ComplexVector mean[kMaxAntennas];
  ComplexVector drift[kMaxAntennas];
};

HWY_INLINE void add_to(float* sum, FloatVector more) {
  hn::Store(hn::Load(Floats(), sum) + more, Floats(), sum);
}

HWY_INLINE void add_gram(const Channel& own, const Channel& other, int row, int column, Equations sums) {
  ComplexVector terms[] = {all(Complex()), all(Complex()), all(Complex()), all(Complex())};
  HWY_UNROLL(4)
  for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
    terms[0] = add_correlation(terms[0], other.mean[antenna], own.mean[antenna]);
    terms[1] = add_correlation(terms[1], other.mean[antenna], own.drift[antenna]);
    terms[3] = add_correlation(terms[3], other.drift[antenna], own.mean[antenna]);
    terms[2] = add_correlation(terms[2], other.drift[antenna], own.drift[antenna]);
  }
  terms[1] = terms[1] + terms[3];
  HWY_UNROLL(3)
  for (int term = 0; term < 3; ++term) {
    add_to(sums.gram(row, column, term), terms[term].re);
    if (row > column) add_to(sums.gram(column, row, term), terms[term].im);
  }
}

template <int Layers>
HWY_FLATTEN void solve_as(const Track& track, SymbolMask symbols,
                          std::span<const BySymbol<Complex>> corrections, float* equations,
                          std::span<float* const> out) {
  constexpr std::size_t kStride = MatchedFilter::kSeparatedStride;
  Equations sums{{Layers, true}, equations};
  for (int at = 0; at < track.subcarriers;
       at += kFloatLanes, sums.first = sums.right(std::popcount(symbols), 0)) {
    int index = 0;
    for (SymbolMask left = symbols; left != 0; left &= left - 1, ++index) {
      const int symbol = std::countr_zero(left);
      const FloatVector time = all(track.time[symbol]);
      const auto entry = [&](int row, int column) HWY_ATTR {
        const auto term = [&](int power)
                              HWY_ATTR { return hn::Load(Floats(), sums.gram(row, column, power)); };
        return hn::MulAdd(hn::MulAdd(term(2), time, term(1)), time, term(0));
      };
      NormalEquations<Layers> normal;
      for (int row = 0; row < Layers; ++row) {
        normal.right[row] = load(sums.right(index, row), kFloatLanes);
        normal.diagonal[row] = entry(row, row);
        for (int column = 0; column < row; ++column)
          normal.below[row][column] = {entry(row, column), entry(column, row)};
      }
      const FloatVector noise = all(track.noise[symbol]);
      const Separated<Layers> layers = normal.solve(noise);
      for (std::size_t layer = 0; layer < out.size(); ++layer) {
        const FloatVector unit = all(1.0F) / (layers.scale[layer] * noise);
        float* own = out[layer] + 3 * symbol * kStride + at;
        store(layers.matched[layer] * all(corrections[layer][symbol]) * unit, own, kStride);
        hn::StoreU(hn::Max(layers.gain[layer] * unit, all(0.0F)), Floats(), own + 2 * kStride);
      }
    }
  }
}

}  // namespace

/// Adds the track's antennas, which have `track.paths` layers. A symbol's `samples` are `row` after the last.
HWY_FLATTEN void add_antennas(const Track& track, SymbolMask symbols, const Iq* samples, std::size_t row,
                              float* equations) {
  const std::size_t plane = Track::plane_floats(track.subcarriers);
  const int layers = track.paths;
  const int count = std::popcount(symbols);
  Equations sums{{static_cast<int>(std::bit_ceil<unsigned>(layers)), true}, equations};
  Channel channels[kDmrsPorts];
  ComplexVector heard[kGridSymbols][kMaxAntennas];
  float times[kGridSymbols];
  for (int at = 0; at < track.subcarriers; at += kFloatLanes, sums.first = sums.right(count, 0)) {
    for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
      // One that is absent stands for the first, with no weight.
      const int source = antenna < track.antennas ? antenna : 0;
      FloatVector weight = all(antenna < track.antennas ? 1.0F : 0);
      if (track.is_weighted) weight *= hn::Sqrt(hn::LoadU(Floats(), track.weights(source) + at));
      for (int layer = 0; layer < layers; ++layer) {
        const float* own = track.channel(source, layer) + at;
        channels[layer].mean[antenna] = load(own, plane) * weight;
        channels[layer].drift[antenna] = load(own + 2 * plane, plane) * weight;
      }
      weight *= all(track.whitening[source]);
      int index = 0;
      for (SymbolMask left = symbols; left != 0; left &= left - 1, ++index) {
        const int symbol = std::countr_zero(left);
        const Iq* own = samples + (source * kGridSymbols + symbol) * row + at;
        // There are too many rows for the processor to follow.
        __builtin_prefetch(own + 32);
        heard[index][antenna] = widen(load_pairs(own)) * weight;
        times[index] = track.time[symbol];
      }
    }
    for (int layer = 0; layer < layers; ++layer) {
      const Channel own = channels[layer];
      for (int column = 0; column <= layer; ++column) add_gram(own, channels[column], layer, column, sums);
      for (int index = 0; index < count; ++index) {
        const FloatVector time = all(times[index]);
        ComplexVector halves[] = {load(sums.right(index, layer), kFloatLanes), all(Complex())};
        HWY_UNROLL(4)
        for (int antenna = 0; antenna < kMaxAntennas; ++antenna) {
          halves[antenna % 2] = add_correlation(halves[antenna % 2], heard[index][antenna],
                                                add_product(own.mean[antenna], own.drift[antenna], time));
        }
        store(halves[0] + halves[1], sums.right(index, layer), kFloatLanes);
      }
    }
  }
}

/// The track gives the times and the noise.
void solve_equations(const Track& track, SymbolMask symbols, std::span<const BySymbol<Complex>> corrections,
                     float* equations, std::span<float* const> out) {
  static constexpr std::array kByLayers = {solve_as<1>, solve_as<2>, solve_as<4>, solve_as<8>};
  kByLayers[std::bit_width(out.size() - 1)](track, symbols, corrections, equations, out);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {
namespace {

HWY_EXPORT(add_antennas);
HWY_EXPORT(solve_equations);

/// The equations of so many stay in the second-level cache.
constexpr int kPiecePrbs = 32;
constexpr std::size_t kPortFloats = 3 * kGridSymbols * MatchedFilter::kSeparatedStride;

constexpr std::size_t equation_floats(int prbs, unsigned layers, int symbols) {
  const auto padded = static_cast<int>(std::bit_ceil(layers));
  return round_up(prbs * kSubcarriersPerPrb, kMaxFloatLanes) *
         (MatchedFilter::Tile{padded, true}.rows(0) + 2 * symbols * padded);
}

/// Some PRBs of some antennas of a wider grid. It is read a symbol at a time.
class PartOfGrid final : public PuschSamples {
 public:
  PartOfGrid(const Iq* first, std::size_t row, int prbs, int antennas)
      : first_(first), row_(row), prbs_(prbs), antennas_(antennas) {}

  int antennas() const override { return antennas_; }
  float quantisation() const override { return 0; }
  void read(int first, int prbs, int /*gain_shift*/, Iq* out, std::size_t stride) const override {
    const Iq* from = first_ + first / prbs_ * row_ + first % prbs_ * kSubcarriersPerPrb;
    for (int antenna = 0; antenna < antennas_; ++antenna)
      std::copy_n(from + antenna * kGridSymbols * row_, prbs * kSubcarriersPerPrb, out + antenna * stride);
  }
  void prefetch(int /*first*/, int /*prbs*/) const override {}

 private:
  const Iq* first_;
  std::size_t row_;
  int prbs_;
  int antennas_;
};

}  // namespace

Separator::Separator()
    : planes_((4 * kDmrsPorts + 1) * kMaxAntennas * Track::plane_floats(kMaxSubcarriers)),
      equations_(equation_floats(kMaxGridPrbs, kDmrsPorts, kGridSymbols)),
      separated_(kDmrsPorts * kPortFloats),
      sums_(kMaxGridPrbs) {
  equaliser_.gain_shift = 0;
  equaliser_.is_flat = equaliser_.filter.is_final = false;
  equaliser_.filter.noise.fill(1);
  equaliser_.filter.correction.fill(1);
}

float* Separator::separated(int port, int prb) {
  return &separated_[port * kPortFloats + prb * kSubcarriersPerPrb];
}

void Separator::separate(const PuschPdu& pdu, std::span<const Iq> samples, int first_prb, int prbs,
                         PortMask ports) {
  std::fill_n(&sums_[first_prb], prbs, decltype(sums_)::value_type{});
  // A low-PAPR sequence is as long as its allocation.
  const int pieces = pdu.transform_precoding ? 1 : divide_up(prbs, kPiecePrbs);
  PuschPdu piece = pdu;
  for (int index = 0; index < pieces; ++index) {
    piece.rb_start = first_prb + prbs * index / pieces;
    piece.rb_size = first_prb + prbs * (index + 1) / pieces - piece.rb_start;
    separate_piece(pdu, samples, piece, ports);
  }
}

void Separator::separate_piece(const PuschPdu& pdu, std::span<const Iq> samples, const PuschPdu& piece,
                               PortMask ports) {
  const std::size_t row = pdu.subcarriers();
  const auto antennas = static_cast<int>(samples.size() / grid_elements(pdu.rb_size));
  const int layers = std::popcount(ports);
  const SymbolMask symbols = pdu.data_symbols();
  std::fill_n(equations_.begin(), equation_floats(piece.rb_size, layers, std::popcount(symbols)), 0.0F);
  std::array<BySymbol<Complex>, kDmrsPorts> corrections;
  std::array<PortTracker::Sums, kDmrsPorts> sums{};
  BySymbol<float> noise{};
  Track track{.paths = layers, .planes = planes_.data()};
  const int together = std::min(antennas, kMaxAntennas);
  for (int first = 0; first < antennas; first += together) {
    const Iq* own =
        &samples[first * kGridSymbols * row + (piece.rb_start - pdu.rb_start) * kSubcarriersPerPrb];
    ports_.follow(piece, ports, PartOfGrid(own, row, piece.rb_size, together), reader_, tracker_);
    // A layer's turn through the slot is taken out after the layers are separated, so each may have its own.
    for (int layer = 0; layer < layers && first == 0; ++layer) corrections[layer] = ports_.correction(layer);
    ports_.gather(corrections, track, sums);
    HWY_DYNAMIC_DISPATCH(add_antennas)(track, symbols, own, row, equations_.data());
    for (int symbol = 0; symbol < kGridSymbols; ++symbol)
      noise[symbol] += track.noise[symbol] * together / antennas;
  }
  track.noise = noise;
  boost::container::static_vector<float*, kDmrsPorts> out;
  for (PortMask left = ports; left != 0; left &= left - 1) {
    sums_[piece.rb_start][std::countr_zero(left)] = sums[out.size()];
    out.push_back(separated(std::countr_zero(left), piece.rb_start));
  }
  HWY_DYNAMIC_DISPATCH(solve_equations)
  (track, symbols, corrections, equations_.data(), {out.data(), out.size()});
}

const Equaliser& Separator::equaliser_of(const PuschPdu& pdu) {
  constexpr int kMostSubcarriers = 12;
  const int count = std::min(pdu.rb_size, kMostSubcarriers);
  const int symbol = std::countr_zero(pdu.data_symbols());
  PortTracker::Sums sums;
  float bits = 0;
  int layer = 0;
  for (PortMask left = pdu.ports(); left != 0; left &= left - 1, ++layer) {
    const int port = std::countr_zero(left);
    const float* own = equaliser_.filter.separated[layer] = separated(port, pdu.rb_start);
    for (const auto& of_prb : std::span(sums_).subspan(pdu.rb_start, pdu.rb_size)) sums.add(of_prb[port]);
    const float* gains = own + (3 * symbol + 2) * MatchedFilter::kSeparatedStride;
    for (int at = 0; at < count; ++at)
      bits += std::log2(1 + gains[(2 * at + 1) * pdu.subcarriers() / (2 * count)]);
  }
  // Movement lets so much of the others' pilots through the cover codes, which a silent phone would seem to
  // send.
  constexpr float kLeak = 0.003F;
  float leaked = 0;
  for (const auto& of_prb : std::span(sums_).subspan(pdu.rb_start, pdu.rb_size)) {
    for (int port = 0; port < kDmrsPorts; ++port)
      leaked += has_bit(pdu.ports(), port) ? 0 : kLeak * of_prb[port].energy;
  }
  equaliser_.pdu = pdu;
  equaliser_.snr = std::max(sums.energy - leaked, 0.0F) / static_cast<float>(layer * pdu.subcarriers());
  equaliser_.separated_sinr = std::exp2(bits / static_cast<float>(layer * count)) - 1;
  equaliser_.delay_ns = delay_of(pdu, sums.ramp());
  return equaliser_;
}

}  // namespace ranpool::nr
#endif
