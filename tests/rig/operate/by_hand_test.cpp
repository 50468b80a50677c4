#include <sys/socket.h>

#include <csignal>
#include <deque>

#include "node/seal.h"
#include "protocol/fingerprint.h"
#include "rig/check/run_facts.h"
#include "rig/gather/process_facts.h"
#include "rig/launch/deployment.h"
#include "rig/operate/by_hand.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using test::eventually;
using testing::HasSubstr;

TEST_F(ByHandTest, APoolWithNoSwitchOutlivesAPowerCutAndAReplacedMachine) {
  ASSERT_NO_FATAL_FAILURE(start_in_time([&] { start_every_node(); }));
  EXPECT_FALSE(fs::exists(path("pool") + "/" + daemon::kKeyFolder));

  sleep_until(millis(30));
  children.erase(NodeId::server(0));
  fs::remove(path("server-0") + "/" + kStateFile);
  start(NodeId::server(0));
  sleep_until(millis(100));
  children.erase(NodeId::server(1));
  fs::rename(path("server-1"), path("backup"));
  start(NodeId::server(1));
  let_run_until(millis(250));
  stop_all();

  Words gather = {"ranpool", "gather", "--out", path("run"), path("backup")};
  for (const auto& entry : book.nodes) gather.push_back(path(entry.first.name()));
  ASSERT_EQ(run(gather), 0) << text();
  EXPECT_THAT(run({"ranpool", "check", path("run")}), testing::AnyOf(0, 1)) << text();
  const nlohmann::json report = json("run/report.json");
  for (const char* promise : {"one_outcome", "two_copies", "in_order", "downlink"}) {
    EXPECT_EQ(report["promises"][promise], true) << text();
  }
  EXPECT_EQ(report["drained"], true);
  EXPECT_GT(report["uplink"]["acked"], 100);
  EXPECT_EQ(report["failovers"].size(), 2);
  // Both came back as members: their peers heard them, and did not take them for replays.
  const std::vector<ClockOffset> clocks = read_run_facts(path("run")).clocks;
  EXPECT_EQ(std::ranges::count_if(
                clocks, [](const ClockOffset& clock) { return clock.node.kind() == NodeKind::kServer; }),
            5);
}

TEST_F(ByHandTest, EveryServerLosesPowerWhileTheUpperLayersAreStopped) {
  ASSERT_NO_FATAL_FAILURE(start_in_time([&] { start_every_node(); }));
  const std::array servers = {NodeId::server(0), NodeId::server(1), NodeId::server(2)};
  // A site serves only once its upper node has welcomed it.
  sleep_until(millis(30));
  children.erase(NodeId::upper(0));
  // The traffic has ended, and so nothing is within the bound.
  let_run_until(millis(270));
  for (const NodeId server : servers) children.erase(server);
  ASSERT_EQ(run({"ranpool", "server", path("server-0"), "0", "--keys", path("keys"), "--dry-run"}), 0);
  EXPECT_THAT(text(), HasSubstr("MB to restore"));
  for (const NodeId server : servers) {
    fs::remove(path(server.name()) + "/" + kStateFile);
    start(server);
  }
  start(NodeId::upper(0));
  EXPECT_TRUE(eventually([&] {
    // A site counts more blocks as created than acknowledged until the application has synced them all.
    return std::ranges::all_of(std::array{"site-0", "site-1"}, [&](const char* name) {
      const ProcessFacts facts = read_process_facts(path(name)).at(0);
      return facts.blocks_created == facts.blocks_acked;
    });
  }));
  stop_all();

  Words gather = {"ranpool", "gather", "--out", path("run")};
  for (const auto& entry : book.nodes) gather.push_back(path(entry.first.name()));
  ASSERT_EQ(run(gather), 0) << text();
  EXPECT_THAT(run({"ranpool", "check", path("run")}), testing::AnyOf(0, 1)) << text();
  const nlohmann::json report = json("run/report.json");
  for (const char* promise : {"one_outcome", "two_copies", "in_order"}) {
    EXPECT_EQ(report["promises"][promise], true) << text();
  }
  EXPECT_EQ(report["power_cuts"]["count"], 1);
  EXPECT_GT(report["uplink"]["delivered"], 100);
  EXPECT_EQ(report["uplink"]["delivered"], report["uplink"]["acked"]);
}

