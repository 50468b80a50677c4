// The DPDK transport on a mock of each driver.

#include <gmock/gmock.h>
#include <net/if.h>

#include <filesystem>
#include <fstream>
#include <numeric>

#include "base/error.h"
#include "dpdk/mock_card.h"
#include "live/dpdk/dpdk.h"
#include "support/loopback.h"

namespace ranpool::live {
namespace {

using node::Counter;
using test::Driver;
using testing::HasSubstr;
using testing::Not;

constexpr NodeId kSelf = NodeId::server(1);
constexpr NodeId kSite = NodeId::site(0);
constexpr int kQueues = 3;
constexpr int kServers = 40;

Driver i40e() { return {.name = "net_i40e"}; }
Driver ice() { return {.name = "net_ice", .max_groups = 0}; }
Driver mlx5() { return {.name = "mlx5_pci", .max_addresses = 128, .max_groups = 128}; }
Driver iavf() {
  return {.name = "net_iavf",
          .promiscuous_brings_groups = false,
          .is_function = true,
          .strips_tags = true,
          .takes_vlan_rules = false};
}
Driver ixgbe() {
  return {.name = "net_ixgbe", .max_groups = 1000, .refuses_rules = "mac compare is unsupported"};
}
Driver ixgbe_function() {
  return {.name = "net_ixgbe_vf",
          .max_groups = 1000,
          .promiscuous = -ENOTSUP,
          .is_function = true,
          .refuses_rules = "Function not implemented"};
}
Driver changed(Driver driver, void (*change)(Driver&)) {
  change(driver);
  return driver;
}

class Server {
 public:
  explicit Server(const Driver& driver, int vlan = 0, std::size_t mtu = 1500) : card(driver), vlan_(vlan) {
    options_ = {
        .arguments = {"--no-huge", "--no-pci", "-m", "256", "-l", std::to_string(allowed_cpus().front())},
        .ethernet = {.mtu = mtu,
                     .copies = EthernetPort::Options::Copies::kToGroups,
                     .vlan = vlan,
                     .priority = vlan % 8},
        .queues = kQueues,
        .nodes = {kSelf},
        .servers = kServers};
    open();
  }
  void open() { ports = open_dpdk_ports(options_, counters, &watched); }

  /// Returns the card's queue, or -1.
  int arrive(const Mac& to, std::uint32_t number, std::optional<int> vlan = {}) {
    test::Frame frame(to.bytes.begin(), to.bytes.end());
    frame.resize(12);
    if (const int id = vlan.value_or(vlan_); id != 0)
      frame.insert(frame.end(),
                   {0x81, 0, static_cast<std::uint8_t>(0xE0 | id >> 8), static_cast<std::uint8_t>(id)});
    frame.insert(frame.end(), {0xAE, 0xFE});
    std::ranges::copy(test::numbered({kSite, kSelf, {}}, number, 1472), std::back_inserter(frame));
    return card.arrive(frame);
  }

  std::vector<std::uint32_t> numbers_at(int shard) {
    std::vector<std::uint32_t> numbers;
    do {
      for (const Received& one : ports[shard]->receive())
        numbers.push_back(test::number_in(one.datagram.subspan(node::kEnvelopeBytes)));
    } while (ports[shard]->has_more());
    return numbers;
  }

  test::MockCard card;
  node::Counters counters;
  std::unique_ptr<Card> watched;
  std::vector<std::unique_ptr<Port>> ports;

