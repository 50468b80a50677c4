#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>
#include <regex>

#include "daemon/state_file.h"
#include "released/released.h"
#include "rig/gather/process_facts.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// Today's nodes in the folder that those of a release left, at ports that are free here.
class Upgrade : public Released {
 protected:
  using Released::Released;

  void start_all(std::optional<live::WallNanos> epoch) {
    book = live::read_address_book(path("by-hand/network.yaml"));
    book.epoch = epoch.value_or(book.epoch);
    book.switch_uplink.clear();
    book.switch_downlink.clear();
    for (auto& [id, address] : book.nodes) address = hold_port(id);
    live::write_address_book(path("by-hand/network.yaml"), book, {});
    fs::remove(path("by-hand/pool-map.json"));
    fs::rename(path("by-hand/node-keys"), path("keys"));
    for (const auto& [node, address] : book.nodes) {
      fs::create_directory_symlink(path("by-hand"), path(node.name()));
      start(node);
    }
  }
  /// Under the release's own map, in which a spare has joined.
  void start_those_in_the_map(NodeId joined, const std::vector<int>& servers) {
    for (auto& [id, address] : book.nodes) address = hold_port(id);
    live::write_address_book(path("by-hand/network.yaml"), book, {});
    const std::string address = fmt::format("127.0.0.1:{}", hold_port(joined).port);
    for (const std::string name : {"by-hand/pool-map.json", "by-hand/joined.json"}) {
      Json map = json(name);
      map["addresses"][joined.name()] = address;
      std::ofstream(path(name)) << map;
    }
    fs::rename(path("by-hand/node-keys"), path("keys"));
    std::vector nodes = {joined, NodeId::site(0), NodeId::site(1), NodeId::upper(0)};
    for (const int server : servers) nodes.push_back(NodeId::server(server));
    for (const NodeId node : nodes) {
      fs::create_directory_symlink(path("by-hand"), path(node.name()));
      start(node);
    }
  }
  /// Spools deliver without the sites. One that is stopped before it has joined, with third copies that it
  /// cannot know to be synced, rightly exits with 1.
  void await_safe_sites() const {
    for (const NodeId site : {NodeId::site(0), NodeId::site(1)}) {
      ASSERT_TRUE(
          test::eventually([&] { return text(site.name() + ".log").find(" is up ") != std::string::npos; }));
      const live::Descriptor file = open_state();
      const daemon::NodeMemory memory(file);
      const node::Counters& counters = memory.counters(site);
      EXPECT_TRUE(test::eventually([&] {
        return counters.get(node::Counter::joining) == 0 && counters.get(node::Counter::unsafe_users) == 0;
      })) << text(site.name() + ".log");
    }
  }
  /// Returns the history, as `output`.
  void stop_after_deliveries(std::uint64_t count) {
    EXPECT_TRUE(test::eventually([&] {
      return std::ranges::any_of(read_process_facts(path("by-hand")),
                                 [&](const ProcessFacts& facts) { return facts.blocks_delivered >= count; });
    }));
    statuses = stop_together();
    ASSERT_EQ(run({"ranpool", "history", path("by-hand")}), 0) << text();
  }

  void unpack_state() const {
    EXPECT_EQ(run({"tar", "-xf", path("by-hand-state.tar.gz"), "-C", path("by-hand")}), 0) << text();
  }

  /// As if the release had just written it on this host.
  void adopt_state(live::WallNanos epoch) const {
    unpack_state();
    const live::Descriptor file = open_state();
    const daemon::Stamp then = daemon::Stamp::of(file);
    daemon::Stamp here = daemon::stamp_for(epoch);
    here.format = then.format;
    here.table = then.table;
    here.write_to(file);
  }
  live::Descriptor open_state() const {
    return live::Descriptor(open(path("by-hand/node-state").c_str(), O_RDWR | O_CLOEXEC));
  }

  std::map<NodeId, int> statuses;
};

