#pragma once

#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "nr/coding/format.h"
#include "nr/modulation/grid.h"

/// One transmission of one transport block, in the words of FAPI's PUSCH and PDSCH PDUs (SCF 222). All have a
/// normal prefix, one codeword, and DM-RS of type 1. PRBs count from point A. Whatever takes a PDU trusts it,
/// so one from outside must first pass validator.h.
namespace ranpool::nr {

inline constexpr int kMaxLayers = 4;
inline constexpr int kMaxPilotSymbols = 4;
/// Of one layer.
inline constexpr int kMaxElements = kMaxSubcarriers * kGridSymbols;

/// Bit n stands for symbol n of the slot, or for subcarrier n of a PRB.
using SymbolMask = unsigned;
using SubcarrierMask = unsigned;

inline constexpr SubcarrierMask kEverySubcarrier = 0xFFF;
constexpr SubcarrierMask cdm_group_subcarriers(int group) { return 0x555U << group; }

constexpr bool has_bit(unsigned mask, int index) { return (mask >> index & 1) != 0; }

/// What both channels have.
struct Pdu {
  /// The numerology: 0 for 15 kHz and 1 for 30 kHz.
  int subcarrier_spacing = 1;
  /// Within its frame.
  int slot = 0;
  int rnti = 0;
  int data_scrambling_id = 0;

  /// In bytes, without CRCs.
  int tb_size = 0;
  BaseGraph ldpc_base_graph = BaseGraph::k1;
  /// 0 for a full soft buffer.
  int tb_size_lbrm_bytes = 0;
  int rv_index = 0;
  int qam_mod_order = 2;
  int nr_of_layers = 1;

  int start_symbol_index = 0;
  int nr_of_symbols = kGridSymbols;
  SymbolMask dmrs_symb_pos = 1U << kPilotSymbols[0] | 1U << kPilotSymbols[1];
  /// N_ID, or n_RS_ID with transform precoding.
  int dmrs_scrambling_id = 0;
  int scid = 0;
  /// 2: a DM-RS symbol has no data, and its pilots are 3 dB up. 1: its odd subcarriers have data.
  int num_dmrs_cdm_grps_no_data = 2;

  constexpr SymbolMask symbols() const { return ((1U << nr_of_symbols) - 1) << start_symbol_index; }
  constexpr bool has_data_beside_pilots() const { return num_dmrs_cdm_grps_no_data == 1; }
  /// Those with any data.
  constexpr SymbolMask data_symbols() const {
    return has_data_beside_pilots() ? symbols() : symbols() & ~dmrs_symb_pos;
  }
  /// Those that the allocation and the DM-RS leave for data.
  constexpr SubcarrierMask data_subcarriers(int symbol) const {
    if (!has_bit(data_symbols(), symbol)) return 0;
    return has_bit(dmrs_symb_pos, symbol) ? cdm_group_subcarriers(1) : kEverySubcarrier;
  }
  /// The count of those, over all symbols.
  constexpr int elements_per_prb() const {
    return nr_of_symbols * kSubcarriersPerPrb -
           std::popcount(dmrs_symb_pos) * num_dmrs_cdm_grps_no_data * kPilotsPerPrb;
  }

  constexpr std::uint32_t scrambling_seed() const {
    return static_cast<std::uint32_t>(rnti) << 15 | data_scrambling_id;
  }
  constexpr std::uint32_t pilot_seed(int symbol) const {
    const std::uint32_t time = kGridSymbols * slot + symbol + 1;
    return ((time * (2U * dmrs_scrambling_id + 1) << 17) + 2 * dmrs_scrambling_id + scid) & 0x7FFFFFFF;
  }
  bool operator==(const Pdu&) const = default;
};

/// The control information in a PUSCH, by its coded sizes in bits (TS 38.212 6.3.2.4). The receiver only
/// takes it out.
struct PuschUci {
  /// Up to two bits puncture the data, within `g_ack_reserved`. More have room of their own.
  int harq_ack_bit_length = 0;
  int g_ack = 0;
  int g_ack_reserved = 0;
  int g_csi1 = 0;
  int g_csi2 = 0;

