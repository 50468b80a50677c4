#include "nr/modulation/scrambler.h"
#include "nr/modulation/validator.h"
#include "support/awgn_link.h"
#include "support/drawn_pdsch.h"
#include "support/every_target.h"
#include "support/reference_transmitter.h"

namespace ranpool::nr {
namespace {

class Transmitter : public EveryTarget {
 protected:
  std::vector<Level> levels_of(const PdschPdu& pdu, Bytes block) {
    const TransportFormat format = make_format(pdu);
    points = mapper_.map(pdu, scrambler_.encode(pdu, format, block));
    std::vector<Level> levels(pdu.nr_of_layers * points.elements + kPadding);
    points_to_levels(pdu, points, levels.data());
    return levels;
  }

  /// Of the last `levels_of`.
  PointGrid points{};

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
    precode(pdu, precoding, points, samples.data());
    samples.resize(samples.size() - kPadding);
    ASSERT_LT(reference::precoding_error(pdu, precoding, levels, samples), 0.8F) << "PDU " << valid;
  }
}

}  // namespace
}  // namespace ranpool::nr
