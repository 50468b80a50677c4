#include "protocol/bit_sequence.h"

#include <gtest/gtest.h>

#include "protocol/train.h"
#include "support/fake_ends.h"
#include "support/fake_host.h"

namespace ranpool::protocol {
namespace {

using fake::Packet;
/// Each carrier's string.
using SiteSlot = std::vector<fake::Block>;

/// In pieces of any size, as a job does.
void write(const SiteSlot& slot, Composer& composer) {
  Random random(slot.size());
  for (std::size_t eaxc = 0; eaxc < slot.size(); ++eaxc) {
    Bytes rest = slot[eaxc];
    BitSequenceWriter writer(
        composer, {7, 1},
        {.eaxc = static_cast<std::uint16_t>(eaxc), .total = static_cast<std::uint32_t>(rest.size())});
    while (!rest.empty()) {
      const Bytes piece = rest.first(std::min<std::size_t>(random() % (2U << random() % 15), rest.size()));
      writer.append(piece);
      rest = rest.subspan(piece.size());
    }
  }
}

std::vector<Packet> cut(const SiteSlot& slot, const Settings& settings) {
  return fake::compose(settings, {NodeId::server(0)}, NodeId::site(0), 0,
                       [&](Outbox& outbox) { write(slot, outbox); });
}

class Gatherer {
 public:
  void add(const Packet& packet) {
    packet.for_each(BitSequence::kType, [&](Bytes payload, Slot slot) {
      EXPECT_EQ(slot, 7);
      WireReader reader(payload);
      BitSequence header;
      EXPECT_TRUE(reader.get(header) && carriers_.at(header.eaxc).add(arena_, header, reader.rest()));
    });
  }
  /// Up to the first that is not whole.
  SiteSlot whole() const {
    SiteSlot slot;
    for (const BitSequenceGatherer& carrier : carriers_) {
      if (carrier.whole().empty()) break;
      slot.emplace_back(carrier.whole().begin(), carrier.whole().end());
    }
    return slot;
  }

 private:
  Arena arena_{16 << 20, 0};
  std::array<BitSequenceGatherer, Settings::kMaxCarriersPerSite> carriers_;
};

class BitSequences : public testing::TestWithParam<int> {
 protected:
  void for_many_slots(const auto& check) {
    Random random(GetParam());
    for (int round = 0; round < 40 && !HasFailure(); ++round) {
      const std::uint64_t longest =
          std::array<std::uint64_t, 4>{70, 3000, 40'000, BitSequence::kMaxTotal}[round % 4];
      SiteSlot slot(1 + random() % Settings::kMaxCarriersPerSite);
      for (fake::Block& carrier : slot) carrier = fake::random_bytes(round, 1 + random() % longest);
      check(slot, cut(slot, settings), random);
    }
  }
  const Settings settings{.mtu = GetParam()};
};

TEST_P(BitSequences, SurviveReorderingAndDuplicates) {
  for_many_slots([&](const SiteSlot& slot, std::vector<Packet> packets, Random& random) {
    std::ranges::shuffle(packets, random);
    Gatherer gatherer;
    for (int times = 0; times < 2; ++times) {
      for (const Packet& packet : std::span(packets).subspan(1)) gatherer.add(packet);
    }
    EXPECT_LT(gatherer.whole().size(), slot.size()) << "duplicates made up for a missing datagram";
    gatherer.add(packets.front());
    EXPECT_TRUE(gatherer.whole() == slot);
  });
}

TEST_P(BitSequences, OfTwoSendersThatCutDifferentlyMayBeMixed) {
  for_many_slots([&](const SiteSlot& slot, std::vector<Packet> packets, Random& random) {
    std::ranges::copy(cut(slot, {.mtu = 2222}), std::back_inserter(packets));
    std::ranges::shuffle(packets, random);
    Gatherer gatherer;
    for (const Packet& packet : packets) gatherer.add(packet);
    EXPECT_TRUE(gatherer.whole() == slot);
  });
}

TEST_P(BitSequences, FitTheMtuAndAreChargedCloselyForTheLink) {
  // The headers of a site's last, part-filled datagram are charged to the site rather than to a carrier.
  constexpr std::int64_t kLastHeaders = 150;
  for_many_slots([&](const SiteSlot& slot, const std::vector<Packet>& packets, Random& /*random*/) {
    std::int64_t charged = 0;
    for (const fake::Block& carrier : slot) charged += downlink_bytes(settings, carrier.size());
    std::int64_t carried = 0;
    for (const Packet& packet : packets) {
      carried += packet.link_bytes();
      EXPECT_LE(packet.bytes.size() + node::kTagBytes + node::kIpUdpBytes, settings.mtu);
    }
    EXPECT_LE(carried, charged + kLastHeaders);
    EXPECT_LT(charged, carried * 115 / 100);
  });
}

TEST_P(BitSequences, FitInTheMemoryThatATrainAsksFor) {
  for_many_slots([&](const SiteSlot& slot, const std::vector<Packet>& /*packets*/, Random& /*random*/) {
    std::size_t size = Train::spare_bytes(settings);
    for (const fake::Block& carrier : slot) size += downlink_bytes(settings, carrier.size());
    fake::Block memory(size);
    Train train(settings, memory);
    write(slot, train);
    Gatherer gatherer;
    for (MutableBytes rest = train.finish(); !rest.empty();) {
      const MutableBytes datagram = Train::pop(rest);
      EXPECT_LE(datagram.size() + node::kTagBytes + node::kIpUdpBytes, settings.mtu);
      node::write_envelope({NodeId::server(0), NodeId::site(0)}, datagram);
      gatherer.add(Packet(datagram));
    }
    EXPECT_TRUE(gatherer.whole() == slot);
  });
}

INSTANTIATE_TEST_SUITE_P(Mtu, BitSequences, testing::Values(1500, 1501, 1502, 1503, 4000, 9000),
                         testing::PrintToStringParamName());

TEST(BitSequenceGatherer, TakesOnlyItsOwnPartsAndIsNeverRewrittenOnceWhole) {
  Arena arena(1 << 20, 0);
  BitSequenceGatherer gatherer;
  const auto add = [&](std::uint16_t grain, std::uint32_t total, std::size_t size, std::uint8_t value = 1) {
    return gatherer.add(arena, {.grain = grain, .total = total}, fake::Block(size, value));
  };
  EXPECT_FALSE(add(0, BitSequence::kMaxTotal + 1, 32));
  EXPECT_FALSE(add(0, 0, 0));
  EXPECT_TRUE(add(1, 70, 32));
  EXPECT_FALSE(add(0, 71, 32)) << "of another length";
  EXPECT_FALSE(add(0, 70, 31)) << "a part of a grain";
  EXPECT_FALSE(add(2, 70, 7)) << "past the end";
  EXPECT_TRUE(add(2, 70, 6));
  EXPECT_TRUE(gatherer.whole().empty());
  EXPECT_TRUE(add(0, 70, 64));
  EXPECT_TRUE(add(0, 70, 70, 2));
  EXPECT_TRUE(std::ranges::equal(gatherer.whole(), fake::Block(70, 1)));
}

}  // namespace
}  // namespace ranpool::protocol
