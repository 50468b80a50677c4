#include <gtest/gtest.h>

#include "protocol/train.h"
#include "support/fake_ends.h"
#include "support/fake_host.h"

namespace ranpool::fronthaul {
namespace {

using fake::Packet;

auto fields_of(const Section& s) {
  return std::tuple(s.id, s.first_prb, s.prbs, s.eaxc, s.width, s.direction);
}

/// One site's slot, with sections of any size and width.
struct SiteSlot {
  SiteSlot(Random& random, Direction of_slot)
      : direction(of_slot), slot(static_cast<Slot>(random() % 20'000) - 100) {
    const std::uint64_t widest = std::array{1, 4, 40, 400}[random() % 4];
    for (std::uint8_t eaxc = 0; eaxc < 3; ++eaxc) {
      for (int prb = static_cast<int>(random() % 3);
           prb < phy::kMaxPrbs && sections.size() < 40U * (eaxc + 1);) {
        const auto prbs = std::min<std::uint16_t>(1 + random() % widest, phy::kMaxPrbs - prb);
        const std::uint8_t width = direction == Direction::kUplink ? 2 + random() % 15 : 1 + random() % 4;
        const Section section{static_cast<std::uint16_t>(sections.size()),
                              static_cast<std::uint16_t>(prb),
                              prbs,
                              eaxc,
                              width,
                              direction};
        sections.push_back(
            {section, samples.emplace_back(fake::random_bytes(random(), section.bytes())).data()});
        prb += prbs + static_cast<int>(random() % 2);
      }
    }
  }

  /// As a site or a server sends it.
  std::vector<Packet> cut(const protocol::Settings& settings) const {
    return fake::compose(settings, {NodeId::server(0)}, NodeId::site(0), 0, [&](protocol::Outbox& outbox) {
      for (const SectionData& entry : sections) {
        if (direction == Direction::kUplink) break;
        outbox.add_in({slot}, protocol::Manifest{});
        outbox.add_control({slot}, entry.section);
      }
      for (UplaneWriter stream(slot, sections); !stream.done(); outbox.flush())
        outbox.add_samples({slot}, stream);
    });
  }

  Direction direction;
  Slot slot;
  std::vector<fake::Block> samples;
  std::vector<SectionData> sections;
};

class Gatherer {
 public:
  explicit Gatherer(const SiteSlot& sent) : sent_(sent) {
    for (const SectionData& entry : sent.sections) assemblies_.emplace_back(arena_, entry.section);
  }
  void add(const Packet& packet) {
    packet.for_each(kIqData, [&](Bytes payload, Slot slot) {
      EXPECT_EQ(slot, sent_.slot);
      EXPECT_TRUE(for_each_piece(payload, sent_.direction, slot, [&](const Piece& piece) {
        const auto fits = [&](const Assembly& assembly) {
          return piece.place_in(assembly.section()).has_value();
        };
        EXPECT_EQ(std::ranges::count_if(assemblies_, fits), 1) << "a piece belongs to one section";
        const auto own = std::ranges::find_if(assemblies_, fits);
        if (sent_.direction == Direction::kDownlink) {
          EXPECT_EQ(own - assemblies_.begin(), piece.downlink_block()) << "where the gate looks for it";
        }
        return own != assemblies_.end() && own->add(piece);
      }));
    });
  }
  bool whole() const { return std::ranges::all_of(assemblies_, &Assembly::whole); }
  bool exact() const {
    return std::ranges::equal(sent_.samples, assemblies_, [](const fake::Block& sent, const Assembly& got) {
      return std::equal(sent.begin(), sent.end(), got.buffer().data());
    });
  }

