#include "fronthaul/sample_runs.h"

#include <gtest/gtest.h>

#include <set>

#include "fronthaul/cplane.h"
#include "support/fake_ends.h"
#include "support/fake_host.h"

namespace ranpool::fronthaul {
namespace {

class Runs : public testing::Test {
 protected:
  struct Cut {
    SampleRun run;
    fake::Block messages;
  };
  static constexpr Slot kSlot = 77;

  std::vector<Cut> cut(int mtu) const {
    const SectionData data{section, samples.data()};
    const auto packets =
        fake::compose({.mtu = mtu}, {NodeId::site(0)}, NodeId::server(0), 0, [&](protocol::Outbox& outbox) {
          for (UplaneWriter stream(kSlot, {&data, 1}); !stream.done();) outbox.add_samples({kSlot}, stream);
        });
    std::vector<Cut> cuts;
    for (const fake::Packet& packet : packets) {
      for_each_message(packet.messages(), [&](std::uint8_t type, Bytes payload, Bytes& rest) {
        SampleRun run;
        if (type == SampleRun::kType && WireReader(payload).get(run))
          cuts.push_back({run, {rest.begin(), rest.begin() + run.bytes}});
        return true;
      });
    }
    return cuts;
  }
  bool add(SampleRuns& runs, const Cut& cut) {
    const Buffer memory = arena.copy_of(cut.messages);
    return runs.add(cut.run, {memory.bytes(), memory});
  }
  std::optional<fake::Block> read(const SampleRuns& runs, Slot slot = kSlot) const {
    fake::Block got(section.bytes(), 1);
    if (runs.copy_to(slot, got.data())) return got;
    EXPECT_EQ(got, fake::Block(got.size(), 0));
    return std::nullopt;
  }

  Arena arena{8 << 20, 0};
  Section section{.id = 3, .first_prb = 2, .prbs = 271, .eaxc = 1, .width = 7};
  fake::Block samples = fake::random_bytes(1, section.bytes());
};

TEST_F(Runs, AreWholeOnlyWithEveryRunInAnyOrderAndWithDuplicates) {
  for (const int mtu : {1500, 1503, 9000}) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
      Random random(seed);
      std::vector<Cut> cuts = cut(mtu);
      std::ranges::shuffle(cuts, random);
      SampleRuns runs(arena, section, mtu);
      for (std::size_t next = 0; next < cuts.size(); ++next) {
        EXPECT_FALSE(runs.whole());
        for (int again = 0; again < 5 && next > 0; ++again) EXPECT_TRUE(add(runs, cuts[random() % next]));
        EXPECT_TRUE(add(runs, cuts[next]));
      }
      ASSERT_TRUE(runs.whole());
      EXPECT_EQ(read(runs), samples);
    }
  }
}

TEST_F(Runs, CarryEveryAntennaOnAnEaxcOfItsOwn) {
  for (const auto [antennas, prbs, mtu] : {std::array{2, 1, 9000}, {4, 3, 1500}, {4, 271, 1500}}) {
    section.antennas = antennas;
    section.prbs = prbs;
    samples = fake::random_bytes(2, antennas * prbs * 14 * 22);
    ASSERT_EQ(section.bytes(), samples.size());
    SampleRuns runs(arena, section, mtu);
    Section narrower = section;
    narrower.antennas /= 2;
    SampleRuns too_few(arena, narrower, mtu);
    bool fitted = true;
    std::set<int> eaxcs;
    for (const Cut& one : cut(mtu)) {
      EXPECT_FALSE(runs.whole());
      EXPECT_TRUE(add(runs, one));
      fitted &= add(too_few, one);
      for_each_message(one.messages, [&](std::uint8_t, Bytes payload) {
        eaxcs.insert(payload[0] << 8 | payload[1]);
        return true;
      });
    }
    ASSERT_TRUE(runs.whole());
    EXPECT_EQ(read(runs), samples);
    EXPECT_FALSE(fitted);
    EXPECT_EQ(eaxcs, (antennas == 2 ? std::set{16, 17} : std::set{16, 17, 18, 19}));

    std::array<std::uint8_t, 64> memory{};
    EcpriWriter writer(0, memory);
    write_control(writer, kSlot, section);
    const auto granted = read_control(writer.bytes().subspan(kEcpriHeaderBytes), kSlot);
    ASSERT_TRUE(granted);
    EXPECT_EQ(granted->bytes(), section.bytes());
  }
}

