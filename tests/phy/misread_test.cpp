#include <gtest/gtest.h>

#include "support/misread_link.h"
#include "support/open_bug.h"

namespace ranpool {
namespace {

using Content = MisreadLink::Content;
using Fate = MisreadLink::Fate;

constexpr std::array kSparse = {Content::kPadding, Content::kPacket, Content::kOneByte};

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
  const test::OpenBug bug("W612");
  MisreadLink link(1);
  const nr::PuschPdu pdu = pusch_of(2, nr::kMcsTable[6]);
  const MisreadLink::Transmission sent{pdu, {.g_csi1 = pdu.elements() * 3 / 4 * pdu.qam_mod_order}};
  EXPECT_NE(link.send(link.draw_block(pdu, Content::kPadding), {&sent, 1}, 35, false), Fate::kWrong);
}

TEST(Misread, ABlockOfZerosPassesOnceMuchOfItsParityIsHeard) {
  MisreadLink link(1);
  for (const int prbs : {1, 8, 100}) {
    for (const nr::Mcs mcs : nr::kMcsTable) {
      std::vector<MisreadLink::Transmission> sent(mcs.rate < 450 ? 1 : 2, {pusch_of(prbs, mcs), {}});
      if (sent.size() > 1) sent[1].told.rv_index = 2;
      EXPECT_EQ(link.send(link.draw_block(sent[0].told, Content::kZeros), sent, 3 * mcs.qm + 6, false),
                Fate::kRight)
          << prbs << " PRBs at " << mcs.rate;
    }
  }
}

}  // namespace
}  // namespace ranpool
