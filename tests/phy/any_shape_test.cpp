// The receiver on PUSCHs of every shape, from a transmitter that shares nothing with it.

#include <fmt/core.h>

#include "nr/modulation/transform_precoding.h"
#include "support/any_shape_link.h"
#include "support/every_target.h"
#include "support/plain_samples.h"

namespace ranpool::phy {
namespace {

using nr::PuschPdu;
using Spoil = std::function<void(PuschTransmission&)>;

class AnyShape : public EveryTarget {
 protected:
  int below(int limit) { return static_cast<int>(random_() % limit); }

  /// After each transmission of one block, whether it was delivered.
  std::vector<bool> deliveries(const std::vector<std::pair<PuschPdu, EchoChannel>>& sent,
                               const Spoil& spoil = {}) {
    const std::vector<std::uint8_t> block = random_bytes(sent[0].first.tb_size, random_);
    PuschVector heard;
    for (const auto& [pdu, channel] : sent) {
      const auto fault = nr::find_fault(pdu, channel.antennas);
      EXPECT_FALSE(fault) << fault->field << " " << fault->rule;
      if (fault) return std::vector(sent.size(), false);
      heard.push_back(channel.carry(pdu, block, random_));
      if (spoil) spoil(heard.back());
    }
    std::vector<bool> delivered;
    for (const VectorPlayer::Block& got : player_.receive(heard)) {
      EXPECT_TRUE(!got || *got == block);
      delivered.push_back(got.has_value());
    }
    return delivered;
  }
  bool delivers(const PuschPdu& pdu, const EchoChannel& channel, const Spoil& spoil = {}) {
    return deliveries({{pdu, channel}}, spoil)[0];
  }

  /// Without a size.
  void draw_shape(PuschPdu& pdu) {
    pdu.subcarrier_spacing = below(2);
    pdu.slot = below(10);
    pdu.rnti = below(65536);
    pdu.data_scrambling_id = below(1024);
    pdu.dmrs_scrambling_id = below(65536);
    pdu.scid = below(2);
    pdu.nr_of_layers = 1 + below(4);
    pdu.num_dmrs_cdm_grps_no_data = pdu.nr_of_layers > 2 ? 2 : 1 + below(2);
    pdu.nr_of_symbols = below(2) == 0 ? 14 - below(3) : 3 + below(9);
    pdu.start_symbol_index = below(15 - pdu.nr_of_symbols);
    // As in the standard's tables, they are spread over the allocation.
    const int pilots = 1 + below(std::min(4, pdu.nr_of_symbols / 3));
    const int first = below(pdu.nr_of_symbols > 8 ? 3 : 1);
    pdu.dmrs_symb_pos = 0;
    for (int at = 0; at < pilots; ++at) {
      const int distance = (pdu.nr_of_symbols - 2 - first) * at / std::max(pilots - 1, 1);
      pdu.dmrs_symb_pos |= 1U << (pdu.start_symbol_index + first + distance);
    }
  }

  /// Each kind takes up to `most` resource elements.
  nr::PuschUci draw_uci(const PuschPdu& pdu, int most) {
    const int unit = pdu.qam_mod_order * pdu.nr_of_layers;
    const int ack_bits = below(5);
    const int ack = ack_bits == 0 ? 0 : 1 + below(ack_bits > 2 ? most : most / 2 + 1);
    const int reserved = ack_bits > 2 ? 0 : ack + below(most / 2 + 1);
    return {ack_bits, unit * ack, unit * reserved, unit * below(most), unit * below(most) * below(2)};
  }

