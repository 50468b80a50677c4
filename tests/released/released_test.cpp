#include <fmt/core.h>

#include <deque>

#include "daemon/joined.h"
#include "live/address_book.h"
#include "live/file_disk.h"
#include "ops/key_files.h"
#include "protocol/fingerprint.h"
#include "released/released.h"
#include "rig/check/run_facts.h"
#include "support/stage.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

class EachRelease : public testing::WithParamInterface<std::string>, public Released {
 protected:
  EachRelease() : Released(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Releases, EachRelease, testing::Values("0.1.0", "0.2.0", "0.3.0", "0.6.0"));

TEST_P(EachRelease, HistoriesPrintEveryFieldOfEveryLine) {
  for (const std::string name : {"run", "by-hand"}) {
    ASSERT_EQ(run({"ranpool", "history", path(name)}), 0) << text();
    const std::vector<Json> then = lines(name + ".jsonl");
    const std::vector<Json> now = lines("output");
    ASSERT_EQ(now.size(), then.size());
    for (std::size_t i = 0; i < then.size(); ++i) {
      for (const auto& [key, value] : then[i].items()) EXPECT_EQ(now[i].value(key, Json()), value) << now[i];
    }
  }
}

TEST_P(EachRelease, ARunIsCheckedWithTheSameResult) {
  const Json then = json("run/report.json");
  ASSERT_EQ(run({"ranpool", "check", path("run")}), 0) << text();
  const Json now = json("run/report.json");
  EXPECT_EQ(now["promises"], then["promises"]);
  for (const char* count : {"attempts", "acked", "failed", "delivered", "slots_admitted", "latency_us"}) {
    EXPECT_EQ(now["uplink"][count], then["uplink"][count]) << count;
  }
  EXPECT_EQ(now["downlink"]["slots_with_data"], then["downlink"]["slots_with_data"]);
  EXPECT_EQ(now["failovers"][0]["node"], "server-1");
}

TEST_P(EachRelease, RecordsOfNodesStartedByHandAreGathered) {
  ASSERT_EQ(run({"ranpool", "gather", path("by-hand"), "--out", path("gathered")}), 0) << text();
  ASSERT_EQ(run({"ranpool", "history", path("gathered")}), 0) << text();
  EXPECT_EQ(lines("output").size(), lines("by-hand.jsonl").size());
}

TEST_F(Released, ARunWhoseDeadlineIsNoLongerAllowedStillOpens) {
  Scenario hurried = read_scenario(path("run"));
  hurried.settings.deadline = micros(850);
  save_scenario(hurried, path("run/scenario.yaml"));
  EXPECT_EQ(run({"ranpool", "scenario", path("run/scenario.yaml")}), 2) << text();
  EXPECT_EQ(run({"ranpool", "history", path("run")}), 0) << text();
  EXPECT_THAT(run({"ranpool", "check", path("run")}), testing::AnyOf(0, 1)) << text();
}

TEST_P(EachRelease, AConfiguredFolderBecomesADeploymentWithTheSameSettings) {
  ASSERT_EQ(run({"ranpool", "upgrade", path("by-hand")}), 0) << text();
  const protocol::Settings now = config::read_deployment(path("by-hand")).settings;
  const protocol::Settings then = read_scenario(path("by-hand")).settings;
  EXPECT_EQ(protocol::fingerprint_of(now), protocol::fingerprint_of(then));
  EXPECT_EQ(now.site_shards, then.site_shards);
}

TEST_F(Released, ThePoolMapKeepsItsOrdersAndTakesNewOnes) {
  ASSERT_EQ(run({"ranpool", "pool", "add", path("by-hand"), "site-1", "--if-version", "2"}), 0) << text();
  ASSERT_EQ(run({"ranpool", "pool", "status", path("by-hand"), "--json"}), 0) << text();
  EXPECT_EQ(json("output")["version"], 3);
  EXPECT_EQ(json("output")["nodes"], Json({{"server-2", "out"}}));
}

class GrownPool : public Released {
 protected:
  GrownPool() : Released("0.3.0") {}
};

TEST_F(GrownPool, TheMapKeepsItsSparesAndTheServerThatLeft) {
  ASSERT_EQ(run({"ranpool", "pool", "add", path("by-hand"), "server-5=127.0.0.1:23421", "--if-version", "4"}),
            0)
      << text();
  ASSERT_EQ(run({"ranpool", "pool", "status", path("by-hand"), "--json"}), 0) << text();
  EXPECT_EQ(json("output")["version"], 5);
  EXPECT_EQ(json("output")["nodes"], Json({{"server-2", "out"}}));
  EXPECT_EQ(json("output")["addresses"],
            Json({{"server-4", "127.0.0.1:23420"}, {"server-5", "127.0.0.1:23421"}}));
}

TEST_F(GrownPool, ASpareFindsItsAddressWithoutTheMap) {
  fs::remove(path("by-hand/pool-map.json"));
  live::AddressBook joined = live::read_address_book(path("by-hand/network.yaml"));
  daemon::add_joined(joined, path("by-hand"), read_scenario(path("by-hand")).settings, NodeId::server(4),
                     [](live::Address) { return true; });
  EXPECT_EQ(joined.nodes.at(NodeId::server(4)).port, 23420);
}

TEST_F(GrownPool, ADeploymentOpensWithoutItsScenario) {
  for (const std::string name : {"run", "by-hand"}) {
    const Scenario then = read_scenario(path(name));
    fs::remove(path(name + "/scenario.yaml"));
    const config::Deployment now = config::read_deployment(path(name));
    EXPECT_EQ(protocol::fingerprint_of(now.settings), protocol::fingerprint_of(then.settings)) << name;
    EXPECT_EQ(now.inventory.csv(), then.inventory.csv()) << name;
  }
  EXPECT_EQ(config::read_deployment(path("run")).inventory.sites.at(0).name, "Mill Lane");
}

TEST_P(EachRelease, TheMasterKeyStillGivesTheSitesKeys) {
  const std::string key = text("by-hand/node-keys/site-1");
  fs::remove(path("by-hand/node-keys/site-1"));
  EXPECT_EQ(ops::generate_keys(path("by-hand/node-keys"), 2), 1);
  EXPECT_EQ(text("by-hand/node-keys/site-1"), key);
}

/// With these changes to the scenario. More servers, shards and another seed move the sites.
class ReleasedSpool : public Released, public testing::WithParamInterface<std::vector<std::string>> {};

TEST_P(ReleasedSpool, EveryBlockIsRestoredAndDelivered) {
  fake::Stage stage(load_scenario(path("by-hand/scenario.yaml"), GetParam()).settings);
  const Blocks acked = blocks("by-hand.jsonl", "end", "acked");
  for (const auto& [user, seq, digest] : acked) ++stage.cell(stage.settings.site_of_user(user)).marks[user];
  ASSERT_EQ(acked.size(), 19);

  stage.run_until(millis(200));
  const live::WallNanos epoch = live::read_address_book(path("by-hand/network.yaml")).epoch;
  std::deque<live::FileDisk> disks;
  for (const NodeId server : {NodeId::server(0), NodeId::server(1), NodeId::server(2)}) {
    stage.start(server,
                &disks.emplace_back(live::FileDisk::Options{path("by-hand/spool/" + server.name()), epoch}));
  }
  for (int index = 3; index < stage.settings.servers; ++index) stage.start(NodeId::server(index));
  for (const NodeId node : {NodeId::site(0), NodeId::site(1), NodeId::upper(0)}) stage.start(node);
  stage.run_for(millis(300));

  Blocks delivered;
  for (const auto& block : stage.application.delivered) {
    delivered.emplace(block.user, block.seq, fmt::format("{:016x}", history::digest(block.bytes)));
  }
  EXPECT_EQ(delivered, acked);
  for (int index = 0; index < 3; ++index) stage.kill(NodeId::server(index));  // before their disks go
}

INSTANTIATE_TEST_SUITE_P(Placements, ReleasedSpool,
                         testing::Values(std::vector<std::string>{},
                                         std::vector<std::string>{"seed=6", "sites=12", "pool.servers=12"},
                                         std::vector<std::string>{"seed=7", "sites=12", "pool.servers=12"},
                                         std::vector<std::string>{"sites=12", "pool.shards=2"},
                                         std::vector<std::string>{"seed=7", "sites=12", "pool.shards=4"}));

}  // namespace
}  // namespace ranpool::rig
