#include <sys/socket.h>

#include "daemon/state_file.h"
#include "rig/launch/cores.h"
#include "rig/launch/deployment.h"
#include "rig/operate/by_hand.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using test::eventually;
using testing::HasSubstr;

class Guards : public ByHandTest {
 protected:
  int dry_run(const std::string& machine) const {
    return run({"ranpool", "site", path(machine), "0", "--keys", path("keys"), "--dry-run"});
  }
  void replace_in(const std::string& file, const std::string& from, const std::string& to) const {
    std::string all = text(file);
    folder.write(file, all.replace(all.find(from), from.size(), to));
  }
  void wait_for_log(NodeId node, const std::string& words) const {
    EXPECT_TRUE(eventually([&] { return text(node.name() + ".log").find(words) != std::string::npos; }))
        << text(node.name() + ".log");
  }
  live::Descriptor connect_to(NodeId node) const {
    live::Descriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address = book.nodes.at(node).native();
    EXPECT_EQ(connect(client.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    return client;
  }
  /// As much as comes in 10 s.
  std::string scrape(NodeId node) const {
    const live::Descriptor client = connect_to(node);
    const timeval limit{10, 0};
    setsockopt(client.number(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    const std::string_view request = "GET /metrics HTTP/1.0\r\n\r\n";
    send(client.number(), request.data(), request.size(), 0);
    std::string reply(1 << 20, 0);
    reply.resize(std::max<ssize_t>(recv(client.number(), reply.data(), reply.size(), MSG_WAITALL), 0));
    return reply;
  }

  static constexpr NodeId kSite = NodeId::site(0);
};

TEST_F(Guards, AStaleStateIsReplacedButOneThatAMistakeWouldLoseIsKept) {
  configure();
  start(kSite);
  wait_for_log(kSite, "is up");
  children.clear();
  ASSERT_EQ(dry_run("site-0"), 0) << text();
  EXPECT_THAT(text(), HasSubstr("node-state, "));

  replace_in("site-0/scenario.yaml", "users: 64", "users: 640");
  {
    const live::Descriptor in_use = daemon::open_if_there(path("site-0/node-state"));
    const daemon::NodeMemory memory(in_use);
    memory.counters(kSite).set(node::Counter::acked, 1);
    EXPECT_EQ(dry_run("site-0"), 2);
    EXPECT_THAT(text(), HasSubstr("Put the scenario back"));
    // With no ACK it has no copy to lose, but the file stays for the others that use it.
    memory.counters(kSite).set(node::Counter::acked, 0);
    EXPECT_EQ(dry_run("site-0"), 0);
    EXPECT_THAT(text(), testing::Not(HasSubstr("in place of one")));
  }
  EXPECT_EQ(dry_run("site-0"), 0);
  EXPECT_THAT(text(), HasSubstr("in place of one left from a start with other sizes"));

  replace_in("site-0/network.yaml", std::to_string(book.epoch), std::to_string(book.epoch + 1));
  {
    const std::ifstream in_use(path("site-0/node-state"));
    EXPECT_EQ(dry_run("site-0"), 2);
    EXPECT_THAT(text(), HasSubstr("is of a pool with epoch_ns " + std::to_string(book.epoch)));
  }
  // This site has had no ACK.
  EXPECT_EQ(dry_run("site-0"), 0);
  EXPECT_THAT(text(), HasSubstr("in place of one left from a pool with another epoch_ns"));
  start(kSite);
  wait_for_log(kSite, "starting as after a reboot");
  stop_all();
}

TEST_F(Guards, AStateThatCannotBeOpenedIsNotTakenForNone) {
  configure();
  fs::create_symlink("node-state", path("pool/node-state"));
  EXPECT_EQ(dry_run("pool"), 2);
  EXPECT_THAT(text(), HasSubstr("cannot open"));
}

TEST_F(Guards, UnderDpdkTheFolderHasNoKeysAndANodeNeedsThem) {
  ASSERT_EQ(run({"ranpool", "configure", scenario, "--out", path("pool"), "--no-switch", "--set",
                 "fronthaul.transport=dpdk"}),
            0)
      << text();
  EXPECT_FALSE(fs::exists(path("pool/node-keys")));
  // As earlier releases left it.
  ASSERT_EQ(run({"ranpool", "keygen", "--out", path("pool/node-keys"), "--sites", "2"}), 0);
  EXPECT_EQ(run({"ranpool", "server", path("pool"), "0", "--dry-run"}), 2);
  EXPECT_THAT(text(), HasSubstr("--keys"));
}

TEST_F(Guards, MulticastMayNotTakeThePortOfAnyNodeOnAServersHost) {
  EXPECT_EQ(run({"ranpool", "configure", scenario, "--out", path("pool"), "--no-switch", "--servers",
                 "203.0.113.1,203.0.113.2", "--sites", "203.0.113.3", "--uppers", "203.0.113.1",
                 "--multicast", "239.192.0.0:21004"}),
            2);
  EXPECT_THAT(text(), HasSubstr("upper-0 listens on port 21004"));
}

TEST_F(Guards, AnUpperNodeThatHasNoCursorsYetIsNotAddedToAPool) {
  configure();
  replace_in("pool/scenario.yaml", "uppers: 1", "uppers: 2");
  replace_in("pool/network.yaml", "nodes:", "nodes:\n  upper-1: localhost:1");
  ASSERT_EQ(run({"ranpool", "upgrade", path("pool")}), 0) << text();
  EXPECT_EQ(run({"ranpool", "upper", path("pool"), "1", "--keys", path("keys"), "--dry-run"}), 2);
  EXPECT_THAT(text(), HasSubstr("began with pool.uppers: 1"));
}

TEST_F(Guards, ForceRemovesOnlyWhatARunWrote) {
  const Words simulate = {"ranpool",          "simulate", scenario, "--set",
                          "duration_s=0.005", "--force",  "--out",  path("out")};
  ASSERT_EQ(run(simulate), 0) << text();
  const std::string notes = folder.write("out/history/notes.txt", "mine");
  ASSERT_EQ(run(simulate), 0) << text();
  EXPECT_TRUE(fs::exists(notes));

  fs::copy_file(scenario, path("scenario.yaml"));
  EXPECT_EQ(run({"ranpool", "simulate", path("scenario.yaml"), "--force", "--out", path("")}), 2);
  EXPECT_EQ(text("scenario.yaml"), text("test.yaml"));

  configure();
  EXPECT_EQ(run({"ranpool", "simulate", scenario, "--force", "--out", path("pool")}), 2);
  EXPECT_THAT(text(), HasSubstr("not even --force"));
}

TEST_F(Guards, ANewMachineNeedsNoStateFolderButItsParent) {
  configure();
  Words words = {"ranpool", "site", path("pool"), "0", "--keys", path("keys"), "--state", path("new/state")};
  EXPECT_EQ(run(words), 2);
  words.back() = path("state");
  release_port(kSite);
  children.try_emplace(kSite, command(words, "site-0.log"));
  wait_for_log(kSite, "is up");
  stop_all();
  EXPECT_TRUE(fs::exists(path("state/node-state")));
}

TEST_F(Guards, ANodeWhoseMetricsPortIsTakenServesAndTakesItLater) {
  configure();
  {
    const live::Descriptor other(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address = book.nodes.at(kSite).native();
    ASSERT_EQ(bind(other.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    start(kSite);
    wait_for_log(kSite, "is that TCP port taken?");
    wait_for_log(kSite, "is up");
  }
  wait_for_log(kSite, "serves metrics on");
  EXPECT_THAT(scrape(kSite), HasSubstr("ranpool_"));
  stop_all();
}

TEST_F(Guards, AFullStateFolderFailsADryRun) {
  if (run({"unshare", "--map-root-user", "--mount", "true"}) != 0) GTEST_SKIP() << text();
  configure();
  fs::create_directory(path("state"));
  EXPECT_EQ(run({"unshare", "--map-root-user", "--mount", "sh", "-c",
                 R"(mount -t tmpfs -o size=64k none "$0" && exec "$@" --state "$0")", path("state"),
                 RANPOOL_PROGRAM, "site", path("pool"), "0", "--keys", path("keys"), "--dry-run"}),
            2);
  EXPECT_THAT(text(), HasSubstr("MB left"));
}

TEST_F(Guards, WithItsHistoryOffANodeWritesNoRecords) {
  configure();
  replace_in("pool/scenario.yaml", "mb: auto", "mb: off");
  start(kSite);
  wait_for_log(kSite, "is up");
  stop_all();
  EXPECT_FALSE(fs::exists(path("site-0/history")));
  EXPECT_FALSE(fs::exists(path("site-0/facts")));
}

TEST_F(Guards, AHistoryLeavesTheSpoolsTheirRoom) {
  // Three of the largest spools, unless the disk has room even for those.
  if (fs::space(folder.path()).available > std::uintmax_t{192} << 30) GTEST_SKIP() << "the disk is too empty";
  configure();
  replace_in("pool/scenario.yaml", "  mb: 64", "  mb: 65536");
  start(kSite);
  wait_for_log(kSite, "kept for this host's spools");
  stop_all();
  EXPECT_FALSE(fs::exists(path("site-0/history/site-0")));
}

TEST_F(Guards, OnlyConfigureTakesARunWithNoEnd) {
  for (const char* command : {"run", "simulate"}) {
    EXPECT_EQ(run({"ranpool", command, scenario, "--out", path("out"), "--set", "duration_s=forever"}), 2);
    EXPECT_THAT(text(), HasSubstr("ranpool configure"));
  }
}

TEST_F(Guards, AnEventMayNotKeepARunWaitingLongAfterItsTraffic) {
  EXPECT_EQ(run({"ranpool", "simulate", scenario, "--out", path("out"), "--set",
                 "events=[{at_s: 0, do: pause, node: server-0, for_s: 86400}]"}),
            2);
  EXPECT_THAT(text(), HasSubstr("lower its for_s"));
}

TEST_F(Guards, ALimitOnAddressesIsNamed) {
#ifdef RANPOOL_SANITIZED
  GTEST_SKIP() << "a sanitizer cannot start under such a limit";
#endif
  EXPECT_EQ(run({"sh", "-c", R"(ulimit -v 2000000 && exec "$@")", "sh", RANPOOL_PROGRAM, "simulate",
                 "kestrel", "--out", path("out")}),
            3);
  EXPECT_THAT(text(), HasSubstr("ulimit -v"));
}

TEST_F(Guards, AnEditOfEitherConfigurationIsNeverIgnored) {
  configure();
  replace_in("pool/scenario.yaml", "users: 64", "users: 32");
  ASSERT_EQ(run({"ranpool", "upgrade", path("pool")}), 0) << text();
  EXPECT_THAT(text("pool/pool.yaml"),
              testing::AllOf(HasSubstr("users: 32"), testing::Not(HasSubstr("seed"))));
  replace_in("pool/pool.yaml", "users: 32", "users: 16");
  EXPECT_EQ(dry_run("pool"), 2);
  EXPECT_THAT(text(), HasSubstr("pool.yaml has been edited"));
}

TEST_F(Guards, OutputThatCannotBeWrittenIsAFailure) {
  EXPECT_EQ(run({"sh", "-c", R"("$0" scenario small >/dev/full)", RANPOOL_PROGRAM}), 3);
  EXPECT_THAT(text(), HasSubstr("cannot write"));
}

TEST_F(Guards, MetricsGiveTheVersionAndTheSparesWhileIdleClientsWait) {
  configure();
  install(kSite);
  ASSERT_EQ(run({"ranpool", "pool", "remove", "--force", path(kSite.name()), "server-2"}), 0) << text();
  start(kSite);
  wait_for_log(kSite, "with version ");
  // The spares are known only once the map has been read.
  ASSERT_TRUE(eventually([&] { return scrape(kSite).find("ranpool_spare{") != std::string::npos; }));
  std::vector<live::Descriptor> idle(20);
  for (live::Descriptor& client : idle) client = connect_to(kSite);
  const std::string reply = scrape(kSite);
  EXPECT_THAT(reply, HasSubstr(R"(ranpool_build_info{node="site-0")"));
  EXPECT_THAT(reply, HasSubstr(R"(ranpool_spare{spare="server-2"} 1)"));
  EXPECT_THAT(reply, HasSubstr(R"(ranpool_spare_address{address="127.0.0.1:)"));
  EXPECT_THAT(reply,
              HasSubstr(R"(ranpool_verdict_latency_seconds_bucket{kind="site",node="site-0",le="+Inf"} 0)"));
  EXPECT_THAT(text("pool/prometheus.yml"), HasSubstr("member: server-2"));
  stop_all();
}

TEST_F(Guards, TheLeastCpuQuotaIsFoundInEitherVersionOfCgroups) {
  const auto write = [&](const std::string& file, const std::string& content) {
    fs::create_directories(fs::path(path(file)).parent_path());
    folder.write(file, content);
  };
  write("proc/self/cgroup", "0::/a.slice/b.slice/c.scope\n");
  write("sys/fs/cgroup/a.slice/b.slice/c.scope/cpu.max", "max 100000\n");
  EXPECT_EQ(cpu_quota(folder.path()), std::nullopt);
  write("sys/fs/cgroup/a.slice/b.slice/cpu.max", "800000 100000\n");
  write("sys/fs/cgroup/a.slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(cpu_quota(folder.path()), 2.5);

  // A container, whose own group is the top of its mount.
  write("proc/self/cgroup", "5:cpuset:/x\n4:cpu,cpuacct:/docker/1f\n0::/docker/1f\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(cpu_quota(folder.path()), std::nullopt);
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "400000\n");
  EXPECT_EQ(cpu_quota(folder.path()), 4);
}

}  // namespace
}  // namespace ranpool::rig
