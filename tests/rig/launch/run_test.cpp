// The program itself, on two cores.
#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>

#include "live/address_book.h"
#include "rig/check/run_facts.h"
#include "rig/launch/child.h"
#include "rig/launch/deployment.h"
#include "support/loopback.h"
#include "support/running_time.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using node::Counter;
using test::eventually;

#ifdef RANPOOL_SANITIZED
constexpr const char* kTimeScale = "time_scale=100";
#else
constexpr const char* kTimeScale = "time_scale=auto";
#endif

// CTest plays the faults a second time with DPDK, where the build has it.
std::string transport() {
  const char* name = std::getenv("RANPOOL_TEST_TRANSPORT");  // NOLINT(concurrency-mt-unsafe)
  return name != nullptr ? name : "udp";
}

std::string contents(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

class RunTest : public testing::Test {
 protected:
  static Child::Command command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), RANPOOL_PROGRAM);
    std::vector<int> cpus = live::allowed_cpus();
    if (cpus.size() > 2) cpus.erase(cpus.begin(), cpus.end() - 2);
    return {arguments, {}, cpus};
  }

  static std::optional<int> status_of(Child& child) {
    return child.reap(true).value_or(Child::End{}).exit_status;
  }
  static std::optional<int> status_of(const Child::Command& to_run) {
    Child child(to_run);
    return status_of(child);
  }

  Child::Command play(const std::string& keys, const std::string& verb = "run") const {
    const fs::path file = folder.write(
        "test.yaml",
        "{sites: 2, carriers_per_site: 2, pool: {servers: 3, cores_per_server: 2}, " + keys + "}");
    return command(
        {verb, file, "--out", out, "--set", kTimeScale, "--set", "fronthaul.transport=" + transport()});
  }

  /// For a test that wants exit status 0. In so short a run that allows no late slot, so time is stretched
  /// until a host's stalls of some tens of milliseconds make none.
  Child::Command play_on_time(const std::string& keys, int time_scale = test::kOnTimeScale) const {
    Child::Command run = play(keys);
    run.arguments.insert(run.arguments.end(), {"--set", "time_scale=" + std::to_string(time_scale)});
    return run;
  }

  /// The run's nodes that exist, by their command lines.
  std::map<std::string, pid_t> nodes() const {
    std::map<std::string, pid_t> found;
    std::error_code gone;
    for (const auto& entry : fs::directory_iterator("/proc", gone)) {
      const std::string line = contents(entry.path() / "cmdline");
      if (line.find(out) != std::string::npos && line.find("--supervised") != std::string::npos) {
        found[line] = std::stoi(entry.path().filename());
      }
    }
    return found;
  }

  bool has_a_stopped_node() const {
    return std::ranges::any_of(nodes(), [](const auto& node) {
      return contents("/proc/" + std::to_string(node.second) + "/status").find("(stopped)") !=
             std::string::npos;
    });
  }

  nlohmann::json report() const { return nlohmann::json::parse(contents(out + "/report.json")); }

  void expect_safe() const {
    for (const char* promise : {"one_outcome", "two_copies", "in_order", "downlink"}) {
      EXPECT_EQ(report()["promises"][promise], true) << promise;
    }
    EXPECT_GT(report()["uplink"]["acked"], 100);
  }

  void TearDown() override { EXPECT_THAT(nodes(), testing::IsEmpty()); }

  TempDir folder;
  std::string out = folder.path() / "out";
};

TEST_F(RunTest, EveryKindOfNodeRebootsAndAllThatWasAcknowledgedIsDelivered) {
  status_of(
      play("duration_s: 0.3, events: [{at_s: 0.03, do: reboot, node: site-1, for_s: 0.02},"
           "{at_s: 0.08, do: reboot, node: upper-0, for_s: 0.06},"
           "{at_s: 0.13, do: reboot, node: servers, state: old, age_s: 0.01, for_s: 0.03},"
           "{at_s: 0.22, do: kill, node: server-2, for_s: 0.03}, {at_s: 0.24, do: reboot, node: server-2, "
           "for_s: 0.02}]"));
  expect_safe();
  EXPECT_EQ(report()["uplink"]["delivered"], report()["uplink"]["acked"]);
  const RunFacts facts = read_run_facts(out);
  EXPECT_TRUE(facts.drained);
  EXPECT_EQ(std::ranges::count(facts.faults, Event::Action::kReboot, &Fault::action), 6);
  EXPECT_GT(facts.counter(Counter::redecoded_blocks), 0) << "the old spools lack the newest blocks";
  EXPECT_GT(facts.counter(Counter::lives_raised), 0);
  EXPECT_FALSE(fs::exists(out + "/spool"));
}

