#include "nr/coding/decoder.h"

#include <thread>

#include "nr/coding/block_codec.h"
#include "nr/coding/crc.h"
#include "nr/coding/graph.h"
#include "support/awgn_link.h"
#include "support/every_target.h"

namespace ranpool::nr {
namespace {

/// One block, its transmissions so far, and a decoder for them.
struct Harq {
  Harq(const TransportFormat& block_format, Random& source)
      : format(block_format),
        random(source),
        sent(random_bytes(format.bytes, random)),
        decoded(format.decoded_bytes()) {}
  Harq(int mcs, int prbs, Random& source) : Harq(make_format(kMcsTable[mcs], prbs), source) {}

  void send(int rv, double snr_db) { transmissions.emplace_back(format, rv, sent, snr_db, random); }

  DecodeResult decode(Decoder& decoder, int code_block, const DecodeOptions& options = {}) {
    std::vector<SoftBits> soft;
    for (const auto& transmission : transmissions) soft.push_back(transmission.soft_bits(code_block));
    return decoder.decode(format, code_block, soft, options, decoded);
  }

  bool intact() const {
    return transport_block_passes(format, decoded) && std::equal(sent.begin(), sent.end(), decoded.begin());
  }

  bool delivers(Decoder& decoder, const DecodeOptions& options = {}) {
    for (int index = 0; index < format.code_blocks; ++index) {
      if (!decode(decoder, index, options).passed) return false;
    }
    return intact();
  }

