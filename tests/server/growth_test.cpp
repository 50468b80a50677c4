// Whole pools that take another configuration while every cell has a block each way in every slot.
#include <gmock/gmock.h>

#include "config/shape.h"
#include "support/stage.h"

namespace ranpool::server {
namespace {

using node::Counter;
using protocol::Settings;

config::Deployment founding() {
  config::Deployment deployment;
  Settings& settings = deployment.settings = fake::small_pool();
  settings.sites = 4;
  settings.shards = 2;
  settings.time_scale = 50;
  settings.kept_bytes = 4 << 20;
  settings.held_bytes = 16 << 20;
  settings.site_shards = protocol::Placement(settings).shards();
  settings.may_grow = true;
  return deployment;
}

class Growth : public testing::TestWithParam<int> {
 protected:
  /// Less than the 30 ms for which a program's carriers are held back at this time scale.
  static constexpr Nanos kReadWithin = millis(20);

  Growth() {
    stage.logging = false;
    stage.admits = false;
    stage.tell = [](const protocol::Edition& /*later*/) {};
    start_the_rest(stage.settings);
    stage.run_for(millis(30));
    for (int site = 0; site < stage.settings.sites; ++site) load(site);
    stage.run_for(millis(10));
  }

  void start_the_rest(const Settings& settings) {
    for (const auto& [kind, count] : {std::pair{NodeKind::kServer, settings.servers},
                                      {NodeKind::kUpper, settings.uppers},
                                      {NodeKind::kSite, settings.sites}}) {
      for (int index = 0; index < count; ++index) {
        if (std::ranges::count(running, NodeId(kind, index)) == 0)
          stage.start(running.emplace_back(kind, index));
      }
    }
  }

  void load(int site) {
    widths[2 * site] = widths[2 * site + 1] = 4;
    stage.cell(site).before_plan = [this, site](Slot slot) {
      for (const int carrier : {2 * site, 2 * site + 1}) {
        if (widths[carrier] == 0) continue;
        const auto user = static_cast<UserId>(carrier * 4 + slot % 4);
        stage.cell(site).add(slot, user, stage.cell(site).next_seq(user), widths[carrier]);
        stage.application.add(carrier, slot + 4, user, 0, widths[carrier], 4);
      }
    };
  }

  void make_edition() {
    const Settings& last = editions.empty() ? stage.settings : editions.back().widest;
    config::Deployment applied = founding();
    shape = next_shape(shape, applied, wanted);
    lay_over(applied, shape, last.version + 1);
    stage.applied = &editions.emplace_back(applied.settings, last);
  }

  /// Each node reads it at a time of its own.
  void apply() {
    make_edition();
    std::ranges::sort(running, {}, [](NodeId node) { return mix(GetParam(), node.raw()); });
    for (const NodeId node : running) {
      stage.host(node).known_map().publish(editions.back());
      stage.run_for(kReadWithin / std::ssize(running));
    }
    stage.run_for(millis(35));
  }

  void apply_with(const std::vector<int>& first_sites) {
    wanted.inventory.sites.clear();
    for (int site = 0; site < 4; ++site) {
      wanted.inventory.sites.push_back({NodeId::site(site).name(), stage.settings.fibre_delay, {}});
      auto& carriers = wanted.inventory.sites.back().carriers;
      for (const int prbs : site == 0 ? first_sites : std::vector{273, 273}) carriers.push_back({{prbs}});
    }
    size_by_inventory(wanted);
    apply();
  }

  void expect_no_slot_missed() {
    widths.clear();
    stage.run_for(millis(20));
    std::size_t planned = 0;
    for (int site = 0; site < wanted.settings.sites; ++site) {
      const fake::Cell& cell = stage.cell(site);
      const auto acked = std::ranges::count(cell.ended, history::End::kAcked,
                                            [](const auto& one) { return one.outcome.end; });
      EXPECT_GT(cell.planned, 100U) << site;
      EXPECT_EQ(static_cast<std::size_t>(acked), cell.planned) << site;
      EXPECT_EQ(cell.aired.size(), cell.planned) << site;
      planned += cell.planned;
    }
    EXPECT_EQ(stage.application.delivered.size(), planned);
    for (const NodeId node : running)
      EXPECT_EQ(
          stage.counter(node, Counter::bad_messages) + stage.counter(node, Counter::mismatched_datagrams), 0)
          << node.name();
  }

