// The program itself, as an operator uses it.
#include <fcntl.h>

#include "membership/etcd_server.h"
#include "rig/check/run_facts.h"
#include "rig/launch/deployment.h"
#include "rig/launch/run_memory.h"
#include "rig/operate/by_hand.h"

namespace ranpool::rig {
namespace {

using node::Counter;
using test::eventually;
using testing::HasSubstr;

class PoolCommand : public ByHandTest {
 protected:
  int pool(const std::string& verb, Words rest = {}) const {
    rest.insert(rest.begin(), {"ranpool", "pool", verb, path("pool")});
    return run(rest);
  }

  /// From the memory of a node that was started by hand.
  std::int64_t counter(NodeId node, Counter which) const {
    const live::Descriptor file(open(path(node.name() + "/" + kStateFile).c_str(), O_RDWR | O_CLOEXEC));
    return daemon::NodeMemory(file).counters(node).get(which);
  }
  bool is_up(NodeId node) const {
    return eventually([&] { return text(node.name() + ".log").find("is up") != std::string::npos; });
  }
  bool rises(NodeId node, Counter which) const {
    const std::int64_t before = counter(node, which);
    return eventually([&] { return counter(node, which) > before + 10; });
  }
  void restart(NodeId node) {
    children.erase(node);
    std::filesystem::remove(path(node.name() + ".log"));
    start(node);
    EXPECT_TRUE(is_up(node));
  }

  void expect_safe(const std::string& report) const {
    for (const char* promise : {"one_outcome", "two_copies", "in_order", "downlink"}) {
      EXPECT_EQ(json(report)["promises"][promise], true) << text();
    }
  }
};

TEST_F(PoolCommand, RefusesWhatIsWrongAndThenChangesNothing) {
  configure();
  EXPECT_EQ(pool("drain", {"server-1", "--if-version", "0"}), 0);
  EXPECT_THAT(text(), HasSubstr("servers  in        0, 2\nservers  draining  1\nsites    in        0-1\n"));
  const std::string before = text("pool/pool-map.json");
  EXPECT_EQ(pool("add", {"server-1", "--if-version", "0"}), 2);
  EXPECT_EQ(pool("drain", {"site-0", "server-2"}), 2);
  EXPECT_EQ(pool("remove", {"server-1"}), 2);
  EXPECT_EQ(pool("add", {"server-3"}), 2);
  EXPECT_EQ(pool("drain", {"server-1", "--wait", "nan"}), 2);
  EXPECT_EQ(pool("drain", {"server-1", "--wait", "0.1"}), 3);
  EXPECT_THAT(text(), HasSubstr("still draining"));
  EXPECT_EQ(pool("status", {"--json"}), 0);
  EXPECT_EQ(text(), before);
}

TEST_F(PoolCommand, AdvancesAMapPastTheVersionThatNodesKnowAndOnlyOnce) {
  configure();
  EXPECT_EQ(pool("remove", {"server-1", "--force"}), 0);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(pool("advance", {"7"}), 0);
    EXPECT_EQ(json("pool/pool-map.json")["version"], 8);
    EXPECT_EQ(json("pool/pool-map.json")["since"]["server-1"], 8);
  }
  EXPECT_EQ(pool("advance", {"4294967295"}), 2);
  EXPECT_EQ(pool("advance", {"4294967294"}), 2);
}

TEST_F(PoolCommand, ChangesARunThroughItsFile) {
  Child running(command(
      {"ranpool", "run", scenario, "--out", path("pool"), "--set", kTimeScale, "--set", "duration_s=0.3"},
      "run.log"));
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(path("pool/network.yaml")); }));
  EXPECT_EQ(pool("drain", {"server-0", "site-1", "--wait", "60"}), 0) << text();
  EXPECT_EQ(pool("add", {"site-1"}), 0);
  EXPECT_THAT(status_of(running), testing::AnyOf(0, 1)) << text("run.log");
  expect_safe("pool/report.json");
  EXPECT_EQ(read_run_facts(path("pool")).counter(Counter::out_of_service), 1);
}

TEST_F(PoolCommand, EndsADeadSitesUsersAndTakesAReplacementThatHasNoState) {
  scenario = folder.write(
      "long.yaml",
      "{duration_s: 10, sites: 2, carriers_per_site: 2, pool: {servers: 3, cores_per_server: 2}}");
  const membership::EtcdServer etcd(true);
  configure();
  etcd.write_config(folder, "pool/");
  for (const auto& entry : book.nodes) start(entry.first);
  const NodeId upper = NodeId::upper(0);
  const NodeId site = NodeId::site(0);
  ASSERT_TRUE(is_up(upper) && is_up(site) && rises(site, Counter::acked));
  ASSERT_EQ(pool("drain", {"site-1", "--wait", "60"}), 0) << text();

  children.erase(site);
  ASSERT_EQ(pool("remove", {"site-0", "--force"}), 0) << text();
  ASSERT_TRUE(eventually([&] { return counter(upper, Counter::users_ended) == 2 * 64; }));
  std::filesystem::remove_all(path("site-0"));
  restart(site);
  ASSERT_TRUE(eventually([&] { return counter(site, Counter::out_of_service) == 1; }));
  const std::int64_t delivered = counter(upper, Counter::delivered);
  ASSERT_EQ(pool("add", {"site-0"}), 0) << text();
  ASSERT_TRUE(rises(upper, Counter::delivered));
  ASSERT_EQ(pool("drain", {"site-0", "--wait", "60"}), 0) << text();
  EXPECT_EQ(counter(upper, Counter::delivered) - delivered, counter(site, Counter::acked));
  stop_all();
}