 private:
  const SiteSlot& sent_;
  Arena arena_{16 << 20, 0};
  std::vector<Assembly> assemblies_;
};

class Framing : public testing::TestWithParam<int> {
 protected:
  template <typename Check>
  void for_many_slots(Check&& check) {
    Random random(GetParam());
    for (int round = 0; round < 30 && !HasFailure(); ++round) {
      const SiteSlot slot(random, round % 2 == 0 ? Direction::kUplink : Direction::kDownlink);
      check(slot, slot.cut(settings), random);
    }
  }
  const protocol::Settings settings{.mtu = GetParam()};
};

TEST_P(Framing, SamplesSurviveReorderingAndDuplicates) {
  for_many_slots([&](const SiteSlot& slot, std::vector<Packet> packets, Random& random) {
    const Packet last = packets.back();
    packets.pop_back();
    for (std::size_t left = packets.size(); left > 0; --left) packets.push_back(packets[random() % left]);
    std::ranges::shuffle(packets, random);
    Gatherer gatherer(slot);
    for (const Packet& packet : packets) gatherer.add(packet);
    EXPECT_FALSE(gatherer.whole()) << "duplicates made up for a missing datagram";
    gatherer.add(last);
    EXPECT_TRUE(gatherer.whole());
    EXPECT_TRUE(gatherer.exact());
  });
}

TEST_P(Framing, TwoSendersThatCutDifferentlyMayBeMixed) {
  for_many_slots([&](const SiteSlot& slot, const std::vector<Packet>& packets, Random& random) {
    Gatherer gatherer(slot);
    for (const Packet& packet : packets) {
      if (random() % 2 == 0) gatherer.add(packet);
    }
    for (const Packet& packet : slot.cut({.mtu = 2222})) {
      gatherer.add(packet);
      if (gatherer.whole()) break;
    }
    EXPECT_TRUE(gatherer.whole());
    EXPECT_TRUE(gatherer.exact());
  });
}

TEST_P(Framing, DatagramsFitTheMtuAndLinkBytesBoundsThemClosely) {
  // The headers of a site's last, part-filled datagram are charged to the site rather than to a section.
  constexpr std::int64_t kLastHeaders = 150;
  for_many_slots([&](const SiteSlot& slot, const std::vector<Packet>& packets, Random& /*random*/) {
    std::int64_t carried = 0;
    for (const Packet& packet : packets) {
      EXPECT_LE(packet.bytes.size() + node::kTagBytes + node::kIpUdpBytes, settings.mtu);
      carried += packet.link_bytes();
    }
    std::int64_t charged = 0;
    for (const SectionData& entry : slot.sections) charged += protocol::link_bytes(settings, entry.section);
    EXPECT_LE(carried, charged + kLastHeaders);
    if (slot.sections.size() < 10) {
      EXPECT_LT(charged, carried * 115 / 100);
    }
  });
}

TEST_P(Framing, LinkBytesBoundsASectionSentAlone) {
  const fake::Block samples(Section{.prbs = phy::kMaxPrbs, .width = 16}.bytes());
  Random random(0);
  for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
    SiteSlot slot(random, direction);
    const bool up = direction == Direction::kUplink;
    const std::uint8_t widest = up ? 16 : 4;
    for (std::uint8_t width = up ? 2 : 1; width <= widest; ++width) {
      for (const std::uint16_t prbs : {1, 2, 7, 29, 100, 255, 256, 273}) {
        slot.sections = {{{.prbs = prbs, .width = width, .direction = direction}, samples.data()}};
        std::int64_t carried = 0;
        for (const Packet& packet : slot.cut(settings)) carried += packet.link_bytes();
        EXPECT_LE(carried, protocol::link_bytes(settings, slot.sections[0].section) + 150)
            << prbs << " PRBs of width " << int{width};
      }
    }
  }
}

TEST_P(Framing, ATrainHoldsAWholeSlotInTheMemoryThatItAsksFor) {
  for_many_slots([&](const SiteSlot& slot, const std::vector<Packet>& /*packets*/, Random& /*random*/) {
    std::size_t size = protocol::Train::spare_bytes(settings);
    for (const SectionData& entry : slot.sections) size += protocol::link_bytes(settings, entry.section);
    fake::Block memory(size);
    protocol::Train train(settings, memory);
    for (const SectionData& entry : slot.sections) {
      if (slot.direction == Direction::kDownlink) train.add_control({slot.slot}, entry.section);
      for (UplaneWriter stream(slot.slot, {&entry, 1}); !stream.done();)
        train.add_samples({slot.slot}, stream);
    }
    Gatherer gatherer(slot);
    for (MutableBytes rest = train.finish(); !rest.empty();) {
      const MutableBytes datagram = protocol::Train::pop(rest);
      EXPECT_LE(datagram.size() + node::kTagBytes + node::kIpUdpBytes, settings.mtu);
      node::write_envelope({NodeId::server(0), NodeId::site(0)}, datagram);
      gatherer.add(Packet(datagram));
    }
    EXPECT_TRUE(gatherer.whole());
    EXPECT_TRUE(gatherer.exact());
  });
}

INSTANTIATE_TEST_SUITE_P(Mtu, Framing, testing::Values(1500, 1501, 1502, 1503, 4000, 9000),
                         testing::PrintToStringParamName());

fake::Block control_payload(Slot slot, const Section& section) {
  fake::Block memory(control_bytes(section));
  EcpriWriter writer(0, memory);
  write_control(writer, slot, section);
  return {writer.bytes().begin() + kEcpriHeaderBytes, writer.bytes().end()};
}

TEST(ControlPlane, CarriesEverySectionSize) {
  for (std::uint16_t prbs = 1; prbs <= phy::kMaxPrbs; ++prbs) {
    for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
      const std::uint8_t width = direction == Direction::kUplink ? 2 + prbs % 15 : 1 + prbs % 4;
      const std::uint16_t id = direction == Direction::kUplink ? 0xFFF : phy::kMaxPrbs - 1;
      const Section sent{id, static_cast<std::uint16_t>(phy::kMaxPrbs - prbs), prbs, 11, width, direction};
      const Slot slot = 37 * prbs - 50;
      const std::optional<Section> got = read_control(control_payload(slot, sent), slot);
      ASSERT_TRUE(got);
      EXPECT_EQ(fields_of(*got), fields_of(sent));
    }
  }
}

TEST(ControlPlane, RejectsAnotherSlotACutMessageAndPrbsOffTheCarrier) {
  const fake::Block payload = control_payload(7, {1, 0, 273, 0, 3, Direction::kDownlink});
  EXPECT_FALSE(read_control(payload, 8));
  EXPECT_FALSE(read_control(payload, 7 + kSlotsPerFrame));
  for (std::size_t size = 0; size < payload.size(); ++size)
    EXPECT_FALSE(read_control(Bytes(payload).first(size), 7));
  EXPECT_FALSE(read_control(control_payload(7, {1, 270, 4, 0, 9}), 7));
}

TEST(ControlPlane, ACountOfZeroIsEveryPrbOfTheCarrier) {
  constexpr std::size_t kFirstPrbAt = 14;
  for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
    const Section sent{3, 0, 106, 1, 4, direction};
    fake::Block payload = control_payload(7, sent);
    for (std::size_t at = kFirstPrbAt; at < payload.size(); at += 12) {
      payload[at] = 9;
      payload[at + 1] = 0;
    }
    EXPECT_EQ(fields_of(read_control(payload, 7, 106).value()), fields_of(sent));
  }
}