TEST_F(Upgrade, AConfiguredFolderCarriesTraffic) {
  for (const char* output : {"history", "facts", "spool"}) fs::remove_all(path("by-hand/") + output);
  // The release's traffic lasts 1.2 s on the wall, which a slow start or one stall of the host can take.
  folder.write("by-hand/scenario.yaml", std::regex_replace(text("by-hand/scenario.yaml"),
                                                           std::regex("duration_s: .*"), "duration_s: 60"));
  start_all(live::wall_now() + 3 * live::kWallSecond);
  EXPECT_TRUE(test::eventually([&] {
    return std::ranges::count_if(read_process_facts(path("by-hand")), [](const ProcessFacts& facts) {
             return facts.nodes.front().kind() == NodeKind::kSite && facts.counters.at("slots_aired") > 0;
           }) == 2;
  })) << text("site-0.log");
  stop_after_deliveries(10);
  EXPECT_THAT(statuses, testing::Each(testing::Pair(testing::_, 0)));
  EXPECT_THAT(text(), HasSubstr(R"("ev":"air")"));
}

TEST_F(Upgrade, OfTheFirstReleasesStateIsRefusedOnceThePoolHasGrown) {
  unpack_state();
  const Words upgrade = {"ranpool", "upgrade", path("by-hand")};
  const std::string yaml = text("by-hand/scenario.yaml");
  const std::string network = text("by-hand/network.yaml");
  for (const auto& [before, after, added] :
       {std::array<std::string, 3>{"servers: 3", "servers: 4", "server-3"},
        {"sites: 2", "sites: 3", "site-2"}}) {
    std::ofstream(path("by-hand/scenario.yaml"))
        << std::string(yaml).replace(yaml.find(before), before.size(), after);
    std::ofstream(path("by-hand/network.yaml")) << network << "  " << added << ": 127.0.0.1:27108\n";
    EXPECT_EQ(run(upgrade), 2) << after;
    EXPECT_THAT(text(), HasSubstr("with other sizes"));
  }
  std::ofstream(path("by-hand/scenario.yaml")) << yaml;
  std::ofstream(path("by-hand/network.yaml")) << network;
  EXPECT_EQ(run(upgrade), 0) << text();
  EXPECT_THAT(text(), HasSubstr("node-state: upgraded"));
}

/// With 0.1.0's state, or as after a reboot.
class UpgradeOfSpools : public Upgrade, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(State, UpgradeOfSpools, testing::Bool());

TEST_P(UpgradeOfSpools, EveryBlockIsDelivered) {
  if (live::wall_now() < live::read_address_book(path("by-hand/network.yaml")).epoch)
    GTEST_SKIP() << "this host's clock is before the spools' slot 0";
  if (GetParam()) unpack_state();
  start_all({});
  const Blocks acked = blocks("by-hand.jsonl", "end", "acked");
  stop_after_deliveries(acked.size());
  EXPECT_EQ(blocks("output", "ev", "deliver"), acked);
  EXPECT_EQ(blocks("output", "end", "acked"), acked) << "the old history goes on in the new";
  if (!GetParam()) return;
  // 0.1.0 left no ledger, so the new one pages that it began empty. Nothing else may be amiss.
  EXPECT_EQ(statuses[NodeId::upper(0)], 1);
  std::ifstream log(path("upper-0.log"));
  std::vector<std::string> alarms;
  for (std::string line; std::getline(log, line);) {
    if (line.find(" critical ") != std::string::npos || line.find("has not synced") != std::string::npos)
      alarms.push_back(line);
  }
  EXPECT_FALSE(alarms.empty());
  EXPECT_THAT(alarms, testing::Each(HasSubstr("whose ledger has gone back"))) << "no user is cut short";
}

class UpgradeOfState : public Upgrade {
 protected:
  UpgradeOfState() : Upgrade("0.2.0") { adopt_state(epoch); }

  live::WallNanos epoch = live::wall_now() - 20 * live::kWallSecond;
};

