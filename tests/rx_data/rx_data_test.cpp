#include <gmock/gmock.h>

#include "protocol/aired_messages.h"
#include "support/stage.h"

namespace ranpool::upper {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::FloatNear;

TEST(UpperLayers, LearnEachBlocksSlotAndSnrAlsoIfItWaitedForAnEarlierOne) {
  fake::Stage stage;
  stage.start_all();
  stage.cell().add(20, 1, 1);
  stage.cell().add(23, 1, 0);
  stage.cell().on_air = [](const ru::PlannedBlock& block, fake::Block& /*bytes*/, double& snr_db) {
    snr_db = block.seq == 0 ? 17 : 24.5;
  };
  stage.run_until(slot_start(30));
  stage.say({NodeId::site(0)}, NodeId::upper(0), stage.run(), protocol::Mark{{1, 2}});
  EXPECT_THAT(stage.application.received,
              ElementsAre(FieldsAre(1, 0, _, 23, FloatNear(17, 1), stage.run(), stage.run()), FieldsAre(1, 1, _, 20, FloatNear(24.5, 1), stage.run(), stage.run())));
}

class BlankSlots : public testing::Test {
 protected:
  BlankSlots() {
    stage.application.blanks.emplace();
    stage.start_all();
    for (const Slot slot : {20, 21, 22}) stage.application.add(0, slot, 1, 0, 4, 5);
  }
  static bool is_downlink_of(const fake::Packet& packet, Slot slot) {
    return std::ranges::count(packet.entries<protocol::Submission>(), slot, &protocol::Submission::slot) > 0;
  }

  fake::Stage stage;
};

TEST_F(BlankSlots, AreNamedOnceThoughAnAnswerIsLost) {
  bool lost_one = false;
  stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
    return packet.has(protocol::Aired::kType) ? std::exchange(lost_one, true) : !is_downlink_of(packet, 21);
  };
  stage.run_until(slot_start(200));
  EXPECT_EQ(stage.cell().aired.size(), 2);
  EXPECT_THAT(stage.application.blanks, testing::Optional(ElementsAre(FieldsAre(0, 21, true))));
  EXPECT_EQ(stage.counter(NodeId::site(0), node::Counter::bad_messages), 0);
  EXPECT_EQ(stage.counter(NodeId::upper(0), node::Counter::bad_messages), 0);
}

TEST_F(BlankSlots, AreNotCertainIfTheSiteHasForgotten) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Aired::kType);
  };
  stage.run_until(slot_start(23));
  stage.passes = {};
  stage.start(NodeId::site(0));
  stage.run_until(slot_start(200));
  EXPECT_THAT(stage.application.blanks,
              testing::Optional(
                  ElementsAre(FieldsAre(0, 20, false), FieldsAre(0, 21, false), FieldsAre(0, 22, false))));
}

struct FromALaterRelease {
  static constexpr std::uint8_t kType = fronthaul::kFirstOptionalType;
  std::uint32_t news = 0;
  constexpr auto fields() { return std::tie(news); }
};

TEST(NeighbouringReleases, AnOptionalMessageIsSkippedAndTheRestOfItsDatagramIsRead) {
  fake::Stage stage;
  stage.start_all();
  stage.run_until(millis(10));
  stage.play({NodeId::server(0)}, NodeId::upper(0), [&](auto& outbox) {
    outbox.add(FromALaterRelease{7});
    outbox.add_with(protocol::Release{{stage.run(), 1, 0}, {stage.run()}, NodeId::server(1)}, fake::block_of(1, 0));
  });
  stage.say({NodeId::site(0)}, NodeId::upper(0), stage.run(), protocol::Mark{{1, 1}});
  EXPECT_EQ(stage.application.delivered.size(), 1);
  EXPECT_EQ(stage.counter(NodeId::upper(0), node::Counter::bad_messages), 0);
}

}  // namespace
}  // namespace ranpool::upper