TEST(ControlPlane, ADownlinkThatTheRadioWouldAirOtherwiseThanDescribedIsRejected) {
  const Section sent{3, 20, 10, 1, 3, Direction::kDownlink};
  const fake::Block good = control_payload(7, sent);
  for (std::size_t bit = 8 * 12; bit < 8 * good.size(); ++bit) {
    fake::Block payload = good;
    payload[bit / 8] ^= 0x80 >> bit % 8;
    const bool in_beam_id = bit % 96 > 48 && bit % 96 < 64;
    EXPECT_EQ(read_control(payload, 7).has_value(), in_beam_id) << bit;
  }
}

TEST(Assembly, TakesOnlyItsOwnPiecesAndIsNeverRewrittenOnceWhole) {
  Arena arena(1 << 20, 0);
  const Section section{.id = 5, .first_prb = 10, .prbs = 2, .eaxc = 1, .width = 9};
  Assembly assembly(arena, section);
  const fake::Block ones(2 * phy::bfp_prb_bytes(9), 1);
  for (const Section& other : {Section{6, 10, 2, 1, 9}, Section{5, 9, 2, 1, 9}, Section{5, 11, 2, 1, 9},
                               Section{5, 10, 2, 0, 9}, Section{5, 10, 2, 1, 8}}) {
    EXPECT_FALSE(assembly.add({other, 0, ones}));
  }
  for (int symbol = 0; symbol < kSymbolsPerSlot; ++symbol) EXPECT_TRUE(assembly.add({section, symbol, ones}));
  EXPECT_TRUE(assembly.add({section, 0, fake::Block(ones.size(), 2)}));
  EXPECT_EQ(std::count(assembly.buffer().data(), assembly.buffer().data() + section.bytes(), 1),
            section.bytes());
}

TEST(Ecpri, AChainStopsAtAWrongRevisionOrSize) {
  const auto count = [](const fake::Block& chain) {
    int messages = 0;
    const bool good = for_each_message(chain, [&](auto... /*message*/) { return ++messages > 0; });
    return std::pair(messages, good);
  };
  EXPECT_EQ(count({0x11, 65, 0, 1, 9, 0, 0, 0, 0x10, 66, 0, 1, 9}), std::pair(2, true));
  EXPECT_EQ(count({0x11, 65, 0, 1, 9, 0, 0, 0, 0x10, 66, 0, 2, 9}), std::pair(1, false));
  EXPECT_EQ(count({0x11, 65, 0, 1, 9, 0, 0, 0, 0x10}), std::pair(1, false));
  EXPECT_EQ(count({0x20, 65, 0, 0}), std::pair(0, false));
}

}  // namespace
}  // namespace ranpool::fronthaul