// The pool has no spool, and all of its servers have stopped.
TEST_F(UpgradeOfState, TheOnlyCopiesOfBlocksAndTheCountersAreKept) {
  const Blocks acked = blocks("by-hand.jsonl", "end", "acked");
  ASSERT_GT(acked.size(), blocks("by-hand.jsonl", "ev", "deliver").size() + 50);
  const std::int64_t heard = json("by-hand/facts/site-0.1.json")["counters"]["acked"];
  start_all(epoch);
  await_safe_sites();
  stop_after_deliveries(acked.size());
  EXPECT_THAT(statuses, testing::Each(testing::Pair(testing::_, 0)));
  // What the application had not synced when it was killed comes again.
  const Blocks delivered = blocks("output", "ev", "deliver");
  EXPECT_EQ(std::set(delivered.begin(), delivered.end()), std::set(acked.begin(), acked.end()));
  const live::Descriptor file = open_state();
  EXPECT_EQ(daemon::NodeMemory(file).counters(NodeId::site(0)).get(node::Counter::acked), heard);
}

TEST_F(UpgradeOfState, IsRefusedWhileTheReleaseHasItMapped) {
  const Words upgrade = {"ranpool", "upgrade", path("by-hand")};
  live::AddressBook then = live::read_address_book(path("by-hand/network.yaml"));
  then.epoch = epoch;
  live::write_address_book(path("by-hand/network.yaml"), then, {});
  {
    const live::Mapping running(daemon::PartTable::kPageBytes, open_state());
    EXPECT_EQ(run(upgrade), 2);
    EXPECT_THAT(text(), HasSubstr("is in use"));
  }
  EXPECT_EQ(run(upgrade), 0);
  EXPECT_THAT(text(), HasSubstr("node-state: upgraded"));
}

/// With 0.3.0's state, or as after a reboot.
class UpgradeOfUsersAside : public Upgrade, public testing::WithParamInterface<bool> {
 protected:
  UpgradeOfUsersAside() : Upgrade("0.3.0") {}

  static constexpr NodeId kJoined = NodeId::server(4);
};
INSTANTIATE_TEST_SUITE_P(State, UpgradeOfUsersAside, testing::Bool());

TEST_P(UpgradeOfUsersAside, TheirLastBlocksAreDeliveredAndTheyEnd) {
  book = live::read_address_book(path("by-hand/network.yaml"));
  if (live::wall_now() < book.epoch) GTEST_SKIP() << "this host's clock is before the spools' slot 0";
  if (GetParam()) adopt_state(book.epoch);
  const Blocks acked = blocks("by-hand.jsonl", "end", "acked");
  ASSERT_GT(acked.size(), blocks("by-hand.jsonl", "ev", "deliver").size() + 5);
  start_those_in_the_map(kJoined, {0, 1, 3});

  const auto has_ended = [&](UserId user) {
    return std::ranges::any_of(lines("output"), [&](const Json& line) {
      return line.value("ev", "") == "end" && line["user"] == user;
    });
  };
  EXPECT_TRUE(test::eventually([&] {
    return run({"ranpool", "history", path("by-hand")}) == 0 &&
           std::ranges::all_of(std::array<UserId, 4>{0, 1, 2, 3}, has_ended);
  })) << text("upper-0.log");
  stop_after_deliveries(1);
  const Blocks delivered = blocks("output", "ev", "deliver");
  EXPECT_EQ(std::set(delivered.begin(), delivered.end()), std::set(acked.begin(), acked.end()));
  // Only what the application had not synced when it was killed comes again.
  for (const auto& block : acked) {
    if (std::get<Seq>(block) != 0) continue;
    EXPECT_EQ(delivered.count(block), 1);
  }
}

TEST_P(UpgradeOfUsersAside, AskHowManySitesThereWereIfThePoolHasGrownInTheSameStop) {
  const std::string yaml = text("by-hand/scenario.yaml");
  std::ofstream(path("by-hand/scenario.yaml"))
      << std::string(yaml).replace(yaml.find("sites: 2"), 8, "sites: 3");
  std::ofstream(path("by-hand/network.yaml"), std::ios::app) << "  - site-2\n";
  if (GetParam()) fs::remove_all(path("by-hand/facts"));
  const Words dry_run = {"ranpool", "upper", path("by-hand"), "0", "--dry-run"};
  ASSERT_EQ(run(dry_run), 2) << text();
  const std::string refusal = text();
  std::smatch asked;
  ASSERT_TRUE(std::regex_search(refusal, asked, std::regex(R"((\d+\.spool) for 2)"))) << refusal;
  std::ofstream(path("by-hand/spool/upper-0/" + asked.str(1))).flush();
  EXPECT_EQ(run(dry_run), 0) << text();
}