  config::Deployment wanted = founding();
  config::Shape shape = shape_of(wanted);
  std::deque<protocol::Edition> editions;
  fake::Stage stage{wanted.settings};
  std::vector<NodeId> running;
  std::map<int, int> widths;  ///< of each carrier's blocks
};

TEST_P(Growth, NoCellMissesASlotWhileServersAndSitesAreAdded) {
  // Beyond eight, the link's dealers have another tier.
  wanted.settings.servers = 10;
  wanted.settings.sites = 10;
  apply();
  start_the_rest(wanted.settings);
  stage.run_for(millis(80));
  for (int site = 4; site < 10; ++site) load(site);
  stage.run_for(millis(30));
  stage.logging = true;
  stage.run_for(millis(1));
  for (int site = 0; site < 10; ++site)
    EXPECT_EQ(stage.sent<protocol::PlanHeader>(NodeId::site(site)).back().pair,
              editions.back().placement.pair(site));
  expect_no_slot_missed();
}

TEST_P(Growth, NoCellMissesASlotWhileAnotherIsNarrowedRemovedAndAdded) {
  apply_with({273, 24});
  widths[1] = 0;
  apply_with({273});
  // So that no node remembers the carrier.
  const Settings narrow = editions.back().exact;
  stage.applied = &editions.emplace_back(narrow, narrow);
  const auto loads = std::exchange(widths, {});
  stage.run_for(millis(20));
  running.clear();
  start_the_rest(narrow);
  stage.run_for(millis(80));
  widths = loads;
  apply_with({273, 51});
  widths[1] = 40;
  stage.run_for(millis(10));
  expect_no_slot_missed();
}

// O1253
TEST_P(Growth, AServerThatHasACellNarrowerCallsNothingMalformed) {
  const std::vector<NodeId> all = std::exchange(running, {});
  apply_with({273, 24});
  stage.start_servers();
  stage.run_for(millis(80));
  widths[1] = 40;
  stage.run_for(millis(10));
  std::vector<std::string> logged;
  for (const NodeId node : all) {
    EXPECT_EQ(stage.counter(node, Counter::bad_messages), 0) << node.name();
    std::ranges::copy(stage.host(node).logged, std::back_inserter(logged));
  }
  EXPECT_THAT(logged, testing::Contains(testing::HasSubstr("another version of the configuration")));
}

// Nodes read three versions when they please, and servers and the upper node restart with any of them.
TEST_P(Growth, EveryAcknowledgedBlockComesOnceThroughCrashesAndOldFolders) {
  Random random(GetParam());
  const auto draw = [&](std::size_t count) {
    return static_cast<std::size_t>(random.uniform() * static_cast<double>(count));
  };
  widths.clear();
  stage.run_for(millis(10));
  editions.emplace_back(stage.settings, stage.settings);
  for (const auto& [servers, sites] : {std::pair{5, 5}, {10, 6}}) {
    std::tie(wanted.settings.servers, wanted.settings.sites) = std::pair(servers, sites);
    make_edition();
    start_the_rest(wanted.settings);
    for (int site = 0; site < sites; ++site) {
      stage.cell(site).before_plan = [&cell = stage.cell(site), site](Slot slot) {
        const auto user = static_cast<UserId>(site * 8 + slot % 8);
        if (!cell.is_barred) cell.add(slot, user, cell.mark(user));
      };
    }
    stage.passes = [&](const fake::Packet& /*packet*/, NodeId /*to*/) { return draw(100) != 0; };
    for (int step = 0; step < 30; ++step) {
      const NodeId node = running[draw(running.size())];
      if (node.kind() != NodeKind::kSite && draw(2) == 0) {
        stage.applied = &editions[draw(editions.size())];
        if (node.index() < stage.applied->exact.servers) stage.start(node);
      } else {
        stage.host(node).known_map().publish(editions.back());
      }
      stage.run_for(micros(static_cast<Nanos>(draw(8000))));
    }
  }
  stage.passes = {};
  // The store admits only the sites of this version.
  stage.applied = &editions.back();
  for (const NodeId node : running) stage.host(node).known_map().publish(editions.back());
  stage.run_for(millis(200));
  for (int site = 0; site < 6; ++site) stage.cell(site).before_plan = {};
  stage.run_for(millis(100));

  std::map<UserId, Seq> next;
  for (const fake::Application::Delivered& block : stage.application.delivered) {
    ASSERT_EQ(block.seq, next[block.user]++) << block.user;
    ASSERT_EQ(block.bytes, fake::block_of(block.user, block.seq, block.bytes.size()));
  }
  for (int site = 0; site < 6; ++site) {
    EXPECT_EQ(stage.cell(site).ended.back().outcome.end, history::End::kAcked) << site;
    for (const auto& [user, mark] : stage.cell(site).marks) EXPECT_EQ(next[user], mark) << user;
  }
}

INSTANTIATE_TEST_SUITE_P(OrdersOfReading, Growth, testing::Range(0, 16));

}  // namespace
}  // namespace ranpool::server
