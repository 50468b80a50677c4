// The receiver before its decoder, on every vector target.

#include <fmt/format.h>

#include "nr/modulation/plain_grid.h"
#include "phy/compressed_grid.h"
#include "phy/ldpc_phy.h"
#include "phy/link_curve.h"
#include "support/every_target.h"
#include "support/interference.h"

namespace ranpool::phy {
namespace {

using Model = rig::Propagation::Model;

/// Keeps what it is given, and passes it.
struct SoftBitRecord : nr::CodeBlockDecoder {
  nr::DecodeResult decode(const nr::TransportFormat& /*format*/, int /*code_block*/,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& /*options*/,
                          MutableBytes /*block*/) override {
    const nr::SoftBits& soft = transmissions[0];
    for (int plane = 0; plane < soft.qm; ++plane)
      bits.insert(bits.end(), soft.planes + plane * soft.stride,
                  soft.planes + plane * soft.stride + soft.symbols);
    return {.passed = true};
  }

  std::vector<std::int8_t> bits;
};

std::vector<std::int8_t> soft_bits(nr::PuschReceiver& receiver, const nr::PuschPdu& pdu,
                                   const nr::PuschSamples& pilots, const nr::PuschSamples& data) {
  nr::AlignedVector<std::uint8_t> memory(nr::Equaliser::bytes(pdu, pilots.antennas()));
  const nr::TransportFormat format = nr::make_format(pdu);
  const nr::PuschReception reception{&receiver.estimate(pdu, pilots, memory.data()), &format, &data};
  std::vector<std::uint8_t> block(format.decoded_bytes());
  SoftBitRecord record;
  for (int code_block = 0; code_block < format.code_blocks; ++code_block)
    receiver.decode({&reception, 1}, code_block, record, {}, block, /*has_longer_check=*/true);
  return record.bits;
}

RANPOOL_EVERY_TARGET_SUITE(FrontEnd);

// Code blocks start anywhere in a period of PRBs, and narrow allocations are taken column by column.
TEST_P(FrontEnd, PackedSamplesGiveTheSoftBitsOfExpandedOnes) {
  nr::PuschReceiver receiver({.transmissions = 1});
  for (const int antennas : {1, 2, 4}) {
    PhyLink link({.phy = {.antennas = antennas}, .propagation = {Model::kTdlA30, 0, 200, 300}});
    for (int width = 2; width <= 16; ++width) {
      for (const int prbs : {1, 2, 3, 4, 5, 15, 16, 17, 40 + width}) {
        link.start(prbs, (5 * width + prbs) % (kMaxMcs + 1));
        link.send(20, width);
        const CompressedGrid packed(link.decoding().receptions[0]);
        const std::size_t elements = nr::grid_elements(prbs);
        std::vector<nr::Iq> samples(antennas * elements + nr::kPadding);
        packed.read(0, prbs * nr::kGridSymbols, 0, samples.data(), elements);
        const nr::PlainGrid expanded({samples.data(), antennas * elements}, antennas);
        const nr::PuschPdu& pdu = link.pusch().pdu;
        ASSERT_TRUE(soft_bits(receiver, pdu, packed, packed) == soft_bits(receiver, pdu, packed, expanded))
            << fmt::format("{} antennas, {} bits, {} PRBs", antennas, width, prbs);
      }
    }
  }
}

// The lanes of absent antennas, and those past the last subcarrier, hold what an earlier block left.
TEST_P(FrontEnd, NoBlockDependsOnAnEarlierOne) {
  nr::PuschReceiver used({.transmissions = 1});
  PhyLink earlier({.phy = {.antennas = 4}, .propagation = {Model::kTdlC300, 400, 200, 300}});
  earlier.disturb = Interference(Interference::Kind::kJammer, 20);
  for (const auto& [antennas, layers] : {std::pair{1, 1}, {2, 1}, {2, 2}, {4, 1}, {4, 3}}) {
    PhyLink link({.phy = {.antennas = antennas}, .propagation = {Model::kTdlB100, 50, 200, 300}});
    link.layers = layers;
    for (const int prbs : {1, 7, 33}) {
      earlier.layers = 1 + prbs % 4;
      earlier.start(50, 20);
      earlier.send(30);
      const CompressedGrid loud(earlier.decoding().receptions[0]);
      soft_bits(used, earlier.pusch().pdu, loud, loud);
      link.start(prbs, 12);
      link.send(15);
      const CompressedGrid grid(link.decoding().receptions[0]);
      nr::PuschReceiver fresh({.transmissions = 1});
      EXPECT_TRUE(soft_bits(used, link.pusch().pdu, grid, grid) ==
                  soft_bits(fresh, link.pusch().pdu, grid, grid))
          << fmt::format("{} layers on {} antennas, {} PRBs", layers, antennas, prbs);
    }
  }
}

TEST_P(FrontEnd, EveryNumberOfAntennasLayersAndPilotSymbolsShowsItsSnrAndDecodes) {
  constexpr double kSnrDb = 20;
  for (const auto& [antennas, layers] : {std::pair{1, 1}, {2, 1}, {2, 2}, {4, 1}, {4, 2}, {4, 3}, {4, 4}}) {
    PhyLink link({.phy = {.antennas = antennas}, .propagation = {Model::kFlat, 0, 0, 400}});
    link.layers = layers;
    for (const nr::SymbolMask pilots : {0x004U, 0x804U, 0x884U, 0x924U}) {
      for (const int prbs : {3, 35}) {
        link.start(prbs, 6);
        nr::PuschPdu pdu = link.pusch().pdu;
        pdu.dmrs_symb_pos = pilots;
        link.start(pdu);
        link.send(pdu, kSnrDb, 12);
        SCOPED_TRACE(
            fmt::format("{} layers on {} antennas, pilots {:#x}, {} PRBs", layers, antennas, pilots, prbs));
        EXPECT_TRUE(link.delivers());
        EXPECT_NEAR(link.decoding().delay_ns, 400, 100);
        EXPECT_NEAR(link.decoding().snr_db, kSnrDb + 10 * std::log10(1.0 * antennas / layers), 2);
      }
    }
  }
}

/// Fails every block, and keeps what it was asked for.
struct Refusal : nr::CodeBlockDecoder {
  explicit Refusal(std::vector<bool>& record) : needed_parity(record) {}

