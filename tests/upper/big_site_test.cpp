// Sites with many places.
#include "base/error.h"
#include "upper/played_pool.h"

namespace ranpool::upper {
namespace {

/// A real upper node. Its servers answer a census for 128 places at a time, a slot after each question.
class BigSite : public testing::Test {
 protected:
  static constexpr std::uint32_t kPlaces = 9 * 4096;
  static constexpr std::uint32_t kPage = 128;
  static constexpr NodeId kNode = NodeId::upper(0);

  static protocol::Settings pool() {
    protocol::Settings settings = fake::small_pool();
    settings.carriers_per_site = 9;
    settings.users_per_carrier = 4096;
    return settings;
  }

  void start() {
    stage.other_application = &application;
    stage.logging = false;
    stage.passes = [&](const fake::Packet& packet, NodeId to) {
      for (const auto& census : packet.entries<protocol::Census>()) questions_.emplace_back(to, census);
      return false;
    };
    stage.start(kNode);
    pass(millis(10));
  }
  void boot_site(RunId run) {
    stage.play({NodeId::site(0)}, kNode, [&](auto& outbox) {
      outbox.add(protocol::RunContext{run});
      outbox.add(protocol::RunStart{1});
      outbox.add(
          protocol::PairNotice{slot_at(stage.now()), {NodeId::server(0), NodeId::server(1)}, Phase::kFresh});
    });
    pass(millis(400));
  }
  void pass(Nanos span) {
    for (const Nanos end = stage.now() + span; stage.now() < end; stage.run_for(kSlotTime)) {
      for (const auto& [server, census] : std::exchange(questions_, {}))
        stage.say({server}, kNode, protocol::Holding{0, census.round, census.first, census.first + kPage});
      for (int server = 0; server < 3; ++server)
        stage.say({NodeId::server(server)}, kNode, protocol::Hello{true});
    }
  }

  fake::MemoryApplication application;
  fake::Stage stage{pool()};

 private:
  std::vector<std::pair<NodeId, protocol::Census>> questions_;
};

TEST_F(BigSite, ItsUsersEndAfterEachReboot) {
  start();
  for (RunId run = 1; run <= 4; ++run) {
    boot_site(run);
    ASSERT_EQ(stage.counter(kNode, Counter::orphaned_users), 0) << run;
  }
  EXPECT_LT(application.ledgers[0].size(), 2 * kPlaces + 16) << "idle places add nothing";
}

TEST_F(BigSite, AnApplicationWithTooLittleRoomIsRefusedAtTheStart) {
  struct Cramped final : fake::MemoryApplication {
    std::size_t most_entries() const override { return 65'536; }
  } cramped;
  stage.other_application = &cramped;
  EXPECT_THAT([&] { stage.start(kNode); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("most_entries")));
}

}  // namespace
}  // namespace ranpool::upper
