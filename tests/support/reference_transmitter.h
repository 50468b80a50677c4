#pragma once

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>
#include <numeric>
#include <set>
#include <vector>

#include "base/random.h"
#include "nr/coding/block_codec.h"
#include "nr/modulation/low_papr_phases.h"
#include "nr/modulation/precoder.h"

/// Both shared channels bit by bit, in the standards' own steps. Of the product it uses only the LDPC code
/// words, which have vectors of their own, and the table of short sequences.
namespace ranpool::reference {

using Bits = std::vector<std::uint8_t>;
/// By layer, symbol and allocated subcarrier, with data at a mean power of 1.
using Grid = std::vector<std::complex<double>>;

inline constexpr double kPi = std::numbers::pi;

/// TS 38.211 5.2.1.
inline Bits gold(std::uint32_t c_init, std::size_t length) {
  Bits x1(1600 + length + 31);
  Bits x2(x1.size());
  x1[0] = 1;
  for (int n = 0; n < 31; ++n) x2[n] = c_init >> n & 1;
  for (std::size_t n = 0; n + 31 < x1.size(); ++n) {
    x1[n + 31] = x1[n + 3] ^ x1[n];
    x2[n + 31] = x2[n + 3] ^ x2[n + 2] ^ x2[n + 1] ^ x2[n];
  }
  Bits c(length);
  for (std::size_t n = 0; n < length; ++n) c[n] = x1[n + 1600] ^ x2[n + 1600];
  return c;
}

/// TS 38.212 5.4.2 and 5.5, for `g` coded bits.
inline Bits rate_match(const nr::Pdu& pdu, Bytes block, int g) {
  const bool first_graph = pdu.ldpc_base_graph == nr::BaseGraph::k1;
  const int c = nr::count_code_blocks(pdu.tb_size, pdu.ldpc_base_graph);
  const nr::Code code = nr::make_format({pdu.tb_size, pdu.ldpc_base_graph, 1, 1, c}).code;
  const int z = code.z;
  const int n = (first_graph ? 66 : 50) * z;
  const int filler_first = std::max(code.message_bits - 2 * z, 0);
  const int fillers = (first_graph ? 20 : 8) * z - filler_first;
  const Bits words = nr::encode_block(
      nr::make_format({pdu.tb_size, pdu.ldpc_base_graph, 1, 1, c * (n - fillers)}), 0, block);
  const int ncb = pdu.tb_size_lbrm_bytes == 0 ? n : std::min(n, 8 * pdu.tb_size_lbrm_bytes * 3 / (2 * c));
  const int k0 =
      (first_graph ? std::array{0, 17, 33, 56} : std::array{0, 13, 25, 43})[pdu.rv_index] * ncb / n * z;
  const int qm = pdu.qam_mod_order;
  const int unit = qm * pdu.nr_of_layers;
  Bits out;
  for (int r = 0; r < c; ++r) {
    const int length = unit * (r <= c - g / unit % c - 1 ? g / (unit * c) : nr::divide_up(g, unit * c));
    Bits e;
    for (int j = 0; std::ssize(e) < length; ++j) {
      const int k = (k0 + j) % ncb;
      if (k >= filler_first && k < filler_first + fillers) continue;
      const int at = r * (n - fillers) + (k < filler_first ? k : k - fillers);
      e.push_back(words[at / 8] >> (7 - at % 8) & 1);
    }
    for (int at = 0; at < length; ++at) out.push_back(e[at % qm * (length / qm) + at / qm]);
  }
  return out;
}

/// TS 38.212 6.2.7. The UCI's own bits are random.
inline Bits multiplex(const nr::PuschPdu& pdu, Bytes block, Random& random) {
  const int unit = pdu.qam_mod_order * pdu.nr_of_layers;
  std::array<std::set<int>, 14> data;
  std::array<std::set<int>, 14> uci;
  std::array<std::set<int>, 14> reserved;
  int total = 0;
  for (int l = pdu.start_symbol_index; l < pdu.start_symbol_index + pdu.nr_of_symbols; ++l) {
    const bool pilots = nr::has_bit(pdu.dmrs_symb_pos, l);
    for (int k = 0; k < 12 * pdu.rb_size; ++k) {
      if (!pilots) uci[l].insert(k);
      if (!pilots || k % 2 >= pdu.num_dmrs_cdm_grps_no_data) data[l].insert(k);
    }
    total += static_cast<int>(data[l].size());
  }
  const std::array<std::set<int>, 14> all = data;
  const int l1 = std::countr_zero(pdu.dmrs_symb_pos) + 1;
  const auto place = [&](int bits, int l, auto candidates, auto take) {
    for (; bits > 0; ++l) {
      const std::vector<int> free = candidates(l);
      const int room = static_cast<int>(free.size()) * unit;
      const int d = bits >= room ? 1 : room / bits;
      for (int j = 0; j < std::ssize(free) && bits > 0; ++j, bits -= unit) take(l, free.at(j * d));
    }
  };
  const auto for_uci = [&](int l) { return std::vector(uci.at(l).begin(), uci.at(l).end()); };
  const auto unreserved = [&](int l) {
    std::vector<int> free = for_uci(l);
    std::erase_if(free, [&](int k) { return reserved[l].contains(k); });
    return free;
  };
  const auto take = [&](int l, int k) {
    uci[l].erase(k);
    data[l].erase(k);
    --total;
  };
  const bool few = pdu.uci.harq_ack_bit_length <= 2;
  place(pdu.uci.g_ack_reserved, l1, for_uci, [&](int l, int k) { reserved[l].insert(k); });
  place(few ? 0 : pdu.uci.g_ack, l1, for_uci, take);
  place(pdu.uci.g_csi1, 0, unreserved, take);
  place(pdu.uci.g_csi2, 0, for_uci, take);
  std::set<std::pair<int, int>> punctured;
  place(
      few ? pdu.uci.g_ack : 0, l1,
      [&](int l) { return std::vector(reserved.at(l).begin(), reserved.at(l).end()); },
      [&](int l, int k) { punctured.emplace(l, k); });

  const Bits coded = rate_match(pdu, block, total * unit);
  auto next = coded.begin();
  Bits out;
  for (int l = 0; l < 14; ++l) {
    for (const int k : all[l]) {
      for (int bit = 0; bit < unit; ++bit) {
        out.push_back(data[l].contains(k) ? *next++ : random() & 1);
        if (punctured.contains({l, k})) out.back() = random() & 1;
      }
    }
  }
  return out;
}

/// TS 38.211 6.3.1.1 and 5.1, as odd integers.
inline Grid modulate(const nr::Pdu& pdu, const Bits& bits) {
  const Bits c = gold(pdu.rnti * 32768U + pdu.data_scrambling_id, bits.size());
  const int half = pdu.qam_mod_order / 2;
  Grid symbols;
  for (std::size_t at = 0; at < bits.size(); at += pdu.qam_mod_order) {
    std::array<double, 2> axes{};
    for (int bit = 2 * half - 1; bit >= 0; --bit)
      axes[bit % 2] =
          (1 - 2 * (bits[at + bit] ^ c[at + bit])) * ((1 << (half - 1 - bit / 2)) - axes[bit % 2]);
    symbols.emplace_back(axes[0], axes[1]);
  }
  return symbols;
}

inline double level_unit(int qm) { return std::sqrt(1.5 / ((1 << qm) - 1)); }

/// TS 38.211 6.4.1.1.1.1, from the reference point, with 1 or -1 on each axis.
inline Grid gold_pilots(const nr::Pdu& pdu, int symbol) {
  const std::uint64_t id = pdu.dmrs_scrambling_id;
  const Bits c =
      gold((131072 * (14 * pdu.slot + symbol + 1) * (2 * id + 1) + 2 * id + pdu.scid) % (1U << 31), 3300);
  Grid r;
  for (std::size_t m = 0; m < c.size(); m += 2) r.emplace_back(1 - 2 * c[m], 1 - 2 * c[m + 1]);
  return r;
}

/// TS 38.211 5.2.2.
inline std::complex<double> low_papr(int u, int length, int n) {
  if (length < 30) return std::polar(1.0, kPi / 4 * (nr::kLowPaprPhases[length / 6 - 1][u][n] - '0'));
  if (length == 30) return std::polar(1.0, -kPi * (u + 1) * (n + 1) * (n + 2) / 31);
  int prime = length - 1;
  for (int divisor = 2; divisor * divisor <= prime; ++divisor) {
    if (prime % divisor == 0) std::tie(prime, divisor) = std::pair(prime - 1, 1);
  }
  const double m = n % prime;
  return std::polar(1.0, -kPi * std::floor(prime * (u + 1) / 31.0 + 0.5) * m * (m + 1) / prime);
}

/// TS 38.211 6.3.1.4, in place.
inline void transform(std::span<std::complex<double>> symbol) {
  const Grid in(symbol.begin(), symbol.end());
  const std::size_t size = in.size();
  Grid turns(size);
  for (std::size_t k = 0; k < size; ++k) turns[k] = std::polar(1 / std::sqrt(size), -2 * kPi * k / size);
  for (std::size_t k = 0; k < size; ++k) {
    symbol[k] = 0;
    for (std::size_t i = 0; i < size; ++i) symbol[k] += in[i] * turns[i * k % size];
  }
}

inline Grid pusch(const nr::PuschPdu& pdu, Bytes block, Random& random) {
  const Grid symbols = modulate(pdu, multiplex(pdu, block, random));
  const int row = 12 * pdu.rb_size;
  const double boost = std::sqrt(pdu.num_dmrs_cdm_grps_no_data);
  Grid grid(pdu.nr_of_layers * 14 * row);
  auto next = symbols.begin();
  for (int l = pdu.start_symbol_index; l < pdu.start_symbol_index + pdu.nr_of_symbols; ++l) {
    const bool pilots = nr::has_bit(pdu.dmrs_symb_pos, l);
    const Grid r = pilots ? gold_pilots(pdu, l) : Grid();
    for (int k = 0; k < row; ++k) {
      for (int port = 0; port < pdu.nr_of_layers; ++port) {
        std::complex<double>& element = grid[(port * 14 + l) * row + k];
        if (!pilots || k % 2 >= pdu.num_dmrs_cdm_grps_no_data) {
          element = *next++ * level_unit(pdu.qam_mod_order);
        } else if (k % 2 == port / 2) {
          element = pdu.transform_precoding ? low_papr(pdu.dmrs_scrambling_id % 30, row / 2, k / 2)
                                            : r[6 * pdu.rb_start + k / 2] * level_unit(2);
          element *= port % 2 == 1 && k / 2 % 2 == 1 ? -boost : boost;
        }
      }
    }
    if (pdu.transform_precoding && !pilots) transform({&grid[l * row], static_cast<std::size_t>(row)});
  }
  return grid;
}

/// As nr::points_to_levels writes them.
inline std::vector<nr::Level> pdsch(const nr::PdschPdu& pdu, Bytes block) {
  std::vector<int> subcarriers;
  for (int k = 0; k < nr::kMaxSubcarriers; ++k) {
    if (pdu.rb_bitmap.has(k / 12)) subcarriers.push_back(k);
  }
  const std::size_t row = subcarriers.size();
  std::vector<nr::Level> grid(pdu.nr_of_layers * 14 * row);
  const auto put = [&](int layer, std::size_t at, std::complex<double> value) {
    grid[layer * 14 * row + at] = {static_cast<std::int8_t>(value.real()),
                                   static_cast<std::int8_t>(value.imag())};
  };
  std::vector<std::size_t> data;
  for (int l = pdu.start_symbol_index; l < pdu.start_symbol_index + pdu.nr_of_symbols; ++l) {
    const bool pilots = nr::has_bit(pdu.dmrs_symb_pos, l);
    const Grid r = pilots ? gold_pilots(pdu, l) : Grid();
    for (std::size_t at = 0; at < row; ++at) {
      const int k = subcarriers[at];
      const bool reserved = std::ranges::any_of(pdu.reserved, [&](const nr::ReservedPattern& pattern) {
        return pattern.rb_bitmap.has(k / 12) && nr::has_bit(pattern.symbols, l) &&
               nr::has_bit(pattern.subcarriers, k % 12);
      });
      if (!reserved && (!pilots || k % 2 >= pdu.num_dmrs_cdm_grps_no_data)) data.push_back(l * row + at);
      for (int layer = 0; layer < pdu.nr_of_layers && pilots; ++layer) {
        const int port = pdu.dmrs_ports[layer];
        const double sign = port % 2 == 1 && k / 2 % 2 == 1 ? -1 : 1;
        if (k % 2 == port / 2) put(layer, l * row + at, sign * r[k / 2 - 6 * pdu.ref_point_crb]);
      }
    }
  }
  const Grid symbols = modulate(
      pdu, rate_match(pdu, block, static_cast<int>(data.size()) * pdu.nr_of_layers * pdu.qam_mod_order));
  for (std::size_t at = 0; at < symbols.size(); ++at)
    put(static_cast<int>(at % pdu.nr_of_layers), data[at / pdu.nr_of_layers], symbols[at]);
  return grid;
}

/// How far the worst of `samples` is from what 7.3.1.4 makes of the layers' `levels`, times `unit`.
inline float precoding_error(const nr::PdschPdu& pdu, const nr::Precoding& precoding,
                             std::span<const nr::Level> levels, std::span<const nr::Iq> samples,
                             float unit = 1) {
  const int elements = nr::grid_elements(pdu.rb_bitmap.count());
  if (std::ssize(samples) != precoding.ports * elements) return INFINITY;
  float worst = 0;
  for (int at = 0; at < precoding.ports * elements; ++at) {
    const bool is_pilot = nr::has_bit(pdu.dmrs_symb_pos, at % elements / pdu.subcarriers()) &&
                          at % 2 < pdu.num_dmrs_cdm_grps_no_data;
    const auto step = static_cast<float>(is_pilot ? precoding.dmrs_amplitude * level_unit(2)
                                                  : precoding.data_amplitude * level_unit(pdu.qam_mod_order));
    nr::Complex expected;
    for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
      const nr::Level level = levels[layer * elements + at % elements];
      expected += precoding.weights[at / elements][layer] * nr::Complex(level.i, level.q) * step * unit;
    }
    worst = std::max(worst, std::abs(expected - nr::Complex(samples[at].i, samples[at].q)));
  }
  return worst;
}

}  // namespace ranpool::reference