 private:
  int vlan_;
  DpdkOptions options_;
};

TEST(Card, IsLostAtAResetOrRemovalUntilItIsOpenedAgain) {
  for (const rte_eth_event_type event :
       {RTE_ETH_EVENT_INTR_RESET, RTE_ETH_EVENT_INTR_RMV, RTE_ETH_EVENT_RECOVERY_FAILED}) {
    Server server(iavf());
    EXPECT_TRUE(server.card.config.intr_conf.rmv);
    server.card.raise(RTE_ETH_EVENT_INTR_LSC);
    EXPECT_FALSE(server.watched->is_lost());
    server.card.raise(event);
    EXPECT_TRUE(server.watched->is_lost());
    server.ports.clear();
    server.watched.reset();
    server.open();
    EXPECT_EQ(server.card.resets, 1);
    EXPECT_FALSE(server.watched->is_lost());
  }
}

TEST(Card, HasItsMemoryOnItsOwnNumaNode) {
  const Server server({.name = "net_i40e", .numa_node = 0});
  EXPECT_EQ(server.card.pool->socket_id, 0);
  EXPECT_THAT(server.card.numa_nodes_of_queues, testing::ElementsAre(0));
  EXPECT_THAT(server.watched->describe(), Not(HasSubstr("NUMA")));
}

TEST(Card, OnANumaNodeWithoutMemoryWorksAndSaysSo) {
  Server server({.name = "net_i40e", .numa_node = 999});
  server.arrive(Mac::of(kSelf, 0), 7);
  EXPECT_THAT(server.numbers_at(0), testing::ElementsAre(7));
  EXPECT_THAT(server.watched->describe(), HasSubstr("NUMA node 999 has too few huge pages"));
}

struct Case {
  std::string name;
  Driver driver;
  /// Part of what the log says of a card that does not steer.
  std::string cause = {};
};
void PrintTo(const Case& one, std::ostream* out) {
  *out << one.name;
}  // NOLINT(readability-identifier-naming)

class EveryCard : public testing::TestWithParam<Case> {};

TEST_P(EveryCard, BringsEachShardItsOwnFramesAndSendsOurs) {
  const std::string& cause = GetParam().cause;
  for (const int vlan : {0, 101}) {
    Server server(GetParam().driver, vlan);
    for (std::uint8_t shard = 0; shard < kQueues; ++shard) {
      const int queue = cause.empty() ? shard : 0;
      EXPECT_EQ(server.arrive(Mac::of(kSelf, shard), 100 * shard + 1), queue);
      EXPECT_EQ(server.arrive(Mac::of_pair(kSelf, NodeId::server(0), shard), 100 * shard + 2), queue);
      EXPECT_EQ(server.arrive(Mac::of_pair(kSelf, NodeId::server(kServers - 1), shard), 100 * shard + 3),
                queue);
      server.arrive(Mac::of(NodeId::server(2), shard), 0);
      server.arrive(Mac::of_pair(NodeId::server(2), NodeId::server(3), shard), 0);
    }
    // Only a card that breaks its word must be caught at it by the first shard.
    if (!GetParam().driver.follows_rules) {
      EXPECT_THAT(server.numbers_at(0), testing::ElementsAre(1, 2, 3));
    }
    for (int shard = kQueues - 1; shard >= (GetParam().driver.follows_rules ? 0 : 1); --shard)
      EXPECT_THAT(server.numbers_at(shard),
                  testing::ElementsAre(100 * shard + 1, 100 * shard + 2, 100 * shard + 3));
    if (cause.empty()) {
      EXPECT_THAT(server.watched->describe(), Not(HasSubstr("not steer")));
    } else {
      EXPECT_THAT(server.watched->describe(), HasSubstr(cause));
    }

    const node::Envelope envelope{kSelf, kSite, {}};
    server.ports[2]->send(envelope, test::numbered(envelope, 7, 2000));
    server.ports[2]->flush();
    ASSERT_EQ(server.card.sent.size(), 2);
    const test::Frame after_addresses(&server.card.sent[1][12], &server.card.sent[1][vlan == 0 ? 16 : 20]);
    EXPECT_EQ(after_addresses, vlan == 0 ? test::Frame({0xAE, 0xFE, 0x11, 0xFE})
                                         : test::Frame({0x81, 0, 5 << 5, 101, 0xAE, 0xFE, 0x11, 0xFE}));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Drivers, EveryCard,
    testing::Values(Case{"i40e", i40e()}, Case{"ice", ice()}, Case{"iavf", iavf()}, Case{"mlx5", mlx5()},
                    Case{"ixgbe", ixgbe(), "mac compare is unsupported"},
                    Case{"ixgbevf", ixgbe_function(), "Function not implemented"},
                    Case{"iavf_without_flow_director",
                         changed(iavf(), [](Driver& d) { d.refuses_rules = "Unsupported pattern"; }),
                         "Unsupported pattern"},
                    Case{"i40e_out_of_rules", changed(i40e(), [](Driver& d) { d.max_rules = 50; }),
                         "Failed to create flow"},
                    Case{"ice_ignoring_rules", changed(ice(), [](Driver& d) { d.follows_rules = false; }),
                         "ignores them"}),
    testing::PrintToStringParamName());

std::string refusal_by(const Driver& driver, std::size_t mtu = 1500) {
  try {
    const Server server(driver, 0, mtu);
  } catch (const InputError& error) {
    return error.what();
  }
  return {};
}

TEST(Card, WithTooFewQueuesNamesTheKeyThatSetsThem) {
  EXPECT_THAT(refusal_by(changed(iavf(), [](Driver& d) { d.max_queues = kQueues - 1; })),
              HasSubstr("pool.shards"));
}

TEST(Card, ThatSharesAKernelInterfaceIsHeldToItsMtu) {
  constexpr int kMtu = 9700;
  Driver driver = mlx5();
  // It is only read. Nothing is sent on it.
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/net")) {
    const auto under = Interface::numbered(if_nametoindex(entry.path().filename().c_str()));
    if (under && under->mtu() < kMtu) driver.if_index = if_nametoindex(under->name().c_str());
  }
  if (driver.if_index == 0) GTEST_SKIP() << "this host has no interface with a small MTU";
  EXPECT_THAT(refusal_by(driver, kMtu), HasSubstr("fronthaul.mtu"));
}

TEST(Device, ServesOneLifeAfterAnother) {
  Server server(ice());
  EXPECT_THROW(server.open(), InputError);
  server.ports.clear();
  server.watched.reset();
  server.open();
  server.arrive(Mac::of(kSelf, 1), 7);
  EXPECT_THAT(server.numbers_at(1), testing::ElementsAre(7));
}

TEST(Card, ThatCannotCarryThePoolIsRefusedWithTheCause) {
  EXPECT_THAT(refusal_by(changed(iavf(),
                                 [](Driver& d) {
                                   d.add_address = -EIO;
                                   d.feigns_promiscuous = true;
                                 })),
              HasSubstr("trust on spoofchk off"));
  EXPECT_THAT(refusal_by(changed(ixgbe_function(), [](Driver& d) { d.max_addresses = 2; })),
              HasSubstr("nor promiscuous"));
  EXPECT_THAT(refusal_by(changed(iavf(), [](Driver& d) { d.all_multicast = -EAGAIN; })),
              HasSubstr("without --multicast"));
  EXPECT_THAT(refusal_by(changed(i40e(), [](Driver& d) { d.max_mtu = 1500; }), 2000),
              HasSubstr("net_i40e takes 1500"));
}

TEST(Card, CountsWhatIsLostAndTellsOfItsLink) {
  Server server(ixgbe());
  server.arrive(Mac::of(kSelf, 1), 1, 7);
  for (int frame = 0; frame < 1100; ++frame) server.arrive(Mac::of(kSelf, 2), frame);
  EXPECT_THAT(server.numbers_at(1), testing::IsEmpty());
  EXPECT_EQ(server.counters.get(Counter::other_vlan_frames), 1);
  EXPECT_GT(server.counters.get(Counter::queue_overflows), 0);
  EXPECT_EQ(server.numbers_at(2).size() + server.counters.get(Counter::queue_overflows), 1100);

  server.card.stats.imissed = 5;
  server.card.stats.ierrors = 2;
  server.card.has_link = false;
  const Card::Reading reading = server.watched->read().value();
  EXPECT_EQ(std::tuple(reading.has_link, reading.drops, reading.errors), std::tuple(false, 5, 2));
}

TEST(Card, ThatDoesNotSteerIsReadByShardsSideBySideInOrder) {
  Server server(ixgbe());
  std::vector<std::uint32_t> all(1000);
  std::iota(all.begin(), all.end(), 0);
  for (const std::uint32_t number : all) {
    for (std::uint8_t shard = 0; shard < kQueues; ++shard) server.arrive(Mac::of(kSelf, shard), number);
  }
  std::vector<std::jthread> threads(kQueues);
  for (int shard = 0; shard < kQueues; ++shard) {
    threads[shard] = std::jthread([&, shard] {
      std::vector<std::uint32_t> got;
      test::eventually([&] {
        std::ranges::copy(server.numbers_at(shard), std::back_inserter(got));
        return got.size() >= all.size();
      });
      EXPECT_EQ(got, all);
    });
  }
}

TEST(Dpdk, KeepsItsOwnThreadsOnTheSpareCpu) {
  const Server server(i40e());
  int found = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (!name.starts_with("eal-")) continue;
    EXPECT_THAT(allowed_cpus(std::stoi(task.path().filename())), testing::ElementsAre(allowed_cpus().back()));
    ++found;
  }
  EXPECT_GT(found, 0);
}

}  // namespace
}  // namespace ranpool::live
