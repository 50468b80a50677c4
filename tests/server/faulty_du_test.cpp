// What a DU that keeps no rule can do in the name of its upper node.
#include "protocol/incarnation_messages.h"
#include "protocol/ledger_messages.h"
#include "protocol/tenure_messages.h"
#include "protocol/warrant_messages.h"
#include "server/small_pool.h"
#include "server/warrants.h"

namespace ranpool::server {
namespace {

using node::Counter;

constexpr NodeId kFaulty = NodeId::upper(1);

protocol::Settings of_dus() {
  protocol::Settings settings = a_site_each();
  settings.uppers = settings.sites;
  settings.dus = true;
  return settings;
}

class FaultyDu : public SmallPool {
 protected:
  FaultyDu() : SmallPool(of_dus()) {}
};

TEST_F(FaultyDu, FreesNoBlockOfAnotherSite) {
  cell.add(kSlot, kUser, 0);
  ASSERT_EQ(end_of(kSlot), history::End::kAcked);
  const protocol::Confirm confirm{{stage.run(), kUser, 0}};
  stage.say({kFaulty}, kOwner, protocol::Tenure{.site = 0, .upper = 1, .term = 9});
  stage.say({kFaulty}, kOwner, confirm);
  EXPECT_EQ(stage.counter(kOwner, Counter::held_blocks), 1);
  EXPECT_EQ(stage.counter(kOwner, Counter::bad_messages), 2);
  stage.say({kUpper}, kOwner, confirm);
  EXPECT_EQ(stage.counter(kOwner, Counter::held_blocks), 0);
}

TEST_F(FaultyDu, LeavesWarrantsForItsSitesNextHost) {
  stage.say({kUpper}, kOwner, protocol::Permit{.number = UINT32_MAX});
  stage.say({kUpper}, kOwner, protocol::Census{.warrant = UINT32_MAX});
  cell.add(kSlot, kUser, 0);
  EXPECT_EQ(end_of(kSlot), history::End::kAcked);
}

TEST_F(FaultyDu, DoesNotKeepItsSitesNextHostFromBeingRemoved) {
  fake::Host host;
  protocol::Context context(stage.settings, kOwner, host, 1 << 20, 0);
  Warrants warrants(context);
  warrants.on_permit({0, 2, UINT32_MAX});
  warrants.on_permit({0, 4, 0});
  warrants.on_plan(0, 7, {.number = 4});
  ASSERT_TRUE(warrants.admits(0, 7));
  host.known_map().learn({1, {{NodeId::site(0), {.is_out = true, .since = 1}}}});
  warrants.grow();
  EXPECT_FALSE(warrants.admits(0, 7));
}

TEST_F(FaultyDu, NeitherRestartsNorRetiresAServer) {
  stage.run_for(millis(10));
  fake::Host& host = stage.host(kOwner);
  stage.say({kFaulty}, kOwner, protocol::Superseded{host.boot(), 1000, 77, 0, host.folder});
  EXPECT_EQ(host.life(), 1);
  EXPECT_FALSE(host.known_map().is_retired(kOwner, host.folder));
  EXPECT_EQ(stage.sent<protocol::Alive>(kOwner, kFaulty).size(), 1);
}

TEST_F(FaultyDu, MovesNoServersTime) {
  stage.run_for(millis(50));
  const Nanos asked = stage.sent<protocol::Ping>(kOwner).back().asked;
  const Nanos ahead = millis(86'400'000);
  const auto write = [&](protocol::Outbox& outbox) {
    outbox.add(protocol::Pong{asked, asked + ahead, stage.host(kOwner).boot()});
  };
  stage.deliver(fake::compose(stage.settings, {kFaulty}, kOwner, stage.now() + ahead, write).at(0), kOwner);
  stage.run_for(0);
  EXPECT_EQ(stage.host(kOwner).host_lead, 0);
}

}  // namespace
}  // namespace ranpool::server