 private:
  Random random_{1};
  VectorPlayer player_{{}};
};
INSTANTIATE_TEST_SUITE_P(Targets, AnyShape, testing::ValuesIn(nr::vector_targets()), target_test_name);

std::string describe(const PuschPdu& pdu) {
  return fmt::format("{} PRBs, qm {}, {} layers, symbols {:014b}, DM-RS {:014b}, {} CDM groups", pdu.rb_size,
                     pdu.qam_mod_order, pdu.nr_of_layers, pdu.symbols(), pdu.dmrs_symb_pos,
                     pdu.num_dmrs_cdm_grps_no_data);
}

/// What an ideal receiver needs at each antenna of an EchoChannel, if each bit of a symbol carries `rate` /
/// 1024.
double capacity_db(const PuschPdu& pdu, double rate, int antennas) {
  return 10 * std::log10((std::exp2(pdu.qam_mod_order * rate / 1024) - 1) * pdu.nr_of_layers / antennas);
}

TEST_P(AnyShape, RandomShapesDecodeNearCapacity) {
  for (int trial = 0; trial < 120; ++trial) {
    const nr::Mcs mcs = nr::kMcsTable[3 + below(22)];
    const PuschPdu pdu =
        pusch_of(3 + below(trial % 8 == 0 ? 60 : 12), mcs, [&](PuschPdu& own) { draw_shape(own); });
    const int antennas = std::max<int>(1 << below(3), std::bit_ceil<unsigned>(pdu.nr_of_layers));
    const bool follows = std::popcount(pdu.dmrs_symb_pos) > 1;
    const EchoChannel channel{antennas, capacity_db(pdu, mcs.rate, antennas) + 8, 0.01 * below(4),
                              follows ? 0.007 : 0};
    EXPECT_TRUE(delivers(pdu, channel)) << describe(pdu) << ", " << antennas << " antennas";
  }
}

// The equaliser's sums are integers, and its taps share one scale.
TEST_P(AnyShape, SamplesMayBeLoudOrQuietAndAntennasUnequal) {
  for (const nr::PerAntenna peaks :
       {nr::PerAntenna{32767, 32767, 32767, 32767}, {300, 300, 300, 300}, {32767, 300, 32767, 3000}}) {
    const auto amplify = [&](PuschTransmission& heard) {
      const std::size_t each = heard.samples.size() / peaks.size();
      for (std::size_t antenna = 0; antenna < peaks.size(); ++antenna) {
        const std::span own = std::span(heard.samples).subspan(antenna * each, each);
        int peak = 1;
        for (const nr::Iq sample : own) peak = std::max({peak, std::abs(sample.i), std::abs(sample.q)});
        const auto scaled = [&](int part) {
          return static_cast<std::int16_t>(std::lrint(peaks[antenna] * part / peak));
        };
        for (nr::Iq& sample : own) sample = {scaled(sample.i), scaled(sample.q)};
      }
    };
    for (int layers = 1; layers <= nr::kMaxLayers; ++layers) {
      const PuschPdu pdu = pusch_of(70, {8, 800}, [&](PuschPdu& own) { own.nr_of_layers = layers; });
      EXPECT_TRUE(delivers(pdu, {.antennas = 4, .snr_db = 32}, amplify))
          << layers << " layers, " << peaks[0] << " and " << peaks[1];
    }
  }
}

// H140. As on a test bench, where each layer has a cable of its own and there is no noise.
TEST_P(AnyShape, AnAntennaMayHearOnlyOneLayer) {
  Random random(2);
  VectorPlayer player({});
  for (int layers = 1; layers <= nr::kMaxLayers; ++layers) {
    const PuschPdu pdu = pusch_of(20, {8, 948}, [&](PuschPdu& own) { own.nr_of_layers = layers; });
    const std::vector<std::uint8_t> block = random_bytes(pdu.tb_size, random);
    PuschTransmission heard{pdu, nr::kMaxAntennas};
    for (const std::complex<double> value : reference::pusch(pdu, block, random))
      heard.samples.push_back(
          {static_cast<std::int16_t>(2000 * value.real()), static_cast<std::int16_t>(2000 * value.imag())});
    heard.samples.resize(nr::kMaxAntennas * nr::grid_elements(pdu.rb_size));
    EXPECT_TRUE(player.receive({heard}).at(0) == block) << layers << " layers";
  }
}

/// Stands in for the decoder, and compares each soft bit with the coded bit that belongs there.
struct BitCheck final : nr::CodeBlockDecoder {
  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& /*options*/,
                          MutableBytes /*block*/) override {
    const nr::SoftBits& soft = transmissions[0];
    for (int at = 0; at < soft.symbols * soft.qm; ++at, ++seen) {
      const int value = soft.planes[at % soft.qm * soft.stride + at / soft.qm];
      const bool is_one = coded.at(format.first_symbol(code_block) * soft.qm + at) == 1;
      erased += value == 0 ? 1 : 0;
      wrong += value != 0 && (value < 0) != is_one ? 1 : 0;
    }
    return {.passed = true};
  }