  nr::DecodeResult decode(const nr::TransportFormat& /*format*/, int /*code_block*/,
                          std::span<const nr::SoftBits> /*transmissions*/, const nr::DecodeOptions& options,
                          MutableBytes /*block*/) override {
    needed_parity.push_back(options.needs_parity);
    return {};
  }

  std::vector<bool>& needed_parity;
};

class SecondTry : public testing::Test {
 protected:
  /// Of a lone code block of QPSK, which is not searched for silent symbols. Returns what it was charged.
  Nanos fail_a_block() {
    link.start(12, 2);
    link.send(10);
    tries.clear();
    phy->prepare(link.decoding());
    return phy->decode(link.decoding(), 0);
  }

  std::vector<bool> tries;
  PhyLink link{{.phy = {.antennas = 4}}};
  std::unique_ptr<Phy> phy =
      make_ldpc_phy(link.config(), std::make_unique<Refusal>(tries), /*is_trusted=*/true);
};

TEST_F(SecondTry, IsTheLastAndNeedsMoreThanACrcAndIsCharged) {
  Nanos clean = fail_a_block();
  for (int block = 0; block < 5; ++block) clean = std::min(clean, fail_a_block());
  link.disturb = Interference(Interference::Kind::kSamePilots, 20);
  EXPECT_GT(fail_a_block(), clean);
  EXPECT_EQ(tries, (std::vector{false, true}));
}

TEST_F(SecondTry, IsNotNeededForAJammerWhichShowsAtOnce) {
  link.disturb = Interference(Interference::Kind::kJammer, 20);
  for (int block = 0; block < 10; ++block) {
    fail_a_block();
    EXPECT_EQ(tries.size(), 1);
  }
}

TEST_F(SecondTry, IsRareOnACleanChannel) {
  constexpr int kBlocks = 200;
  int twice = 0;
  for (int block = 0; block < kBlocks; ++block) {
    fail_a_block();
    twice += tries.size() > 1 ? 1 : 0;
  }
  EXPECT_LE(twice, kBlocks / 8);
}

}  // namespace
}  // namespace ranpool::phy
