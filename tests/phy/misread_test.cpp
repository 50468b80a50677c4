#include <gtest/gtest.h>

#include <functional>

#include "nr/coding/crc.h"
#include "support/misread_link.h"
#include "support/open_bug.h"

namespace ranpool {
namespace {

using Content = MisreadLink::Content;
using Fate = MisreadLink::Fate;

constexpr std::array kSparse = {Content::kPadding, Content::kPacket, Content::kOneByte};

std::vector<MisreadLink::Transmission> in_four_versions(MisreadLink::Transmission one) {
  std::vector<MisreadLink::Transmission> all;
  for (const int version : {0, 2, 3, 1}) {
    one.told.rv_index = version;
    if (one.taken_for) one.taken_for->rv_index = version;
    all.push_back(one);
  }
  return all;
}

std::vector<std::uint8_t> with_a_crc_of_zeros(MisreadLink& link, const nr::PuschPdu& pdu) {
  const nr::Crc kind = nr::make_format(pdu).crc;
  std::vector<std::uint8_t> block = link.draw_block(pdu, Content::kPadding);
  nr::write_crc(kind, nr::crc(kind, Bytes(block).first(3)), &block[3]);
  return block;
}

/// By modulation.
class MisreadUci : public testing::TestWithParam<int> {
 protected:
  /// Of 1,500 sparse blocks, each sent with these redundancy versions until it passes.
  int count(Fate fate, bool differs, const std::vector<int>& versions) {
    int count = 0;
    for (int sent = 0; sent < 1500;) {
      const nr::PuschPdu pdu = link_.draw_pdu(GetParam());
      if (nr::find_fault(pdu, pdu.nr_of_layers) || pdu.rb_size > 40) continue;
      std::vector transmissions(versions.size(), link_.draw_uci(pdu, differs));
      const auto leaves_room = [&](const nr::PuschUci& uci) {
        return 8 * pdu.tb_size + 24 <
               0.93 * (pdu.elements() * pdu.nr_of_layers * GetParam() - uci.coded_bits());
      };
      if (!leaves_room(transmissions[0].told.uci) || !leaves_room(transmissions[0].sent)) continue;
      for (std::size_t at = 0; at < versions.size(); ++at) transmissions[at].told.rv_index = versions[at];
      const std::vector<std::uint8_t> block = link_.draw_block(pdu, kSparse[sent % kSparse.size()]);
      count += link_.send(block, transmissions, 3 * GetParam() + 9, ++sent % 2 == 0) == fate ? 1 : 0;
    }
    return count;
  }