  reference::Bits coded;
  int seen = 0;
  int erased = 0;
  int wrong = 0;
};

TEST_P(AnyShape, UciIsTakenOutWhereverItLies) {
  Random random(3);
  nr::PuschReceiver receiver({});
  for (int trial = 0; trial < 80; ++trial) {
    PuschPdu pdu = pusch_of(2 + below(14), {2 + 2 * below(4), 600}, [&](PuschPdu& own) { draw_shape(own); });
    pdu.uci = draw_uci(pdu, trial % 2 == 0 ? 7 : nr::uci_room(pdu).ack / 4);
    ASSERT_FALSE(nr::find_fault(pdu, 4)) << describe(pdu);
    const nr::TransportFormat format = nr::make_format(pdu);
    const std::vector<std::uint8_t> block = random_bytes(pdu.tb_size, random);
    const PuschTransmission heard = EchoChannel{.antennas = 4, .snr_db = 50}.carry(pdu, block, random);
    const PlainSamples samples(heard.samples, 4);
    nr::AlignedVector<std::uint8_t> memory(nr::Equaliser::bytes(pdu, 4));
    const nr::PuschReception reception{&receiver.estimate(pdu, samples, memory.data()), &format, &samples};
    std::vector<std::uint8_t> decoded(format.decoded_bytes());
    BitCheck check;
    check.coded = reference::rate_match(pdu, block, format.coded_bits());
    for (int code_block = 0; code_block < format.code_blocks; ++code_block)
      receiver.decode({&reception, 1}, code_block, check, {}, decoded);
    SCOPED_TRACE(fmt::format("{}, trial {}", describe(pdu), trial));
    EXPECT_EQ(check.seen, format.coded_bits());
    EXPECT_EQ(check.wrong, 0);
    // HARQ-ACK may puncture CSI part 2 instead.
    const int punctured = pdu.uci.ack_punctures() ? pdu.uci.g_ack : 0;
    EXPECT_LE(check.erased, punctured);
    EXPECT_GE(check.erased, punctured - pdu.uci.g_csi2);
  }
}

TEST_P(AnyShape, TransformPrecodingWorksAtEverySize) {
  for (int prbs = 1; prbs <= nr::kMaxGridPrbs; ++prbs) {
    if (!nr::can_transform(prbs) || (prbs > 40 && prbs != 125)) continue;
    const nr::Mcs mcs = nr::kMcsTable[below(24)];
    const PuschPdu pdu = pusch_of(prbs, mcs, [&](PuschPdu& own) {
      own.transform_precoding = true;
      own.dmrs_scrambling_id = below(1008);
      own.dmrs_symb_pos |= below(2) << 7;
      own.uci = draw_uci(own, 4);
    });
    const int antennas = 1 << below(3);
    EXPECT_TRUE(delivers(pdu, {antennas, capacity_db(pdu, mcs.rate, antennas) + 8, 0.01, 0.007}))
        << describe(pdu);
  }
}

TEST_P(AnyShape, TheLargestBlockDecodes) {
  PuschPdu pdu = pusch_of(275, nr::kMcsTable[27], [](PuschPdu& own) {
    own.nr_of_layers = 4;
    own.dmrs_symb_pos = 1U << 2;
  });
  pdu.tb_size_lbrm_bytes = pdu.tb_size;
  EXPECT_EQ(pdu.tb_size, 159'749);
  EXPECT_TRUE(delivers(pdu, {.antennas = 4, .snr_db = 34}));
}

// These fill the receiver's buffers.
TEST_P(AnyShape, OneCodeBlockMaySpanTheWidestAllocation) {
  for (const int layers : {1, 2, 4}) {
    PuschPdu pdu = pusch_of(275, {8, 120});
    pdu.nr_of_layers = layers;
    pdu.dmrs_symb_pos = 1U << 2;
    pdu.num_dmrs_cdm_grps_no_data = layers > 2 ? 2 : 1;
    pdu.tb_size = 100;
    if (layers == 2) pdu.uci.g_csi1 = 8 * layers * (nr::uci_room(pdu).csi - 1);
    EXPECT_TRUE(delivers(pdu, {.antennas = 4})) << describe(pdu);
  }
}

TEST_P(AnyShape, RetransmissionsCombineInAnyOrderAndShape) {
  for (int trial = 0; trial < 24; ++trial) {
    // Each carries under two thirds of the block, even without noise.
    PuschPdu first = pusch_of(30 + below(30), {4, 600});
    first.tb_size_lbrm_bytes = trial % 2 * first.tb_size * 2;
    std::array<int, 4> rvs = {0, 1, 2, 3};
    for (int step = 0; step < trial; ++step) std::ranges::next_permutation(rvs);
    std::vector<std::pair<PuschPdu, EchoChannel>> sent;
    for (const int rv : rvs) {
      PuschPdu pdu = first;
      draw_shape(pdu);
      pdu.rv_index = rv;
      pdu.qam_mod_order = 2 + 2 * below(3);
      pdu.rb_size = std::clamp(
          5 * pdu.tb_size / (pdu.elements_per_prb() * pdu.nr_of_layers * pdu.qam_mod_order), 1, 275);
      pdu.rb_start = below(276 - pdu.rb_size);
      pdu.uci = draw_uci(pdu, 5);
      sent.emplace_back(pdu, EchoChannel{.antennas = 4, .snr_db = 25});
    }
    const std::vector<bool> delivered = deliveries(sent);
    EXPECT_FALSE(delivered.front()) << trial;
    EXPECT_TRUE(delivered.back()) << trial;
  }
}

TEST_P(AnyShape, OneSilentSymbolDoesNotLoseABlock) {
  const std::vector<PuschPdu> shapes = {
      pusch_of(6, {8, 711}),
      pusch_of(8, {2, 602}),
      pusch_of(9, {4, 658}, [](PuschPdu& pdu) { pdu.dmrs_symb_pos |= 1U << 7; }),
      pusch_of(6, {6, 719}, [](PuschPdu& pdu) { pdu.transform_precoding = true; }),
      pusch_of(4, {6, 666},
               [](PuschPdu& pdu) {
                 pdu.nr_of_layers = 2;
                 pdu.num_dmrs_cdm_grps_no_data = 1;
               }),
      pusch_of(2, {6, 666}, [](PuschPdu& pdu) { pdu.nr_of_layers = 4; })};
  for (const PuschPdu& pdu : shapes) {
    for (int symbol = 0; symbol < 2 * nr::kGridSymbols; ++symbol) {
      EchoChannel channel{
          .antennas = pdu.nr_of_layers, .snr_db = 3.0 * pdu.qam_mod_order + 5, .echo = symbol % 3 * 0.1};
      (symbol < nr::kGridSymbols ? channel.silent : channel.lost) = 1U << symbol % nr::kGridSymbols;
      EXPECT_TRUE(delivers(pdu, channel)) << describe(pdu) << ", symbol " << symbol;
    }
  }
}

// Here a symbol holds whole code blocks, so only a retransmission can bring them.
TEST_P(AnyShape, ASilentSymbolOfAWideBlockDoesNotSpoilItsRetransmission) {
  const PuschPdu pdu = pusch_of(150, nr::kMcsTable[26]);
  EXPECT_EQ(deliveries({{pdu, {.snr_db = 32, .lost = 1U << 5}}, {pdu, {.snr_db = 32, .silent = 1U << 9}}}),
            (std::vector{false, true}));
}

TEST_P(AnyShape, LayersSurviveABadAntennaAndJammedPrbs) {
  Random random(2);
  std::normal_distribution<double> noise(0, 4000);
  const auto jam = [&](auto is_hit) {
    return [&, is_hit](PuschTransmission& heard) {
      const int row = heard.pdu.subcarriers();
      for (int at = 0; at < std::ssize(heard.samples); ++at) {
        if (is_hit(at / (row * nr::kGridSymbols), at % row))
          heard.samples[at] = {static_cast<std::int16_t>(noise(random)),
                               static_cast<std::int16_t>(noise(random))};
      }
    };
  };
  for (const auto& [layers, groups] : {std::pair{2, 2}, {2, 1}, {3, 2}, {1, 1}}) {
    const PuschPdu pdu = pusch_of(20, {6, 616}, [&, layers = layers, groups = groups](PuschPdu& own) {
      own.nr_of_layers = layers;
      own.num_dmrs_cdm_grps_no_data = groups;
    });
    const EchoChannel channel{.antennas = 4, .snr_db = capacity_db(pdu, 616, 4) + 9};
    EXPECT_TRUE(delivers(pdu, channel, jam([](int antenna, int) { return antenna == 1; }))) << describe(pdu);
    EXPECT_TRUE(delivers(pdu, channel, jam([](int, int k) { return k / 24 == 3; }))) << describe(pdu);
    EXPECT_TRUE(delivers(pdu, channel, jam([](int, int k) { return k == 100 || k == 151; })))
        << describe(pdu);
  }
}

TEST_P(AnyShape, NoBlockComesOfNothing) {
  for (int trial = 0; trial < 40; ++trial) {
    const PuschPdu pdu =
        pusch_of(1 + below(5), nr::kMcsTable[below(28)], [&](PuschPdu& own) { draw_shape(own); });
    EchoChannel channel{.antennas = 4};
    (trial % 2 == 0 ? channel.silent : channel.lost) = pdu.symbols();
    EXPECT_FALSE(delivers(pdu, channel)) << describe(pdu);
  }
}

}  // namespace
}  // namespace ranpool::phy