TEST_F(PoolCommand, GrowsUnderLoadByServersAndSitesThatBringTheirAddresses) {
  const membership::EtcdServer etcd(true);
  scenario = folder.write("long.yaml",
                          "{duration_s: forever, sites: 12, carriers_per_site: 1, carrier: {prbs: 51, users: "
                          "8}, pool: {servers: 5, cores_per_server: 1}}");
  configure({"--spare-servers", "2", "--spare-sites", "10"}, 12);
  etcd.write_config(folder, "pool/");
  for (const auto& entry : book.nodes) start(entry.first);
  const NodeId upper = NodeId::upper(0);
  ASSERT_TRUE(is_up(upper) && rises(upper, Counter::delivered));
  EXPECT_EQ(run({"ranpool", "server", path("pool"), "3", "--keys", path("keys"), "--dry-run"}), 2);
  EXPECT_THAT(text(), HasSubstr("server-3=HOST:PORT"));
  EXPECT_EQ(pool("add", {"server-3"}), 2);
  EXPECT_EQ(pool("add", {"server-3=" + book.nodes.at(upper).text()}), 2);

  // All of the new sites are one process.
  const std::vector<NodeId> joining = {NodeId::server(3), NodeId::server(4), NodeId::site(2)};
  Words words;
  for (const NodeId node : joining) words.push_back(node.name() + "=" + hold_port(node).text());
  for (int site = 3; site < 12; ++site)
    words.push_back(NodeId::site(site).name() + "=" + sockets.at(NodeId::site(2)).address().text());
  ASSERT_EQ(pool("add", words), 0) << text();
  for (const NodeId node : joining) start(node);
  for (const NodeId node : joining) {
    ASSERT_TRUE(is_up(node)) << text(node.name() + ".log");
    EXPECT_TRUE(rises(node, node.kind() == NodeKind::kSite ? Counter::acked : Counter::code_blocks_decoded));
  }
  // The old ones can then go, and a site that restarts without the map still finds the new.
  ASSERT_EQ(pool("drain", {"server-0", "server-1", "server-2", "--wait", "60"}), 0) << text();
  etcd.signal(SIGSTOP);
  restart(NodeId::site(0));
  EXPECT_TRUE(rises(NodeId::site(0), Counter::acked));
  etcd.signal(SIGCONT);

  stop_all();
  Words gather = {"ranpool", "gather", "--out", path("run")};
  for (const auto& entry : children) gather.push_back(path(entry.first.name()));
  ASSERT_EQ(run(gather), 0) << text();
  EXPECT_THAT(run({"ranpool", "check", path("run")}), testing::AnyOf(0, 1)) << text();
  expect_safe("run/report.json");
}

TEST_F(PoolCommand, RestartsEveryServerThroughEtcdAndFailsOverWithoutIt) {
  const membership::EtcdServer etcd(true);
  scenario = folder.write(
      "long.yaml",
      "{duration_s: 10, sites: 2, carriers_per_site: 2, pool: {servers: 3, cores_per_server: 2}}");
  configure();
  etcd.write_config(folder, "pool/");
  for (const auto& entry : book.nodes) start(entry.first);
  const NodeId upper = NodeId::upper(0);
  ASSERT_TRUE(is_up(upper) && rises(upper, Counter::delivered));

  for (const NodeId server : {NodeId::server(0), NodeId::server(1), NodeId::server(2)}) {
    ASSERT_EQ(pool("drain", {server.name(), "--wait", "60"}), 0) << text();
    EXPECT_EQ(counter(server, Counter::out_of_service), 1);
    restart(server);
    ASSERT_EQ(pool("add", {server.name()}), 0) << text();
    EXPECT_TRUE(rises(server, Counter::rx_on_time));
    // The manual's next step. That one site uses it does not show that the other may.
    ASSERT_TRUE(eventually([&] { return counter(server, Counter::awaited_site) == 0; }));
  }

  // Frozen, which is worse than dead: every request waits for its time limit.
  etcd.signal(SIGSTOP);
  children.erase(NodeId::server(0));
  EXPECT_EQ(pool("status"), 3);
  for (const NodeId site : {NodeId::site(0), NodeId::site(1)}) EXPECT_TRUE(rises(site, Counter::acked));
  restart(NodeId::server(0));
  EXPECT_TRUE(rises(NodeId::server(0), Counter::rx_on_time));
  EXPECT_EQ(counter(NodeId::server(0), Counter::map_unreachable), 1);
  etcd.signal(SIGCONT);

  ASSERT_EQ(pool("drain", {"site-0", "site-1", "--wait", "60"}), 0) << text();
  EXPECT_EQ(pool("remove", {"site-0", "site-1"}), 0) << text();
  stop_all();
  Words gather = {"ranpool", "gather", "--out", path("run")};
  for (const auto& entry : book.nodes) gather.push_back(path(entry.first.name()));
  ASSERT_EQ(run(gather), 0) << text();
  EXPECT_THAT(run({"ranpool", "check", path("run")}), testing::AnyOf(0, 1)) << text();
  expect_safe("run/report.json");
}

}  // namespace
}  // namespace ranpool::rig