TEST_F(RunTest, KeepsThePromisesAndDoesNotOverwriteItsResults) {
  Child::Command run = play_on_time("duration_s: 0.1");
  ASSERT_EQ(status_of(run), 0);
  expect_safe();
  const RunFacts facts = read_run_facts(out);
  EXPECT_TRUE(facts.drained);
  EXPECT_EQ(facts.counter(Counter::delivered), facts.counter(Counter::acked));
  EXPECT_EQ(facts.counter(Counter::rejected_datagrams), 0);
  EXPECT_EQ(facts.counters.at("unsent_datagrams"), 0);
  EXPECT_EQ(facts.counters.at("switch_unsent_datagrams"), 0);

  const std::string before = contents(out + "/report.json");
  EXPECT_EQ(status_of(run), 2);
  EXPECT_EQ(contents(out + "/report.json"), before);
  folder.write("out/notes.txt", "mine");
  run.arguments.insert(run.arguments.end(), {"--force", "--no-bundles", "--set", "seed=2"});
  EXPECT_EQ(status_of(run), 0);
  EXPECT_NE(contents(out + "/report.json"), before);
  EXPECT_EQ(contents(out + "/notes.txt"), "mine");
}

class FaultTest : public RunTest, public testing::WithParamInterface<const char*> {};

TEST_P(FaultTest, CostsNoRightAnswerAndThePoolDrains) {
  const std::string event = std::string("{at_s: 0.04, for_s: 0.03, do: ") + GetParam() + "}";
  EXPECT_THAT(status_of(play("duration_s: 0.12, events: [" + event + "]")), testing::AnyOf(0, 1));
  expect_safe();
  const RunFacts facts = read_run_facts(out);
  EXPECT_TRUE(facts.drained);
  EXPECT_GT(facts.time_scale, 1);
  ASSERT_EQ(facts.faults.size(), 1U);
  EXPECT_GE(facts.faults[0].start, millis(40));
  EXPECT_GE(facts.faults[0].end, millis(70));
  EXPECT_LT(facts.faults[0].end, kNever);
}

INSTANTIATE_TEST_SUITE_P(Events, FaultTest,
                         testing::Values("kill, node: busiest", "kill, node: site-1", "kill, node: upper-0",
                                         "kill, node: switch", "pause, node: server-0",
                                         "clock, node: server-1, offset_us: 700"));

// It runs no code of DPDK, so every build has it.
TEST_F(RunTest, TheRigsCardServesThroughACrashAndARestart) {
  Child::Command run = play("duration_s: 0.12, events: [{at_s: 0.04, for_s: 0.03, do: kill, node: busiest}]");
  run.arguments.insert(run.arguments.end(),
                       {"--set", "fronthaul.transport=dpdk", "--set", "fronthaul.driver=card"});
  EXPECT_THAT(status_of(run), testing::AnyOf(0, 1));
  expect_safe();
  EXPECT_EQ(report()["uplink"]["delivered"], report()["uplink"]["acked"]);
  EXPECT_TRUE(read_run_facts(out).drained);
}

// A build without DPDK refuses it too.
TEST_F(RunTest, RefusesMoreFramesThanMemifCanName) {
  Child::Command run = play("duration_s: 0.001");
  for (const char* key : {"fronthaul.transport=dpdk", "fronthaul.mtu=64000", "pool.servers=2",
                          "pool.cores_per_server=40", "pool.shards=40"})
    run.arguments.insert(run.arguments.end(), {"--set", key});
  EXPECT_EQ(status_of(run), 2);
}

TEST_F(RunTest, ADrainedServerIsStoppedAndReturns) {
  EXPECT_THAT(
      status_of(play("duration_s: 0.25, events: [{at_s: 0.02, do: drain, node: server-0, for_s: 0.2}]")),
      testing::AnyOf(0, 1));
  expect_safe();
  const RunFacts facts = read_run_facts(out);
  EXPECT_TRUE(facts.drained);
  EXPECT_EQ(facts.counters.at("drains_completed"), 1);
  EXPECT_EQ(facts.counter(Counter::out_of_service), 0);
}

TEST_F(RunTest, DamagedAndMisroutedDatagramsAreCountedAndDropped) {
  // A slot that the loss makes late is the rig's if a stall of 250 us falls in it, so that is made 0.2 s.
  EXPECT_EQ(
      status_of(play_on_time("duration_s: 0.1, events: [{at_s: 0.01, do: impair, links: all, loss: 0.01, "
                             "corrupt: 0.02, misroute: 0.02, duplicate: 0.02, jitter_us: 100}]",
                             800)),
      0);
  expect_safe();
  EXPECT_GT(read_run_facts(out).counter(Counter::rejected_datagrams), 10);
}

