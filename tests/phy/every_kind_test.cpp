// What phy.h promises, of each kind of physical layer.

#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "phy/carried.h"
#include "phy/link_curve.h"
#include "phy/pdsch_digest.h"
#include "support/phy_link.h"

namespace ranpool::phy {
namespace {

struct Kind {
  const char* name;
  Config config;
};
void PrintTo(const Kind& kind, std::ostream* out) { *out << kind.name; }

class EveryKind : public testing::TestWithParam<Kind> {
 protected:
  double edge_db(int prbs, int mcs) const { return waterfall(mcs, prbs).half_db; }
  PhyLink link{{.phy = GetParam().config}};
};

INSTANTIATE_TEST_SUITE_P(Phy, EveryKind,
                         testing::Values(Kind{"ldpc", {}},
                                         Kind{"tunable", {.kind = Config::Kind::kTunable, .us_per_block = 1}},
                                         Kind{"modelled", {.modelled = true}}),
                         testing::PrintToStringParamName());

TEST_P(EveryKind, AStrongSignalPassesAndAWeakOneFails) {
  for (int mcs = 0; mcs <= kMaxMcs; ++mcs) {
    for (const int prbs : {1, 3, 5 + mcs * 3, 273}) {
      EXPECT_TRUE(link.first_try_delivers(prbs, mcs, edge_db(prbs, mcs) + 5)) << mcs << ", " << prbs;
      EXPECT_GT(link.cost(), 0);
      EXPECT_FALSE(link.first_try_delivers(prbs, mcs, edge_db(prbs, mcs) - 7)) << mcs << ", " << prbs;
    }
  }
}

TEST_P(EveryKind, ErrorsFollowTheTable) {
  for (const int mcs : {2, 9, 16, 25}) {
    int failed = 0;
    for (int block = 0; block < 300; ++block) failed += !link.first_try_delivers(3, mcs, edge_db(3, mcs));
    EXPECT_NEAR(failed, 150, 60) << mcs;
  }
}

TEST_P(EveryKind, EveryWidthCarriesABlock) {
  for (int width = kMinCarryingWidth; width <= 16; ++width) {
    EXPECT_TRUE(link.first_try_delivers(7, width < 9 ? 2 : 27, 35, width)) << width;
  }
  EXPECT_TRUE(link.first_try_delivers(7, 0, 20, 2));
  EXPECT_FALSE(link.first_try_delivers(7, 27, 40, 2));
}

TEST_P(EveryKind, NarrowSamplesCostTheMargin) {
  EXPECT_FALSE(link.first_try_delivers(32, 19, edge_db(32, 19) + 1, 4));
  EXPECT_TRUE(link.first_try_delivers(32, 19, edge_db(32, 19) + 1, 9));
}

TEST_P(EveryKind, OnlyTheAttemptsHeldAreCombined) {
  for (const int mcs : {1, 8, 17, 26}) {
    link.start(40, mcs);
    link.send(edge_db(40, mcs) - 2);
    EXPECT_FALSE(link.decode());
    link.send(edge_db(40, mcs) - 2, 9);
    EXPECT_TRUE(link.delivers()) << mcs;

    link.decoding().receptions[0] = link.decoding().receptions[1];
    link.decoding().reception_count = 1;
    EXPECT_FALSE(link.decode()) << mcs;
  }
}

TEST_P(EveryKind, FourWeakAttemptsAddUp) {
  link.start(30, 3);
  for (int attempt = 0; attempt < kMaxTransmissions; ++attempt) link.send(edge_db(30, 3) - 4.5);
  EXPECT_TRUE(link.delivers());
}

TEST_P(EveryKind, ResumingSkipsTheCodeBlocksThatPassed) {
  link.start(100, 20);
  const MutableBytes first = link.send(30);
  link.phy().prepare(link.decoding());
  for (int code_block = 1; code_block < make_pusch({}, 0, 0, {0, 100, 20}).code_blocks(); ++code_block) {
    link.phy().decode(link.decoding(), code_block);
  }
  EXPECT_FALSE(link.phy().finish(link.decoding()));

  link.decoding().resume = true;
  EXPECT_TRUE(link.delivers());
  std::ranges::fill(first, 0);
  EXPECT_TRUE(link.delivers());
  EXPECT_EQ(link.cost(), link.phy().prepare(link.decoding()));
  link.decoding().resume = false;
  EXPECT_FALSE(link.decode());
}

TEST_P(EveryKind, LdpcStopsAtTheFirstFailedCodeBlock) {
  link.start(100, 20);
  link.send(10);
  link.phy().prepare(link.decoding());
  EXPECT_GT(link.phy().decode(link.decoding(), 3), 0);
  EXPECT_EQ(link.phy().decode(link.decoding(), 0) == 0, GetParam().config.kind == Config::Kind::kLdpc);
  EXPECT_FALSE(link.phy().finish(link.decoding()));

  link.send(30);
  link.decoding().resume = true;
  EXPECT_TRUE(link.delivers());
}

TEST_P(EveryKind, WorkersShareABlock) {
  link.start(kMaxPrbs, 22);
  link.send(30);
  link.phy().prepare(link.decoding());
  const auto work = [&](int first) {
    const auto worker = make_phy(GetParam().config);
    for (int at = first; at < make_pusch({}, 0, 0, {0, kMaxPrbs, 22}).code_blocks(); at += 2)
      worker->decode(link.decoding(), at);
  };
  std::thread other(work, 0);
  work(1);
  other.join();
  EXPECT_TRUE(link.phy().finish(link.decoding()) && link.intact());
}

TEST_P(EveryKind, SilenceNeverPasses) {
  for (int mcs = 0; mcs <= kMaxMcs; ++mcs) {
    for (const int prbs : {1, 2, 30}) {
      link.start(prbs, mcs);
      std::ranges::fill(link.send(30), 0);
      EXPECT_FALSE(link.decode());

      link.start(prbs, mcs);
      link.block().clear();  // the device says nothing, and the radio hears noise
      link.send(10);
      EXPECT_FALSE(link.decode());
    }
  }
}

TEST_P(EveryKind, GarbageIsSafeAndFails) {
  for (int trial = 0; trial < 300; ++trial) {
    link.start(trial == 0 ? kMaxPrbs : 1 + trial % 23, trial % (kMaxMcs + 1));
    for (int attempt = 0; attempt <= trial % kMaxTransmissions; ++attempt) {
      const MutableBytes samples = link.send(30, 2 + link.random()() % 15);
      history::fill_payload(link.random()(), samples);
      if (trial % 5 == 0) std::ranges::fill(samples, samples[0]);
    }
    EXPECT_FALSE(link.decode());
  }
}

TEST_P(EveryKind, AnotherUsersSamplesFail) {
  link.start(20, 10);
  link.send(30);
  ++link.decoding().receptions[0].pusch.user;
  ++link.decoding().receptions[0].pusch.pdu.rnti;
  EXPECT_FALSE(link.decode());
}

TEST_P(EveryKind, TwoServersAgree) {
  const auto other = make_phy(GetParam().config);
  for (int block = 0; block < 50; ++block) {
    const bool passed = link.first_try_delivers(4, 12, edge_db(4, 12));
    Nanos cost = other->prepare(link.decoding());
    cost += other->decode(link.decoding(), 0);
    EXPECT_EQ(other->finish(link.decoding()), passed);
    EXPECT_EQ(cost, link.cost());
  }
}

TEST_P(EveryKind, AnEncodingDependsOnEveryByteAndOnTheAllocation) {
  link.start(2, 13);
  const auto encode = [&](Slot slot = 0, CarrierId carrier = 0, UserId user = 0, int rv_index = 0) {
    Pdsch pdsch;
    expand({user, 0, 2, 13}, carrier, 1, slot, pdsch);
    pdsch.pdu.rv_index = rv_index;
    ScrambledBits bits;
    EXPECT_GT(link.phy().encode(pdsch.pdu, link.block(), bits), 0);
    std::vector<std::uint8_t> out;
    for (int plane = 0; plane < bits.planes; ++plane)
      std::ranges::copy(bits.plane(plane), std::back_inserter(out));
    EXPECT_EQ(out.size(), scrambled_bytes(pdsch.pdu));
    return digest(pdsch, out);
  };
  std::set<std::uint64_t> seen{encode()};
  EXPECT_TRUE(seen.contains(encode()));
  for (std::uint8_t& byte : link.block()) {
    byte ^= 1;
    EXPECT_TRUE(seen.insert(encode()).second);
  }
  for (const std::uint64_t moved : {encode(1), encode(1, 1), encode(1, 1, 1), encode(1, 1, 1, 2)})
    EXPECT_TRUE(seen.insert(moved).second);
}

}  // namespace
}  // namespace ranpool::phy
