// One site gains carriers or users, while every cell of the pool has a block each way in every slot.
#include <gmock/gmock.h>

#include "config/shape.h"
#include "site/kept_memory.h"
#include "support/stage.h"

namespace ranpool::server {
namespace {

using node::Counter;
using protocol::Settings;

constexpr NodeId kSite = NodeId::site(0);
constexpr NodeId kUpper = NodeId::upper(0);
constexpr int kSites = 3;

config::Deployment with(int first_sites_cells, int users, bool is_divided) {
  config::Deployment deployment;
  Settings& settings = deployment.settings = fake::small_pool();
  for (int site = 0; site < kSites; ++site) {
    deployment.inventory.sites.push_back({NodeId::site(site).name(), settings.fibre_delay, {}});
    deployment.inventory.sites.back().carriers.resize(site == 0 ? first_sites_cells : 2, {{273}});
  }
  size_by_inventory(deployment);
  settings.users_per_carrier = users;
  settings.shards = 3;
  settings.time_scale = 50;
  settings.kept_bytes = 4 << 20;
  settings.held_bytes = 16 << 20;
  settings.may_grow = true;
  if (is_divided) {
    deployment.largest_group = 1;
    settings.carrier_groups = {0, static_cast<std::uint8_t>(first_sites_cells - 1), 0, 1, 0, 1};
  }
  settings.site_shards = protocol::Placement(settings).shards();
  return deployment;
}

class GrowingSite : public testing::Test {
 protected:
  GrowingSite(int cells, bool is_divided, int order) : founding(with(cells, 4, is_divided)), order_(order) {
    editions.emplace_back(founding.settings, founding.settings);
    stage.logging = false;
    stage.admits = false;
    stage.tell = [](const protocol::Edition& /*later*/) {};
    stage.make_site = [this](int site, fake::Host& host) {
      const Settings& settings = stage.applied->exact;
      return site::make_radio_unit(settings, site, host, *cells_[site], *cells_[site], cells_[site]->kept);
    };
    stage.applied = &editions.back();
    for (int site = 0; site < kSites; ++site) make_cell(site);
    stage.start_all();
    stage.run_for(millis(30));
    is_loaded = true;
    stage.run_for(millis(10));
  }

  /// As a reboot leaves it.
  void make_cell(int site) {
    const Settings& settings = stage.applied->exact;
    fake::Cell& cell = *(cells_[site] = &lives_.emplace_back(settings));
    cell.before_plan = [this, &cell, &settings, site](Slot slot) {
      for (int index = 0; index < settings.cells_of(site) && is_loaded && !cell.is_barred; ++index) {
        const CarrierId carrier = settings.carrier_id(site, index);
        const std::vector<UserId> users = settings.numbering().users_of(carrier);
        const UserId user = users[slot % users.size()];
        if (settings.prbs_of(carrier) == 0 || std::ranges::count(cell.departed, user) > 0) continue;
        // The first site loses attempts in its crashes, so it has one block of a user open at a time.
        cell.add(slot, user, site == 0 ? cell.mark(user) : cell.next_seq(user));
        stage.application.add(carrier, slot + 4, user, 0, 4, 4);
      }
    };
  }

  void make_edition(int cells, int users) {
    config::Deployment applied = founding;
    config::Deployment wanted = with(cells, users, false);
    wanted.largest_group = founding.largest_group;
    shape_ = next_shape(shape_, founding, wanted);
    lay_over(applied, shape_, static_cast<std::uint32_t>(editions.size()));
    stage.applied = &editions.emplace_back(applied.settings, editions.back().widest);
  }

  std::vector<NodeId> nodes() const {
    std::vector<NodeId> all = {kUpper};
    for (int index = 0; index < kSites; ++index)
      all.insert(all.end(), {NodeId::site(index), NodeId::server(index)});
    std::ranges::sort(all, {}, [&](NodeId node) { return mix(order_, node.raw()); });
    return all;
  }

  /// Each node reads it at a time of its own, and within the 30 ms for which programs are not told.
  void publish() {
    for (const NodeId node : nodes()) {
      stage.host(node).known_map().publish(editions.back());
      stage.run_for(millis(3));
    }
    stage.run_for(millis(35));
  }

  /// After a crash, with the memory that a node's start makes of the last life's.
  void restart_site() {
    stage.kill(kSite);
    const fake::Cell& last = *cells_[0];
    make_cell(0);
    fake::Cell& cell = *cells_[0];
    const protocol::SitePlaces places = stage.applied->exact.places_of(0);
    std::vector<std::uint8_t> grown;
    site::KeptMemory::append_grown(last.kept, places_, places.size(), grown);
    std::ranges::copy(grown, cell.kept.begin());
    std::tie(cell.marks, cell.begun, cell.acked_above) = std::tie(last.marks, last.begun, last.acked_above);
    for (; places_ < places.size(); ++places_) cell.departed.push_back(places.user(places_));
    stage.start(kSite);
  }

  void reboot_site() {
    stage.kill(kSite);
    make_cell(0);
    stage.start(kSite);
  }

  void unload() {
    is_loaded = false;
    stage.run_for(millis(100));
  }

  void expect_no_loss() {
    std::set<std::pair<UserId, Seq>> delivered;
    for (const fake::Application::Delivered& block : stage.application.delivered) {
      EXPECT_TRUE(delivered.emplace(block.user, block.seq).second);
      ASSERT_EQ(block.bytes, fake::block_of(block.user, block.seq, block.bytes.size()));
    }
    for (const fake::Cell& cell : lives_) {
      for (const auto& [block, outcome] : cell.ended) {
        if (outcome.end != history::End::kAcked) continue;
        ASSERT_TRUE(delivered.contains({block.pusch.user, block.seq}))
            << block.pusch.user << " " << block.seq;
      }
    }
    EXPECT_THAT(stage.application.gaps, testing::IsEmpty());
    EXPECT_EQ(stage.counter(kUpper, Counter::runs_in_doubt) + stage.counter(kUpper, Counter::ledgers_behind),
              0);
  }

