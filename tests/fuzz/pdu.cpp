#include <algorithm>
#include <cstdlib>

#include "base/random.h"
#include "phy/vectors/player.h"

namespace ranpool {
namespace {

/// Mostly gives values that are in range or just outside it, since few of all integers are.
class Draws {
 public:
  explicit Draws(Bytes bytes) : bytes_(bytes) {}

  int below(int limit) {
    const int value = byte() + (limit > 250 ? 256 * byte() : 0);
    if (value != 255) return value % limit;
    std::array<int, 6> extremes = {-1, limit, INT32_MIN, INT32_MAX, byte() << 8, byte() << 20};
    return extremes[byte() % extremes.size()];
  }
  int from(int least, int most) {
    return static_cast<int>(least + static_cast<unsigned>(below(most - least + 1)));
  }
  int byte() {
    if (bytes_.empty()) return 0;
    const int value = bytes_.front();
    bytes_ = bytes_.subspan(1);
    return value;
  }

 private:
  Bytes bytes_;
};

void draw_allocation(Draws& draws, nr::Pdu& pdu) {
  pdu.subcarrier_spacing = draws.below(2);
  pdu.slot = draws.below(20);
  pdu.rnti = draws.below(65536);
  pdu.data_scrambling_id = draws.below(1024);
  pdu.rv_index = draws.below(4);
  pdu.qam_mod_order = draws.from(2, 8);
  pdu.nr_of_layers = draws.from(1, 4);
  pdu.start_symbol_index = draws.below(14);
  pdu.nr_of_symbols = draws.from(1, 14);
  pdu.dmrs_symb_pos = draws.below(1 << 14);
  pdu.dmrs_scrambling_id = draws.below(65536);
  pdu.scid = draws.below(2);
  pdu.num_dmrs_cdm_grps_no_data = draws.from(1, 2);
}

/// Noise of any level, in which some symbols are 0 or stuck.
std::vector<nr::Iq> draw_samples(Draws& draws, int antennas, int prbs) {
  Random random(draws.byte());
  const int shift = draws.byte() % 17;
  std::vector<nr::Iq> samples;
  for (int symbol = 0; symbol < antennas * nr::kGridSymbols; ++symbol) {
    const int kind = draws.byte() % 4;
    for (int at = 0; at < prbs * nr::kSubcarriersPerPrb; ++at) {
      const auto part = [&] {
        const std::array<int, 4> parts = {static_cast<std::int16_t>(random()) >> shift, 0, INT16_MIN, 9};
        return static_cast<std::int16_t>(parts[kind]);
      };
      samples.push_back({part(), part()});
    }
  }
  return samples;
}

void play_pusch(Draws& draws, const nr::Pdu& block, phy::VectorPlayer& player) {
  phy::PuschVector transmissions;
  for (int left = 1 + draws.byte() % 3; left > 0; --left) {
    nr::PuschPdu pdu;
    static_cast<nr::Pdu&>(pdu) = block;
    draw_allocation(draws, pdu);
    pdu.rb_start = draws.below(275);
    pdu.rb_size = draws.from(1, 275);
    pdu.transform_precoding = draws.byte() % 2 == 1;
    pdu.uci = {draws.below(5), draws.below(65536), draws.below(65536), draws.below(65536),
               draws.below(65536)};
    const int antennas = draws.from(1, 4);
    if (nr::find_fault(pdu, antennas)) break;
    transmissions.push_back({pdu, antennas, draw_samples(draws, antennas, pdu.rb_size)});
  }
  if (!transmissions.empty()) player.receive(transmissions);
}

nr::RbBitmap draw_prbs(Draws& draws) {
  nr::RbBitmap prbs;
  for (int runs = draws.byte() % 4; runs > 0; --runs) {
    const int first = (draws.byte() + draws.byte()) % nr::kMaxGridPrbs;
    prbs.add(first, (draws.byte() + draws.byte()) % (nr::kMaxGridPrbs + 1 - first));
  }
  return prbs;
}

void play_pdsch(Draws& draws, const nr::Pdu& block, phy::VectorPlayer& player) {
  phy::PdschVector vector{.precoding = nr::Precoding{.ports = nr::kMaxPorts}};
  nr::PdschPdu& pdu = vector.pdu;
  static_cast<nr::Pdu&>(pdu) = block;
  draw_allocation(draws, pdu);
  pdu.rb_bitmap = draw_prbs(draws);
  for (int& port : pdu.dmrs_ports) port = draws.below(4);
  pdu.ref_point_crb = draws.below(275);
  for (int patterns = draws.byte() % 4; patterns > 0; --patterns) {
    pdu.reserved.push_back({draw_prbs(draws), static_cast<nr::SymbolMask>(draws.below(1 << 14)),
                            static_cast<nr::SubcarrierMask>(draws.below(1 << 12))});
  }
  if (nr::find_fault(pdu)) return;
  vector.payload.resize(pdu.tb_size);
  // Every element with data sends something, and so does every pilot.
  const int pilots = std::popcount(pdu.dmrs_symb_pos) * pdu.subcarriers() / 2;
  const auto sent =
      std::ranges::count_if(player.transmit(vector).levels, [](nr::Level level) { return level.i != 0; });
  if (sent != pdu.nr_of_layers * (pdu.elements() + pilots)) std::abort();
}

}  // namespace
}  // namespace ranpool

/// Any PDU is safe to validate, and one that passes is safe to receive or to transmit.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ranpool;
  static phy::VectorPlayer player({.width = 16, .decoding = {.max_iterations = 2}});
  Draws draws({data, size});
  nr::Pdu block;
  block.tb_size = draws.from(1, 65536);
  if (block.tb_size > 0 && block.tb_size <= 65536) block.tb_size *= 1 + draws.byte() % 4;
  block.ldpc_base_graph = static_cast<nr::BaseGraph>(draws.from(1, 2));
  block.tb_size_lbrm_bytes = draws.below(65536);
  (draws.byte() % 2 == 0 ? play_pusch : play_pdsch)(draws, block, player);
  return 0;
}