  constexpr bool ack_punctures() const { return harq_ack_bit_length <= 2; }
  constexpr int coded_bits() const { return g_ack + g_csi1 + g_csi2; }
  /// Those that the data are rate-matched around.
  constexpr int displacing_bits() const { return coded_bits() - (ack_punctures() ? g_ack : 0); }
  bool operator==(const PuschUci&) const = default;
};

/// Layer i uses DM-RS port i.
struct PuschPdu : Pdu {
  int rb_start = 0;
  int rb_size = 0;
  /// DFT-s-OFDM, with low-PAPR DM-RS and no group or sequence hopping.
  bool transform_precoding = false;
  PuschUci uci;

  constexpr int subcarriers() const { return rb_size * kSubcarriersPerPrb; }
  /// Resource elements with data or UCI.
  constexpr int elements() const { return rb_size * elements_per_prb(); }
  /// The resource elements that so many coded bits fill.
  constexpr int elements_of(int bits) const { return bits / (qam_mod_order * nr_of_layers); }
  bool operator==(const PuschPdu&) const = default;
};

/// A set of PRBs.
class RbBitmap {
 public:
  /// PRB n is bit `n % 64` of word `n / 64`.
  using Words = std::array<std::uint64_t, divide_up(kMaxGridPrbs, 64)>;

  RbBitmap() = default;
  explicit RbBitmap(const Words& words);
  RbBitmap(int first, int count) { add(first, count); }

  /// Any that lie off the widest carrier put `end` beyond it, which the validator refuses.
  void add(int first, int count);
  bool has(int prb) const { return (words_[prb / 64] >> prb % 64 & 1) != 0; }
  int count() const { return count_; }
  /// The lowest, or kMaxGridPrbs if there is none.
  int first() const { return first_; }
  /// One above the highest.
  int end() const { return end_; }
  const Words& words() const { return words_; }

  /// Calls `visit(first, count)` for each run of neighbours, lowest first.
  template <class Visit>
  void for_each_run(Visit visit) const {
    if (end_ - first_ == count_) return visit(first_, count_);
    for (int start = first_, left = count_; left > 0;) {
      const int end = find(false, start);
      visit(start, end - start);
      left -= end - start;
      if (left > 0) start = find(true, end);
    }
  }

 private:
  int find(bool present, int from) const;

  Words words_{};
  int count_ = 0;
  int first_ = kMaxGridPrbs;
  int end_ = 0;
};

/// Resource elements that carry something else, such as CSI-RS.
struct ReservedPattern {
  RbBitmap rb_bitmap;
  SymbolMask symbols = 0;
  SubcarrierMask subcarriers = 0;
};

struct PdschPdu : Pdu {
  static constexpr std::size_t kMaxReserved = 16;

  RbBitmap rb_bitmap;
  /// For each layer, less 1000. Ports 0 and 1 are on even subcarriers and 2 and 3 on odd ones.
  std::array<int, kMaxLayers> dmrs_ports = {0, 1, 2, 3};
  /// The PRB at which the DM-RS sequence starts: 0, or the first of CORESET 0 for SIB1.
  int ref_point_crb = 0;
  boost::container::static_vector<ReservedPattern, kMaxReserved> reserved;

  /// The allocated ones, which a grid holds side by side.
  int subcarriers() const { return rb_bitmap.count() * kSubcarriersPerPrb; }
  SubcarrierMask reserved_subcarriers(int symbol, int prb) const;
  /// Resource elements with data.
  int elements() const;
};

/// Worth keeping for as long as the PDU, since making one takes several divisions.
TransportFormat make_format(const PuschPdu& pdu);
TransportFormat make_format(const PdschPdu& pdu);

/// Without UCI and transform precoding the two channels send the same, so one transmitter serves for both.
PdschPdu as_pdsch(const PuschPdu& pdu);

}  // namespace ranpool::nr