  TransportFormat format;
  Random& random;
  std::vector<std::uint8_t> sent;
  std::vector<std::uint8_t> decoded;
  std::vector<AwgnTransmission> transmissions;
};

/// A block that fills the code, in QPSK at rate 1/2 or lower.
TransportFormat filling(BaseGraph graph, int z, int sent_columns) {
  const Code code{graph, Crc::k16, z, message_columns(graph) * z / 8 * 8};
  const int symbols = sent_columns * z / 2;
  return {code.message_bits / 8 - 2, 2, symbols, 1, Crc::k16, code, 1, symbols};
}

RANPOOL_EVERY_TARGET_SUITE(Decoding);

TEST_P(Decoding, CorrectsErrorsOnBothGraphsAtEveryLiftingSize) {
  Random random(1);
  Decoder decoder;
  int sizes = 0;
  for (int z = 0; z <= kMaxLiftingSize; ++z) {
    if (lifting_set(z) < 0) continue;
    ++sizes;
    for (const auto& [graph, columns] :
         {std::pair{BaseGraph::k1, 44}, {BaseGraph::k1, 66}, {BaseGraph::k2, 50}}) {
      Harq harq(filling(graph, z, columns), random);
      harq.send(0, z < 16 ? 6 : 4);  // 2% and 6% of the bits are wrong
      EXPECT_TRUE(harq.delivers(decoder)) << "graph " << static_cast<int>(graph) << ", Z " << z;
    }
  }
  EXPECT_EQ(sizes, 51);
}

TEST(Parity, NoiseThatPassesTheCrcFailsIt) {
  Random random(1);
  Decoder decoder;
  const TransportFormat format = filling(BaseGraph::k1, 8, 24);
  std::vector<std::int8_t> planes(format.coded_bits() + 64);
  const SoftBits soft{planes.data(), static_cast<std::size_t>(format.symbols)};
  std::vector<std::uint8_t> decoded(format.decoded_bytes());
  int fooled = 0;
  for (int trial = 0; trial < 1'000'000 && fooled < 2; ++trial) {
    std::ranges::generate(planes, [&] { return static_cast<std::int8_t>(random() % 61 - 30); });
    if (!decoder.decode(format, 0, {&soft, 1}, {}, decoded).passed) continue;
    ++fooled;
    EXPECT_FALSE(decoder.decode(format, 0, {&soft, 1}, {.needs_parity = true}, decoded).passed);
  }
  EXPECT_EQ(fooled, 2);
}

TEST_P(Decoding, AskingForParityLosesFewGoodBlocks) {
  Random random(2);
  Decoder decoder;
  // About a tenth fail at these SNRs.
  for (const auto& [mcs, snr_db] : {std::pair{0, -5.2}, {9, 8.6}, {27, 25.1}}) {
    int by_crc = 0;
    int by_parity = 0;
    for (int trial = 0; trial < 1000; ++trial) {
      Harq harq(mcs, 4, random);
      harq.send(0, snr_db);
      by_crc += harq.delivers(decoder) ? 1 : 0;
      by_parity += harq.delivers(decoder, {.needs_parity = true}) ? 1 : 0;
    }
    EXPECT_GT(by_crc, 700) << mcs;
    EXPECT_LT(by_crc, 1000) << mcs;
    EXPECT_GE(by_parity, by_crc - 10) << mcs;
  }
}

TEST_P(Decoding, CarriesEveryMcsAtSmallAndLargeSizes) {
  Random random(2);
  Decoder decoder;
  for (int mcs = 0; mcs < static_cast<int>(kMcsTable.size()); ++mcs) {
    for (const int prbs : {1, 2, 3, 4, 17}) {
      Harq harq(mcs, prbs, random);
      harq.send(0, 2 + 1.2 * mcs);
      EXPECT_TRUE(harq.delivers(decoder)) << "MCS " << mcs << ", PRBs " << prbs;
    }
  }
}

TEST_P(Decoding, AnyRedundancyVersionRescuesAFailedBlock) {
  Random random(3);
  Decoder decoder;
  for (const auto& [mcs, prbs, snr_db] : {std::tuple{0, 40, -6.5}, {4, 4, 1.0}, {10, 30, 8.0}}) {
    for (int rv = 0; rv < 4; ++rv) {
      Harq harq(mcs, prbs, random);
      harq.send(0, snr_db);
      EXPECT_FALSE(harq.delivers(decoder)) << "MCS " << mcs;
      harq.send(rv, snr_db + 1);
      EXPECT_TRUE(harq.delivers(decoder)) << "MCS " << mcs << ", rv " << rv;
    }
  }
}

TEST_P(Decoding, NeedsNoFirstTransmissionAndTakesRepeatedBits) {
  Random random(4);
  Decoder decoder;
  Harq late(3, 10, random);
  late.send(2, 6);
  late.send(3, 6);
  EXPECT_TRUE(late.delivers(decoder));

  Harq repeated(make_format(256, {2, 30}, 12'000), random);
  repeated.send(1, -11);
  EXPECT_TRUE(repeated.delivers(decoder));
}

TEST_P(Decoding, NoInformationNeverPasses) {
  Random random(5);
  for (const int prbs : {1, 4, 60}) {
    const TransportFormat format = make_format(kMcsTable[9], prbs);
    const std::array rvs = {0};
    std::vector<std::int8_t> soft(format.coded_bits());
    EXPECT_FALSE(decode_block(format, rvs, soft, {})) << "silence";
    EXPECT_FALSE(decode_block(format, {}, {}, {})) << "no transmission";
    std::fill_n(soft.begin(), soft.size() / 4, 100);
    EXPECT_FALSE(decode_block(format, rvs, soft, {})) << "too few zeros to tell";
    std::ranges::generate(soft, [&] { return static_cast<std::int8_t>(random()); });
    EXPECT_FALSE(decode_block(format, rvs, soft, {})) << "noise";
    std::ranges::fill(soft, -128);
    EXPECT_FALSE(decode_block(format, rvs, soft, {})) << "stuck";
    std::ranges::fill(soft, 20);
    EXPECT_EQ(decode_block(format, rvs, soft, {}), std::vector<std::uint8_t>(format.bytes)) << "real zeros";
  }
}

TEST_P(Decoding, SaturatedBeliefsSurviveManyIterations) {
  Random random(6);
  Decoder decoder;
  for (const int mcs : {0, 5, 12, 27}) {
    for (const double extra_db : {0, 5, 20}) {
      Harq harq(mcs, 6, random);
      harq.send(0, 1.1 * mcs + extra_db);
      harq.send(2, 1.1 * mcs + extra_db);
      EXPECT_TRUE(harq.delivers(decoder, {.max_iterations = 30, .stop_early = false}))
          << mcs << " " << extra_db;
    }
  }
}

TEST_P(Decoding, RunsOnlyTheLayersThatReceivedBits) {
  Random random(7);
  Decoder decoder;
  Harq harq(filling(BaseGraph::k1, 64, 30), random);
  harq.send(0, 12);
  const DecodeResult first = harq.decode(decoder, 0);
  EXPECT_EQ(first.layers, 10);
  EXPECT_LE(first.iterations, 2);
  harq.send(2, 12);
  EXPECT_EQ(harq.decode(decoder, 0).layers, 10 + 30);
}

TEST_P(Decoding, ACleanCodeBlockNeedsNoIterationIfASecondCrcFollows) {
  Random random(8);
  Decoder decoder;
  for (const int mcs : {0, 10, 27}) {
    Harq several(mcs, 200, random);
    several.send(0, 40);
    ASSERT_GT(several.format.code_blocks, 1);
    EXPECT_EQ(several.decode(decoder, 0).iterations, 0) << mcs;
    EXPECT_GT(several.decode(decoder, 0, {.needs_parity = true}).iterations, 0) << mcs;
    EXPECT_TRUE(several.delivers(decoder)) << mcs;
  }
  // Even at the highest rate, where part of the last core parity column is not sent.
  Harq alone(27, 7, random);
  alone.send(0, 40);
  ASSERT_EQ(alone.format.code_blocks, 1);
  EXPECT_EQ(alone.decode(decoder, 0).iterations, 1);
}

TEST_P(Decoding, AWrongBitInACodeBlockThatLooksCleanIsMended) {
  Random random(8);
  Decoder decoder;
  Harq harq(10, 100, random);
  harq.send(0, 40);
  SoftBits soft = harq.transmissions[0].soft_bits(0);
  const int symbols = harq.format.symbols_of(0);
  std::vector<std::int8_t> planes(harq.format.qm * symbols + 64);
  for (int at = 0; at < harq.format.qm * symbols; ++at)
    planes[at] = soft.planes[at / symbols * soft.stride + at % symbols] < 0 ? -30 : 30;
  planes[100] *= -1;
  soft.planes = planes.data();
  soft.stride = symbols;
  const DecodeResult result = decoder.decode(harq.format, 0, {&soft, 1}, {}, harq.decoded);
  EXPECT_TRUE(result.passed);
  EXPECT_GT(result.iterations, 0);
  EXPECT_TRUE(
      std::equal(harq.sent.begin(), harq.sent.begin() + harq.format.segment_bytes(), harq.decoded.begin()));
}

TEST_P(Decoding, GivesUpOnHopelessBlocksAndFewOthers) {
  Random random(9);
  Decoder decoder;
  Harq hopeless(10, 20, random);
  hopeless.send(0, 6);
  EXPECT_LE(hopeless.decode(decoder, 0).iterations, 3);
  EXPECT_EQ(hopeless.decode(decoder, 0, {.give_up = false}).iterations, 8);

  // At 9.34 dB, OCUDU's decoder fails a tenth of these.
  int failed = 0;
  int abandoned = 0;
  for (int i = 0; i < 400; ++i) {
    Harq harq(10, 2, random);
    harq.send(0, 9.34);
    if (harq.delivers(decoder)) continue;
    ++failed;
    if (harq.delivers(decoder, {.give_up = false})) ++abandoned;
  }
  EXPECT_GE(failed, 10);
  EXPECT_LE(failed, 40);
  EXPECT_LE(abandoned, 4);
}

TEST(Decoder, ChoosingItsRowsFailsLessForTheSameWorkThanRunningThemAll) {
  Random random(11);
  Decoder decoder;
  // Both graphs, with few rows and with many, a little above the SNR at which a tenth fail.
  for (const auto& [mcs, prbs, snr_db] :
       {std::tuple{4, 8, 3.1}, {11, 8, 10.5}, {16, 4, 15.1}, {27, 2, 25.8}}) {
    int chosen = 0;
    int plain = 0;
    for (int i = 0; i < 200; ++i) {
      Harq harq(mcs, prbs, random);
      harq.send(0, snr_db);
      const DecodeResult result = harq.decode(decoder, 0, {.max_iterations = 5, .give_up = false});
      EXPECT_LE(result.iterations, 5);
      chosen += result.passed ? 1 : 0;
      plain += harq.delivers(decoder, {.max_iterations = 5, .stop_early = false, .give_up = false}) ? 1 : 0;
    }
    EXPECT_GT(chosen, plain + 5) << "MCS " << mcs;
  }
}

TEST(Decoder, GivesTheSameAnswerOnEveryTargetWhateverItDecodedBefore) {
  Random random(10);
  Decoder decoder;
  // More codes than the decoder keeps routes for.
  for (int i = 0; i < 300; ++i) {
    const int mcs = static_cast<int>(random() % kMcsTable.size());
    Harq harq(mcs, 1 + static_cast<int>(random() % (i % 5 == 0 ? 60 : 6)), random);
    harq.send(0, 1.1 * mcs - 3);
    if (i % 4 == 0) harq.send(1 + i % 3, 1.1 * mcs - 6);
    const DecodeResult expected = harq.decode(decoder, 0);
    const std::vector<std::uint8_t> message(decoder.message().begin(), decoder.message().end());
    for (const std::string& target : vector_targets()) {
      use_vector_target(target);
      EXPECT_EQ(harq.decode(decoder, 0).iterations, expected.iterations) << target;
      EXPECT_TRUE(std::ranges::equal(decoder.message(), message)) << target;
    }
    use_vector_target("auto");
  }
}

TEST_P(Decoding, ThreadsShareABlockAndAFailureLeavesItAlone) {
  Random random(8);
  Harq harq(12, 100, random);
  harq.send(0, 14);
  ASSERT_GT(harq.format.code_blocks, 4);
  {
    std::vector<std::jthread> threads;
    threads.reserve(harq.format.code_blocks);
    for (int index = 0; index < harq.format.code_blocks; ++index) {
      threads.emplace_back([&harq, index] {
        Decoder decoder;
        EXPECT_TRUE(harq.decode(decoder, index).passed);
      });
    }
  }
  EXPECT_TRUE(harq.intact());

  Decoder decoder;
  harq.transmissions.clear();
  harq.send(0, 5);
  EXPECT_FALSE(harq.decode(decoder, 1).passed);
  EXPECT_TRUE(harq.intact());

  harq.decoded[10] ^= 1;
  EXPECT_FALSE(transport_block_passes(harq.format, harq.decoded));
}

}  // namespace
}  // namespace ranpool::nr