TEST_F(Runs, HaveOnlyTheAllocatedSymbolsAndNameASlotOf15KilohertzAsORanDoes) {
  section = {.id = 3, .prbs = 100, .width = 7, .antennas = 2, .first_symbol = 4, .symbols = 7, .ticks = 2};
  ASSERT_EQ(section.bytes(), 2 * 7 * 100 * 22);
  samples = fake::random_bytes(2, section.bytes());
  SampleRuns runs(arena, section, 1500);
  std::set<int> symbols;
  for (const Cut& one : cut(1500)) {
    EXPECT_TRUE(add(runs, one));
    for_each_message(one.messages, [&](std::uint8_t, Bytes payload) {
      // Frame 3, subframe 8, slotId 0.
      EXPECT_EQ(std::tuple(payload[5], payload[6], payload[7] >> 6), std::tuple(3, 0x80, 0));
      symbols.insert(payload[7]);
      return true;
    });
  }
  ASSERT_TRUE(runs.whole());
  EXPECT_EQ(read(runs), samples);
  EXPECT_FALSE(read(runs, kSlot + 2));
  EXPECT_EQ(symbols, (std::set{4, 5, 6, 7, 8, 9, 10}));

  std::array<std::uint8_t, 64> memory{};
  EcpriWriter writer(0, memory);
  write_control(writer, kSlot, section);
  EXPECT_EQ(read_control(writer.bytes().subspan(kEcpriHeaderBytes), kSlot), section);
  EXPECT_FALSE(read_control(writer.bytes().subspan(kEcpriHeaderBytes), kSlot + 1));
}

TEST_F(Runs, TwoCutsFillEachOthersGapsAndAJobsHoldOutlivesTheFirst) {
  SampleRuns runs(arena, section, 1500);
  Random random(5);
  for (const Cut& one : cut(1500)) {
    if (random() % 3 != 0) add(runs, one);
  }
  ASSERT_FALSE(runs.whole());
  for (const Cut& one : cut(1777)) add(runs, one);
  ASSERT_TRUE(runs.whole());
  const SampleRuns held(arena, runs);
  runs = {};
  for (const Cut& one : cut(1500)) std::ranges::fill(arena.copy_of(one.messages).bytes(), 9);
  EXPECT_EQ(read(held), samples);
}

TEST_F(Runs, RefuseWhatIsNoPartOfTheSection) {
  SampleRuns runs(arena, section, 9000);
  for (const SampleRun& run :
       {SampleRun{4, 7, 0, 1}, SampleRun{3, 8, 0, 1}, SampleRun{3, 7, 0, 0}, SampleRun{3, 7, 14 * 271, 1}}) {
    EXPECT_FALSE(add(runs, {run, {0}}));
  }
}

TEST_F(Runs, GiveSilenceIfTheMessagesAreNotWhatTheyClaim) {
  std::vector<Cut> cuts = cut(9000);
  SampleRuns honest(arena, section, 9000);
  for (const Cut& one : cuts) add(honest, one);
  EXPECT_FALSE(read(honest, kSlot + 1));

  cuts[0].run.count = static_cast<std::uint16_t>(section.places());
  SampleRuns boastful(arena, section, 9000);
  add(boastful, cuts[0]);
  ASSERT_TRUE(boastful.whole());
  EXPECT_FALSE(read(boastful));
}

TEST_F(Runs, GiveSilenceIfAnyBitThatPlacesTheSamplesIsWrong) {
  const std::vector<Cut> cuts = cut(9000);
  // The type, size, eAxC, timing, section header and udCompHdr.
  for (const int byte : {1, 2, 3, 4, 5, 8, 9, 10, 11, 12, 13, 14, 15, 16}) {
    for (int bit = 0; bit < 8; ++bit) {
      std::vector<Cut> damaged = cuts;
      damaged[1].messages[byte] ^= 1 << bit;
      SampleRuns runs(arena, section, 9000);
      for (const Cut& one : damaged) add(runs, one);
      ASSERT_TRUE(runs.whole());
      EXPECT_FALSE(read(runs)) << "byte " << byte << ", bit " << bit;
    }
  }
}

}  // namespace
}  // namespace ranpool::fronthaul
