#include "nr/modulation/scrambler.h"
#include "nr/modulation/validator.h"
#include "support/awgn_link.h"
#include "support/every_target.h"
#include "support/reference_transmitter.h"

namespace ranpool::nr {
namespace {

/// Most are valid.
PdschPdu draw_pdu(Random& random, int most_prbs) {
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  const auto draw_prbs = [&](int most) {
    RbBitmap prbs;
    for (int runs = 1 + below(2) * below(5); runs > 0; --runs) {
      const int count = 1 + below(most);
      prbs.add(below(kMaxGridPrbs + 1 - count), count);
    }
    return prbs;
  };
  PdschPdu pdu;
  pdu.slot = below(20);
  pdu.rnti = below(65536);
  pdu.data_scrambling_id = below(1024);
  pdu.dmrs_scrambling_id = below(65536);
  pdu.scid = below(2);
  pdu.rv_index = below(4);
  pdu.qam_mod_order = 2 + 2 * below(4);
  pdu.num_dmrs_cdm_grps_no_data = 1 + below(2);
  pdu.nr_of_layers = 1 + below(2 * pdu.num_dmrs_cdm_grps_no_data);
  std::shuffle(pdu.dmrs_ports.begin(), pdu.dmrs_ports.begin() + 2 * pdu.num_dmrs_cdm_grps_no_data, random);
  pdu.nr_of_symbols = 2 + below(13);
  pdu.start_symbol_index = below(15 - pdu.nr_of_symbols);
  pdu.dmrs_symb_pos = 0;
  for (int pilots = below(4); pilots >= 0; --pilots)
    pdu.dmrs_symb_pos |= 1U << (pdu.start_symbol_index + below(pdu.nr_of_symbols));
  pdu.rb_bitmap = draw_prbs(most_prbs);
  pdu.ref_point_crb = below(2) * below(pdu.rb_bitmap.first() + 1);
  for (int patterns = below(2) * below(4); patterns > 0; --patterns) {
    SymbolMask symbols = below(1 << kGridSymbols);
    symbols &= below(1 << kGridSymbols);
    const SubcarrierMask subcarriers = below(4) == 0 ? kEverySubcarrier : below(1 << kSubcarriersPerPrb);
    const bool beside_pilots = below(2) == 0;
    pdu.reserved.push_back({draw_prbs(kMaxGridPrbs), beside_pilots ? symbols : symbols & ~pdu.dmrs_symb_pos,
                            beside_pilots ? subcarriers & cdm_group_subcarriers(1) : subcarriers});
  }
  const double rate = 30 + below(920);
  const int bits = transport_block_size({pdu.qam_mod_order, rate}, pdu.elements() * pdu.nr_of_layers, 1);
  pdu.tb_size = bits / 8;
  pdu.ldpc_base_graph = choose_graph(bits, rate);
  pdu.tb_size_lbrm_bytes = below(2) * pdu.tb_size * (70 + below(200)) / 100;
  return pdu;
}

class Transmitter : public EveryTarget {
 protected:
  std::vector<Level> levels_of(const PdschPdu& pdu, Bytes block) {
    const TransportFormat format = make_format(pdu);
    const PointGrid points = mapper_.map(pdu, format, scrambler_.encode(pdu, format, block));
    std::vector<Level> levels(pdu.nr_of_layers * points.elements + kPadding);
    points_to_levels(pdu, points, levels.data());
    return levels;
  }

 private:
  Scrambler scrambler_{kMaxLayers};
  Mapper mapper_{kMaxLayers};
};
INSTANTIATE_TEST_SUITE_P(Targets, Transmitter, testing::ValuesIn(vector_targets()), target_test_name);

TEST_P(Transmitter, RandomPdschsMatchTheStandardsSteps) {
  Random random(1);
  for (int valid = 0; valid < 300;) {
    const PdschPdu pdu = draw_pdu(random, valid % 30 == 0 ? kMaxGridPrbs : 9);
    if (find_fault(pdu)) continue;
    ++valid;
    const std::vector<std::uint8_t> block = random_bytes(pdu.tb_size, random);
    std::vector<Level> levels = levels_of(pdu, block);
    levels.resize(levels.size() - kPadding);
    ASSERT_TRUE(levels == reference::pdsch(pdu, block)) << "PDU " << valid;
  }
}

TEST_P(Transmitter, PrecodingWeighsEachLayersDataAndPilots) {
  Random random(2);
  for (int valid = 0; valid < 30;) {
    const PdschPdu pdu = draw_pdu(random, 5);
    if (find_fault(pdu)) continue;
    Precoding precoding{.ports = 1 + valid++ % kMaxPorts, .data_amplitude = 3000, .dmrs_amplitude = 4000};
    for (auto& port : precoding.weights) {
      for (Complex& weight : port) weight = std::polar(0.5F, static_cast<float>(7 * random.uniform()));
    }
    const std::vector<Level> levels = levels_of(pdu, random_bytes(pdu.tb_size, random));
    const int elements = grid_elements(pdu.rb_bitmap.count());
    std::vector<Iq> samples(precoding.ports * elements + kPadding);
    precode(pdu, precoding, levels.data(), samples.data());
    for (int at = 0; at < precoding.ports * elements; ++at) {
      const bool is_pilot = has_bit(pdu.dmrs_symb_pos, at % elements / pdu.subcarriers()) &&
                            at % 2 < pdu.num_dmrs_cdm_grps_no_data;
      const auto unit = static_cast<float>(is_pilot ? 4000 * reference::level_unit(2)
                                                    : 3000 * reference::level_unit(pdu.qam_mod_order));
      Complex expected;
      for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
        const Level level = levels[layer * elements + at % elements];
        expected += precoding.weights[at / elements][layer] * Complex(level.i, level.q) * unit;
      }
      ASSERT_LT(std::abs(expected - Complex(samples[at].i, samples[at].q)), 0.8F)
          << "PDU " << valid << " at " << at;
    }
  }
}

}  // namespace
}  // namespace ranpool::nr