TEST_F(RunTest, TheDrainWaitsForANodeThatItsHostHoldsUp) {
#ifdef RANPOOL_SANITIZED
  GTEST_SKIP() << "under a sanitizer, time is stretched too far for a host to stall this long";
#endif
  // Four seconds, so that a stall of the host does not end the run before its node is stopped.
  Child::Command to_run = play("duration_s: 0.4");
  to_run.arguments.insert(to_run.arguments.end(), {"--set", "time_scale=10"});
  Child run(to_run);
  // Blocks are being delivered once its history grows.
  ASSERT_TRUE(eventually([&] { return contents(out + "/history/upper-0").size() > 4000; }));
  const std::map<std::string, pid_t> running = nodes();
  const auto upper = std::ranges::find_if(running, [](const auto& node) {
    return node.first.find(std::string("\0upper\0", 7)) != std::string::npos;
  });
  ASSERT_NE(upper, running.end());
  kill(upper->second, SIGSTOP);
  // The rest of the traffic, and over 0.3 s of air time.
  live::sleep_for(8 * live::kWallSecond);
  kill(upper->second, SIGCONT);
  EXPECT_THAT(status_of(run), testing::AnyOf(0, 1));
  expect_safe();
  EXPECT_TRUE(read_run_facts(out).drained);
}

TEST_F(RunTest, ABlockBehindOneThatIsNeverAcknowledgedIsDeliveredAndItsUserIsStuck) {
  // The fade outlasts the drain, and all but the first block decode in it.
  std::string rows = "slot,site,carrier,user,prbs,mcs\n10,0,0,0,8,27\n20,0,0,0,8,0\n";
  for (int row = 0; row < 120; ++row)
    rows += std::to_string(row / 4) + ",1,0," + std::to_string(row % 8) + ",8,0\n";
  folder.write("rows.csv", rows);
  EXPECT_EQ(status_of(play("duration_s: 0.05, traffic: {trace: rows.csv, snr_db: 28, downlink_load: 0}, "
                           "events: [{at_s: 0, do: fade, db: 25, for_s: 5}]")),
            1);
  expect_safe();
  EXPECT_EQ(report()["uplink"]["delivered"], 121);
  EXPECT_EQ(report()["stuck_users"]["count"], 1);
  EXPECT_FALSE(read_run_facts(out).drained);
}

class SignalTest : public RunTest, public testing::WithParamInterface<int> {};

TEST_P(SignalTest, LeavesNoProcessBehindNotEvenAStoppedOne) {
  Child run(play("duration_s: 100, events: [{at_s: 0.001, do: pause, node: server-0}]"));
  ASSERT_TRUE(eventually([this] { return has_a_stopped_node(); }));
  run.signal(GetParam());
  EXPECT_EQ(status_of(run), GetParam() == SIGKILL ? std::nullopt : std::optional(3));
  EXPECT_TRUE(eventually([this] { return nodes().empty(); }));
}

INSTANTIATE_TEST_SUITE_P(Signals, SignalTest, testing::Values(SIGINT, SIGKILL));

TEST_F(RunTest, ANodeThatDiesUnaskedEndsTheRun) {
  Child run(play("duration_s: 100"));
  ASSERT_TRUE(eventually([this] { return !nodes().empty(); }));
  kill(nodes().begin()->second, SIGKILL);
  EXPECT_EQ(status_of(run), 3);
}

TEST_F(RunTest, NodesStartedByHandFormAPool) {
  Child::Command configure = play("duration_s: 0.1", "configure");
  configure.arguments.insert(configure.arguments.end(), {"--start-in", "3"});
  ASSERT_EQ(status_of(configure), 0);
  EXPECT_EQ(status_of(command({"server", out, "3"})), 2);

  // Ports that are free now, in place of the fixed ones.
  const fs::path book_file = fs::path(out) / kAddressBookFile;
  live::AddressBook book = live::read_address_book(book_file);
  {
    std::deque<live::Socket> taken;
    for (auto& [id, address] : book.nodes) address = taken.emplace_back(test::hold_port()).address();
    book.switch_uplink = {taken.emplace_back(test::hold_port()).address()};
    book.switch_downlink = {taken.emplace_back(test::hold_port()).address()};
  }
  live::write_address_book(book_file, book);

  std::deque<Child> children;
  children.emplace_back(command({"switch", out}));
  for (const auto& [id, address] : book.nodes) {
    children.emplace_back(command({id.kind_name(), out, std::to_string(id.index())}));
  }
  EXPECT_EQ(status_of(command({"pool", "init", out, "--wait", "100"})), 0);
  test::let_run_until({book.epoch, book.time_scale}, millis(150));
  for (const Child& child : children) child.signal(SIGTERM);
  for (Child& child : children) EXPECT_EQ(status_of(child), 0);
  EXPECT_THAT(status_of(command({"check", out})), testing::AnyOf(0, 1));
  expect_safe();
}

}  // namespace
}  // namespace ranpool::rig