  void expect_other_sites_missed_no_slot() {
    for (int site = 1; site < kSites; ++site) {
      const fake::Cell& cell = *cells_[site];
      const auto acked = std::ranges::count(cell.ended, history::End::kAcked,
                                            [](const auto& one) { return one.outcome.end; });
      const Slot slots = cell.ended.back().block.pusch.slot - cell.ended.front().block.pusch.slot + 1;
      EXPECT_GT(slots, 100);
      EXPECT_EQ(acked, 2 * slots) << site;
      EXPECT_EQ(std::ssize(cell.aired), 2 * slots) << site;
    }
    EXPECT_EQ(stage.counter(kUpper, Counter::bad_messages), 0);
  }

  void expect_each_place_served() {
    for (const UserId user : editions.back().exact.places_of(0).users())
      EXPECT_GT(std::ranges::count(stage.application.delivered, user, &fake::Application::Delivered::user), 0)
          << user;
    const CarrierId last = editions.back().exact.carrier_id(0, editions.back().exact.cells_of(0) - 1);
    EXPECT_GT(std::ranges::count(cells_[0]->aired, last, &fake::Cell::Aired::carrier), 20);
  }

  /// Until the upper node reads the newest version, only the servers have these blocks and it cannot ask
  /// for them.
  void expect_old_upper_node_to_end_no_user_early() {
    stage.run_for(millis(30));
    stage.passes = [](const fake::Packet& packet, NodeId to) {
      return to != kUpper || !has_block_of_last_cell(packet);
    };
    stage.kill(kUpper);
    stage.run_for(millis(10));
    stage.applied = &editions.front();
    stage.start(kUpper);
    reboot_site();
    is_loaded = false;
    stage.run_for(millis(400));
    stage.host(kUpper).known_map().publish(editions.back());
    stage.passes = {};
    stage.run_for(millis(1500));
    expect_no_loss();
    EXPECT_THAT(stage.application.late, testing::IsEmpty());
    EXPECT_EQ(stage.counter(kUpper, Counter::sites_serving), kSites);
  }

  const config::Deployment founding;
  std::deque<protocol::Edition> editions;
  bool is_loaded = false;

 private:
  static bool has_block_of_last_cell(const fake::Packet& packet) {
    return std::ranges::any_of(packet.entries<protocol::Relay>(), [](const protocol::Relay& relay) {
      return relay.block.user / 4 == 1 || relay.block.user >= protocol::kLaterUsers;
    });
  }

  config::Shape shape_ = shape_of(founding);
  int order_;
  std::uint32_t places_ = founding.settings.users_per_site();
  std::deque<fake::Cell> lives_;
  std::array<fake::Cell*, kSites> cells_{};

 protected:
  fake::Stage stage{founding.settings};
};

/// Whole or divided, and by the order in which the nodes read.
class LargestSite : public GrowingSite, public testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  LargestSite() : GrowingSite(2, std::get<0>(GetParam()), std::get<1>(GetParam())) {}
};
INSTANTIATE_TEST_SUITE_P(Orders, LargestSite, testing::Combine(testing::Bool(), testing::Range(0, 4)));

TEST_P(LargestSite, GainsABandAndThenUsersWhileNoOtherMissesASlot) {
  for (const int users : {4, 7}) {
    make_edition(3, users);
    publish();
    restart_site();
    stage.run_for(millis(40));
  }
  unload();
  expect_each_place_served();
  expect_no_loss();
  expect_other_sites_missed_no_slot();
}

TEST_P(LargestSite, WaitsForItsUpperNodeWhileNoOtherMissesASlot) {
  make_edition(3, 4);
  restart_site();
  stage.run_for(millis(20));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
  publish();
  stage.run_for(millis(40));
  unload();
  expect_each_place_served();
  expect_no_loss();
  expect_other_sites_missed_no_slot();
}

TEST_P(LargestSite, LosesNoBlockIfAServerAndTheUpperNodeCrashAsItGrows) {
  make_edition(3, 6);
  publish();
  restart_site();
  const int order = std::get<1>(GetParam());
  stage.run_for(order * millis(2));
  stage.start(NodeId::server(order % 3));
  stage.start(kUpper);
  stage.run_for(millis(100));
  reboot_site();
  stage.run_for(millis(100));
  unload();
  stage.run_for(millis(1000));
  expect_each_place_served();
  expect_no_loss();
}

TEST_P(LargestSite, KeepsItsLaterUsersFromAnUpperNodeWithAnOldFolder) {
  make_edition(3, 4);
  publish();
  restart_site();
  expect_old_upper_node_to_end_no_user_early();
}

class SmallerSite : public GrowingSite {
 protected:
  SmallerSite() : GrowingSite(1, true, 0) {}
};

// The upper node asks the first group about the new cell, which has none of its blocks.
TEST_F(SmallerSite, KeepsItsNewGroupsUsersFromAnUpperNodeWithAnOldFolder) {
  make_edition(2, 4);
  ASSERT_EQ(editions.back().exact.group_of(1), 1);
  publish();
  restart_site();
  expect_old_upper_node_to_end_no_user_early();
}

}  // namespace
}  // namespace ranpool::server