/// What is left of a pool of 0.6.0 whose nodes were all killed.
enum class Left : std::uint8_t { kAll, kDisks, kState };
class UpgradeOfCursors : public Upgrade, public testing::WithParamInterface<Left> {
 protected:
  UpgradeOfCursors() : Upgrade("0.6.0") {}

  /// Its clocks count from their host's boot. On a host that has been up for less time, slot 0 is yet to
  /// come.
  void move_clocks_to_this_boot() const {
    const live::Descriptor file = open_state();
    const daemon::NodeMemory memory(file);
    const live::Timebase timebase(book.epoch, book.time_scale);
    const Nanos steady_at_slot_0 = timebase.steady_lead();
    const Nanos ahead = memory.control(NodeId::upper(0)).clock.at(steady_at_slot_0);
    for (const NodeId node : {NodeId::server(0), NodeId::server(1), NodeId::server(2), NodeId::server(3),
                              NodeId::site(0), NodeId::site(1), NodeId::upper(0)}) {
      node::AirClock& clock = memory.control(node).clock;
      ASSERT_TRUE(node::AirClock::is_set(clock.at(steady_at_slot_0))) << node.name();
      clock.step(-ahead);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Left, UpgradeOfCursors, testing::Values(Left::kAll, Left::kDisks, Left::kState));

TEST_P(UpgradeOfCursors, EveryBlockBeyondThemIsDeliveredAndNoCountChangesItsName) {
  book = live::read_address_book(path("by-hand/network.yaml"));
  if (live::wall_now() < book.epoch) GTEST_SKIP() << "this host's clock is before the spools' slot 0";
  if (GetParam() != Left::kDisks) {
    adopt_state(book.epoch);
    ASSERT_NO_FATAL_FAILURE(move_clocks_to_this_boot());
  }
  for (int server = 0; server < 4 && GetParam() == Left::kState; ++server)
    fs::remove(path(fmt::format("by-hand/spool/server-{}/0.spool", server)));
  const Blocks acked = blocks("by-hand.jsonl", "end", "acked");
  ASSERT_GT(acked.size(), blocks("by-hand.jsonl", "ev", "deliver").size() + 30);
  start_those_in_the_map(NodeId::server(3), {0, 1, 2});

  EXPECT_TRUE(test::eventually([&] {
    return run({"ranpool", "history", path("by-hand")}) == 0 &&
           std::ranges::all_of(acked, [delivered = blocks("output", "ev", "deliver")](const auto& block) {
             return delivered.contains(block);
           });
  })) << text("upper-0.log");
  if (GetParam() != Left::kDisks) await_safe_sites();
  stop_after_deliveries(1);
  const Blocks delivered = blocks("output", "ev", "deliver");
  for (const auto& block : acked) {
    if (std::get<Seq>(block) != 0) continue;
    EXPECT_EQ(delivered.count(block), 1) << "the cursors were not imported";
  }
  if (GetParam() == Left::kDisks) return;
  EXPECT_THAT(statuses, testing::Each(testing::Pair(testing::_, 0))) << text("upper-0.log");
  const live::Descriptor file = open_state();
  const daemon::NodeMemory memory(file);
  const node::Counters& counters = memory.counters(NodeId::upper(0));
  EXPECT_GE(counters.get(node::Counter::delivered), acked.size());
  for (const auto alarm :
       {node::Counter::lost_blocks, node::Counter::missing_blocks, node::Counter::earlier_blocks,
        node::Counter::ledgers_behind, node::Counter::users_disowned})
    EXPECT_EQ(counters.get(alarm), 0);
}

}  // namespace
}  // namespace ranpool::rig