 private:
  MisreadLink link_{1};
};
INSTANTIATE_TEST_SUITE_P(Qm, MisreadUci, testing::Values(2, 4, 6, 8));

TEST_P(MisreadUci, OfAnotherLengthPassesNoWrongBlockAloneOrCombined) {
  EXPECT_EQ(count(Fate::kWrong, true, {0, 2, 3, 1}), 0);
  EXPECT_EQ(count(Fate::kWrong, true, {0, 0}), 0);
}

TEST_P(MisreadUci, OfTheRightLengthSeldomCostsARetransmission) {
  EXPECT_LE(count(Fate::kFailed, false, {0}), 15);
  EXPECT_EQ(count(Fate::kRight, false, {0, 2}), 1500);
}

TEST(Misread, UnexpectedUciOfZerosMakesNoBlockOfZeros) {
  MisreadLink link(1);
  for (const nr::Mcs mcs : nr::kMcsTable) {
    const nr::PuschPdu pdu = pusch_of(2, mcs);
    for (int elements = 1; elements <= pdu.elements() / 2; ++elements) {
      const MisreadLink::Transmission sent{pdu, {.g_csi1 = elements * mcs.qm}};
      EXPECT_NE(link.send(link.draw_block(pdu, Content::kPadding), {&sent, 1}, 35, false), Fate::kWrong);
    }
  }
}

TEST(Misread, UnexpectedUciOfZerosInMostElementsMakesNoBlockOfZeros) {
  MisreadLink link(1);
  const nr::PuschPdu pdu = pusch_of(2, nr::kMcsTable[6]);
  const MisreadLink::Transmission sent{pdu, {.g_csi1 = pdu.elements() * 3 / 4 * pdu.qam_mod_order}};
  EXPECT_NE(link.send(link.draw_block(pdu, Content::kPadding), {&sent, 1}, 35, false), Fate::kWrong);
}

TEST(Misread, ZerosNeverPassThoughOneByteAmongThemDoes) {
  MisreadLink link(1);
  for (const int prbs : {1, 8, 100}) {
    for (const nr::Mcs mcs : nr::kMcsTable) {
      std::vector<MisreadLink::Transmission> sent(2, {pusch_of(prbs, mcs), {}});
      sent[1].told.rv_index = 2;
      const auto fate_of = [&](Content content) {
        return link.send(link.draw_block(sent[0].told, content), sent, 3 * mcs.qm + 6, false);
      };
      EXPECT_EQ(fate_of(Content::kZeros), Fate::kFailed) << prbs << " PRBs at " << mcs.rate;
      EXPECT_EQ(fate_of(Content::kOneByte), Fate::kRight) << prbs << " PRBs at " << mcs.rate;
    }
  }
}

TEST(Misread, ABlockPassesThoughItsCrcAndItsLastCodeBlockAreZeros) {
  MisreadLink link(1);
  for (const int prbs : {2, 8, 100}) {
    for (const nr::Mcs mcs : nr::kMcsTable) {
      std::vector<MisreadLink::Transmission> sent(2, {pusch_of(prbs, mcs), {}});
      sent[1].told.rv_index = 2;
      // A lone code block of that form needs two redundancy versions.
      if (nr::make_format(sent[0].told).code_blocks > 1) sent.pop_back();
      EXPECT_EQ(link.send(with_a_crc_of_zeros(link, sent[0].told), sent, 35, false), Fate::kRight)
          << prbs << " PRBs at " << mcs.rate;
    }
  }
}

TEST(Misread, ALoneCodeBlockWhoseCrcIsZerosPassesInOneVersion) {
  MisreadLink link(1);
  const std::vector<MisreadLink::Transmission> sent(4, {pusch_of(10, nr::kMcsTable[4]), {}});
  const Fate fate = link.send(with_a_crc_of_zeros(link, sent[0].told), sent, 35, false);
  EXPECT_NE(fate, Fate::kWrong);
  const test::OpenBug open_bug("H2402");
  EXPECT_EQ(fate, Fate::kRight);
}

TEST(Misread, ABlockWithALongerCheckNeedsNoSecondVersion) {
  MisreadLink link(1, true);
  const MisreadLink::Transmission sent{pusch_of(10, nr::kMcsTable[4]), {}};
  EXPECT_EQ(link.send(with_a_crc_of_zeros(link, sent.told), {&sent, 1}, 35, false), Fate::kRight);
}

TEST(Misread, ABlockWhoseCrcIsZerosDoesNotPassShifted) {
  MisreadLink link(1);
  const auto sent = in_four_versions({pusch_of(10, nr::kMcsTable[4]), {.g_csi1 = 2}});
  for (int block = 0; block < 100; ++block)
    EXPECT_NE(link.send(with_a_crc_of_zeros(link, sent[0].told), sent, 20, false), Fate::kWrong);
}

TEST(Misread, AnotherSizeWithAnotherUciPassesNoWrongBlock) {
  MisreadLink link(1);
  int wrong = 0;
  for (int block = 0; block < 3000; ++block) {
    const nr::PuschPdu told = pusch_of(link.draw(4, 34), nr::kMcsTable[link.draw(2, 4)]);
    nr::PuschPdu taken = told;
    const int cut = link.draw(2, 16);
    taken.tb_size -= cut;
    const auto sent =
        in_four_versions({told, {.g_csi1 = 8 * cut * link.draw(1, 2) + 2 * link.draw(-1, 1)}, taken});
    if (link.send(link.draw_block(told, Content::kPadding), sent, link.draw(3, 25), false) == Fate::kWrong)
      ++wrong;
  }
  EXPECT_EQ(wrong, 0);
}

TEST(Misread, APaddedBlockDoesNotPassShiftedThoughItHasOnesAtItsColumnsEdges) {
  MisreadLink link(1);
  nr::PuschPdu told = pusch_of(2, nr::kMcsTable[1]);
  told.uci = {4, 2, 0, 0, 0};
  std::vector<std::uint8_t> bytes = {0x35, 0x8F, 0x9F, 0xD0, 0xFF, 0xF8};
  bytes.resize(13);
  ASSERT_EQ(told.tb_size, bytes.size());
  int wrong = 0;
  for (int block = 0; block < 3000; ++block) {
    if (link.send(bytes, in_four_versions({told, {}}), link.draw(0, 40), false) == Fate::kWrong) ++wrong;
  }
  EXPECT_EQ(wrong, 0);
}

/// Its UCI reaches its last symbol, so it has more layouts than are tried.
TEST(Misread, APaddedBlockOfTwoSymbolsPassesRightOrNotAtAll) {
  MisreadLink link(1);
  for (int block = 0; block < 600; ++block) {
    const nr::PuschPdu pdu =
        pusch_of(link.draw(60, 160), nr::kMcsTable[link.draw(0, 4)], [](nr::PuschPdu& two) {
          two.nr_of_symbols = 2;
          two.dmrs_symb_pos = 1;
        });
    const bool differs = block % 4 != 0;
    const Fate fate = link.send(link.draw_block(pdu, kSparse[block % kSparse.size()]),
                                in_four_versions(link.draw_uci(pdu, differs)), link.draw(10, 25), false);
    EXPECT_TRUE(fate == Fate::kRight || (differs && fate == Fate::kFailed)) << block << " " << differs;
  }
}

/// Of 20,000 padded blocks, whose device takes each grant for what `mistake` makes of it.
int wrong_blocks(const std::function<void(nr::PuschPdu&, nr::Mcs, MisreadLink&)>& mistake) {
  MisreadLink link(1);
  int wrong = 0;
  for (int block = 0; block < 20'000; ++block) {
    const nr::Mcs mcs = nr::kMcsTable[link.draw(0, 14)];
    nr::PuschPdu told = pusch_of(link.draw(1, link.draw(1, 14)), mcs);
    nr::PuschPdu taken = told;
    mistake(taken, mcs, link);
    const int turn = taken.rv_index;
    std::vector<MisreadLink::Transmission> sent;
    for (const int version : {0, 2, 3, 1}) {
      told.rv_index = version;
      taken.rv_index = (version + turn) % 4;
      sent.push_back({told, {}, taken});
    }
    const int over = link.draw(0, 10);
    const double snr_db = 10 * std::log10(std::exp2(mcs.qm * mcs.rate / 1024) - 1) + over;
    const auto bytes = link.draw_block(told, Content::kPadding);
    if (link.send(bytes, sent, snr_db, false) == Fate::kWrong) ++wrong;
  }
  return wrong;
}

TEST(Misread, AnotherSizePassesNoWrongBlock) {
  EXPECT_EQ(wrong_blocks([](nr::PuschPdu& pdu, nr::Mcs mcs, MisreadLink& link) {
              const nr::PuschPdu other =
                  pusch_of(pdu.rb_size + (pdu.rb_size == 1 ? 1 : 2 * link.draw(0, 1) - 1), mcs);
              pdu.tb_size = other.tb_size;
              pdu.ldpc_base_graph = other.ldpc_base_graph;
            }),
            0);
}

TEST(Misread, AnotherRedundancyVersionPassesNoWrongBlock) {
  EXPECT_EQ(wrong_blocks([](nr::PuschPdu& pdu, nr::Mcs /*mcs*/, MisreadLink& link) {
              pdu.rv_index = link.draw(1, 3);
            }),
            0);
}

}  // namespace
}  // namespace ranpool
