#include <gtest/gtest.h>

#include "protocol/refusal_counters.h"
#include "support/stage.h"

namespace ranpool::protocol {
namespace {

using node::Counter;

TEST(BlockCheck, CoversEveryBitTheUserAndTheNumber) {
  fake::Block block = fake::block_of(7, 9, 24);
  EXPECT_TRUE(block_check_passes(7, 9, block));
  EXPECT_FALSE(block_check_passes(8, 9, block));
  EXPECT_FALSE(block_check_passes(7, 10, block));
  EXPECT_FALSE(block_check_passes(9, 7, block));
  for (std::size_t bit = 0; bit < 8 * block.size(); ++bit) {
    block[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(block_check_passes(7, 9, block)) << bit;
    block[bit / 8] ^= 1 << bit % 8;
  }
}

TEST(BlockCheck, NeverPassesZeros) {
  for (std::size_t size = 0; size < 500; ++size) EXPECT_FALSE(block_check_passes(0, 0, fake::Block(size)));
}

TEST(Timing, StepsComeInOrderForAnyDistanceAndDeadline) {
  for (const Nanos fibre : {0, 75'000, 200'000}) {
    for (const Nanos deadline : {micros(1200), micros(2000), micros(6000)}) {
      const Timing t(Settings{.deadline = deadline, .fibre_delay = fibre});
      EXPECT_TRUE(std::ranges::is_sorted(
          std::array{t.plan_sent, t.uplink.opens, t.uplink.reports, t.cover_admission, kSlotTime - fibre,
                     t.samples_due, t.finish_target, t.hedge, t.last_result, t.deadline - fibre}));
      EXPECT_TRUE(
          std::ranges::is_sorted(std::array{t.submitted, t.downlink_paced, t.downlink_paced + kSlotTime,
                                            t.cover_downlink, t.last_downlink, t.gate, Nanos{0}}));
      EXPECT_GT(slot_start(t.open_slots), t.deadline - t.submitted);
    }
  }
}

TEST(Timing, AnyRunOfSitesIsSpreadOverTheSlot) {
  for (int first = 0; first < 210; ++first) {
    std::array<int, 5> fifths{};
    for (int site = first; site < first + 30; ++site)
      ++fifths.at(static_cast<std::size_t>(phase_of(site) * 5));
    EXPECT_LE(std::ranges::max(fifths), 8);
  }
}

TEST(Outbox, GivesALongEntryADatagramThatOnlyShortMessagesShare) {
  const std::array<std::size_t, 8> sizes = {900, 65'000, 65'536, 900, 150'000, 20, kMaxEntryBytes, 900};
  const auto packets = fake::compose({}, {NodeId::server(2), 3}, NodeId::upper(0), 77, [&](Outbox& outbox) {
    for (Seq seq = 0; seq < sizes.size(); ++seq) {
      outbox.add_with(Relay{{1, 7, seq}}, fake::block_of(7, seq, sizes[seq]));
      outbox.add(Repeat{{1, 7, seq}});
    }
  });
  std::vector<std::vector<Seq>> released;
  for (const fake::Packet& packet : packets) {
    std::vector<Seq>& own = released.emplace_back();
    packet.for_each(Relay::kType, [&](Bytes payload, Slot /*slot*/) {
      EXPECT_TRUE(for_each_entry<Relay>(payload, [&](const Relay& relay, Bytes bytes) {
        const Seq seq = own.emplace_back(relay.block.seq);
        return std::ranges::equal(bytes, fake::block_of(7, seq, sizes.at(seq)));
      }));
    });
    std::size_t repeats = 0;
    packet.for_each(Repeat::kType, [&](Bytes /*payload*/, Slot /*slot*/) { ++repeats; });
    EXPECT_EQ(repeats, own.size());
  }
  EXPECT_EQ(released, (std::vector<std::vector<Seq>>{{0}, {1}, {2}, {3}, {4, 5}, {6}, {7}}));
}

TEST(Outbox, SplitsEntriesOverDatagramsAndRepeatsTheirSlot) {
  const Settings settings{.mtu = 1500};
  const auto packets =
      fake::compose(settings, {NodeId::server(2), 3}, NodeId::site(1), 77, [](Outbox& outbox) {
        for (std::uint16_t index = 0; index < 2000; ++index) outbox.add_in({index / 900}, Refusal{index});
      });
  EXPECT_EQ(packets.size(), 5) << "2,000 entries of three bytes";
  int next = 0;
  for (const fake::Packet& packet : packets) {
    EXPECT_EQ(
        std::tuple(packet.envelope.from, packet.envelope.to, packet.envelope.life, packet.envelope.sent),
        std::tuple(NodeId::server(2), NodeId::site(1), 3, 77));
    packet.for_each(Refusal::kType, [&](Bytes payload, Slot slot) {
      for_each_entry<Refusal>(payload, [&](const Refusal& refusal) {
        EXPECT_EQ(refusal.index, next++);
        EXPECT_EQ(slot, refusal.index / 900);
      });
    });
  }
  EXPECT_EQ(next, 2000);
}

class EachNode : public testing::TestWithParam<NodeId> {
 protected:
  // An upper node reads nothing until it has taken its turn.
  void SetUp() override {
    stage.start(GetParam());
    stage.run_for(millis(3));
  }
  void send(const Settings& settings, NodeId from) {
    const auto write = [](Outbox& outbox) { outbox.add(Hello{}); };
    stage.deliver(fake::compose(settings, {from}, GetParam(), stage.now(), write).at(0), GetParam());
    stage.run_for(1);
  }
  fake::Stage stage;
};

TEST_P(EachNode, CountsAndDropsStrangersAndOtherSettings) {
  Settings other = stage.settings;
  other.deadline += kSlotTime;
  send(other, NodeId::server(1));
  for (const NodeId stranger :
       {NodeId::server(3), NodeId::site(1), NodeId::upper(1), NodeId::the_switch(), GetParam()})
    send(stage.settings, stranger);
  EXPECT_EQ(stage.counter(GetParam(), Counter::mismatched_datagrams), 6);
  EXPECT_EQ(stage.counter(GetParam(), Counter::bad_messages), 0);
}

TEST_P(EachNode, CountsAMessageThatIsNotForItsKind) {
  stage.say({NodeId::server(1)}, GetParam(), PairNotice{});
  EXPECT_EQ(stage.counter(GetParam(), Counter::bad_messages), 1);
}

INSTANTIATE_TEST_SUITE_P(, EachNode, testing::Values(NodeId::server(0), NodeId::site(0), NodeId::upper(0)),
                         [](const auto& node) {
                           return node.param.name().substr(0, node.param.name().find('-'));
                         });

TEST(Refusals, ASiteNamesEachCauseAsItsServerDoes) {
  const auto cause = [](node::Counter counter) {
    const std::string_view name = node::kCounterInfo.at(static_cast<std::size_t>(counter)).name;
    return name.substr(name.rfind('_'));
  };
  for (const RefusalCounters& both : kRefusalCounters) EXPECT_EQ(cause(both.at_site), cause(both.at_server));
}

}  // namespace
}  // namespace ranpool::protocol