TEST_F(ByHandTest, WrongForgedAndReplayedDatagramsAreCountedAndDropped) {
  configure();
  const NodeId server = NodeId::server(0);
  start(server);
  // Its first heartbeat shows that it has begun to listen.
  ASSERT_TRUE(eventually([&] { return recv(sockets.at(NodeId::server(1)).number(), nullptr, 0, 0) >= 0; }));

  const NodeId own = NodeId::site(0);
  const NodeId other = NodeId::site(1);
  const node::Key key = daemon::read_keys(std::array{fs::path(path("keys/site-0"))}, std::array{own}, 2)
                            .bound_to(book.epoch)
                            .sites.at(0);
  node::Sealer rooftop(node::Keyring{.pool = key, .sites = {{0, key}, {1, key}}});
  protocol::Settings settings = read_scenario(path("pool")).settings;
  daemon::take_from_book(settings, book);
  const auto sealed = [&](NodeId from, NodeId to, Nanos sent) {
    test::Buffer bytes(node::kEnvelopeBytes + node::kTagBytes);
    node::write_envelope({from, to, {}, 1, protocol::fingerprint_of(settings), sent}, bytes);
    EXPECT_TRUE(rooftop.seal(bytes));
    return bytes;
  };
  const auto send = [&](const test::Buffer& bytes) {
    const sockaddr_in to = book.nodes.at(server).native();
    sendto(sockets.at(own).number(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&to),
           sizeof to);
  };

  const test::Buffer genuine = sealed(own, server, 0);
  send(genuine);
  send(sealed(own, server, millis(2560)));
  send(genuine);

  test::Buffer damaged = sealed(own, server, millis(2561));
  damaged.back() ^= 1;
  for (const test::Buffer& bad : {damaged, test::Buffer(300, 0xAB), sealed(other, server, 0),
                                  sealed(NodeId::server(1), server, 0), sealed(own, NodeId::server(2), 0)}) {
    send(bad);
  }
  settings.deadline = micros(3000);
  send(sealed(own, server, millis(2562)));

  EXPECT_TRUE(eventually([&] {
    return text("server-0.log").find("from site-0: its harq.deadline_us is 3000, and ours is 2000") !=
           std::string::npos;
  })) << text("server-0.log");
  stop_all();
  const ProcessFacts facts = read_process_facts(path("server-0")).at(0);
  EXPECT_EQ(facts.counters.at("rejected_datagrams"), 5);
  EXPECT_EQ(facts.counters.at("replayed_datagrams"), 1);
  EXPECT_EQ(facts.counters.at("mismatched_datagrams"), 1);
  EXPECT_EQ(facts.counters.at("datagrams_in"), 3);
  EXPECT_THAT(facts.heard, testing::ElementsAre(testing::Field(&live::Senders::Heard::sender, own)));
}

TEST_F(ByHandTest, APoolWithTheSameKeyFilesAndAnotherEpochIsNotHeardAndIsNamed) {
  configure();
  start(NodeId::server(0));
  live::AddressBook earlier = book;
  --earlier.epoch;
  live::write_address_book(path("pool/network.yaml"), earlier);
  start(NodeId::server(1));
  for (const char* log : {"server-0.log", "server-1.log"}) {
    EXPECT_TRUE(eventually([&] { return text(log).find("its epoch_ns differs") != std::string::npos; }))
        << text(log);
  }
  stop_all();
  // Not even the filter of replays, which comes before the settings are compared.
  EXPECT_EQ(read_process_facts(path("server-0")).at(0).counters.at("datagrams_in"), 0);
}

// Dry runs only, so nothing binds or sends to these addresses, which are reserved for documentation.
TEST_F(ByHandTest, APlantedBugCanBeNeitherConfiguredNorStarted) {
  constexpr const char* kBug = "planted_bug=ack_before_copy";
  EXPECT_EQ(run({"ranpool", "configure", scenario, "--out", path("refused"), "--set", kBug}), 2);
  EXPECT_THAT(text(), HasSubstr("cannot be deployed"));
  configure();
  const std::string file = path("pool/scenario.yaml");
  save_scenario(load_scenario(file, {kBug}), file);
  Words start = {"ranpool", "server", path("pool"), "0", "--keys", path("keys"), "--dry-run"};
  for (int with_dry_run = 1; with_dry_run >= 0; --with_dry_run, start.pop_back()) {
    EXPECT_EQ(run(start), 2);
    EXPECT_THAT(text(), HasSubstr("cannot be deployed"));
  }
}

TEST_F(ByHandTest, OtherAddressesThanLoopbackNeedPrivateKeys) {
  const auto configure_for = [&](const std::string& site_host) {
    return run({"ranpool", "configure", scenario, "--out", path("pool"), "--force", "--servers",
                "203.0.113.1,203.0.113.4", "--sites", site_host, "--uppers", "203.0.113.3", "--no-switch"});
  };
  ASSERT_EQ(configure_for("203.0.113.2"), 0) << text();
  Words dry_run = {"ranpool", "site", path("pool"), "1", "--dry-run"};
  EXPECT_EQ(run(dry_run), 2);
  EXPECT_THAT(text(), HasSubstr("ranpool keygen"));

  ASSERT_EQ(run({"ranpool", "keygen", "--out", path("keys"), "--sites", "2"}), 0);
  fs::remove(path("keys/master"));
  dry_run.insert(dry_run.end(), {"--keys", path("keys")});
  EXPECT_EQ(run(dry_run), 2) << text();
  EXPECT_THAT(
      text(),
      HasSubstr("the keys are in order, but this host has no interface with the address of 203.0.113.2"));
  EXPECT_FALSE(fs::exists(path("pool") + "/" + kStateFile));

  fs::permissions(path("keys/site-1"), fs::perms::others_read, fs::perm_options::add);
  EXPECT_EQ(run(dry_run), 2);
  EXPECT_THAT(text(), HasSubstr("chmod"));

  ASSERT_EQ(configure_for("localhost"), 0);
  EXPECT_EQ(run(dry_run), 2);
  EXPECT_THAT(text(), HasSubstr("other machines cannot reach it"));
  EXPECT_EQ(configure_for("roof: {a"), 2);
}

}  // namespace
}  // namespace ranpool::rig
