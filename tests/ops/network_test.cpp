// Probes and the watch over a network in memory, and the checks before a start.

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <deque>

#include "base/error.h"
#include "live/network_check.h"
#include "ops/network_watch.h"
#include "protocol/fingerprint.h"

namespace ranpool::ops {
namespace {

using node::Counter;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::array kNodes = {NodeId::server(0), NodeId::server(1), NodeId::site(0)};

struct Network {
  std::function<bool(const node::Envelope&, std::size_t bytes)> drops = [](const auto&, std::size_t) {
    return false;
  };
  std::map<NodeId, std::vector<std::vector<std::uint8_t>>> waiting;
};

class Host final : public live::Port, public live::Card {
 public:
  Host(Network& network, NodeId self, protocol::Settings settings = {})
      : network_(&network), self_(self), settings_(std::move(settings)) {
    std::vector<NodeId> peers(kNodes.begin(), kNodes.end());
    std::erase(peers, self);
    node::Keyring keys;
    keys.pool.emplace();
    keys.sites[0] = {};
    probe.emplace(*this,
                  live::PathProbe::Options{.self = self,
                                           .peers = peers,
                                           .full_bytes = 8972,
                                           .multicast = true,
                                           .settings = protocol::values_to_compare(settings_)},
                  keys, counters);
    watch.emplace(NetworkWatch::Subject{.first = self,
                                        .counters = &counters,
                                        .all_counters = {&counters},
                                        .card = this,
                                        .probe = &*probe,
                                        .settings = &settings_});
  }

  std::span<const live::Received> receive() override {
    held_ = std::exchange(network_->waiting[self_], {});
    burst_.clear();
    for (const auto& bytes : held_) burst_.push_back({bytes});
    return burst_;
  }
  void send(const node::Envelope& envelope, Bytes datagram) override {
    if (network_->drops(envelope, datagram.size())) return;
    for (const NodeId to : {envelope.to, envelope.also_to}) {
      if (to) network_->waiting[to].emplace_back(datagram.begin(), datagram.end());
    }
  }
  bool has_more() const override { return false; }
  void flush() override {}
  void wait(live::WallNanos /*limit*/) override {}
  void discard() override {}
  std::optional<Reading> read() override { return reading; }
  std::string describe() const override { return "a card"; }

  Reading reading{.has_link = true, .drops = UINT32_MAX};
  node::Counters counters;
  std::optional<live::PathProbe> probe;
  std::optional<NetworkWatch> watch;
  std::vector<std::string> log;

 private:
  Network* network_;
  NodeId self_;
  protocol::Settings settings_;
  std::vector<std::vector<std::uint8_t>> held_;
  std::vector<live::Received> burst_;
};

class Watching : public testing::Test {
 protected:
  Watching() {
    for (const NodeId node : kNodes) hosts.emplace_back(network, node);
    pass(1);
  }

  /// With ten rounds in each. Afterwards the logs have only their lines.
  void pass(int seconds, bool running = true) {
    for (Host& host : hosts) host.log.clear();
    for (int round = 1; round <= 10 * seconds; ++round) {
      for (Host& host : hosts) {
        EXPECT_THAT(host.probe->receive(), IsEmpty());
        if (round % 10 != 0) continue;
        for (const Notice& notice : host.watch->look(running)) host.log.push_back(notice.text);
      }
    }
  }

  Network network;
  std::deque<Host> hosts;
};

TEST_F(Watching, ASoundNetworkThatLosesSomePacketsIsLeftInPeace) {
  network.drops = [count = 0](const auto&, std::size_t) mutable { return ++count % 11 == 0; };
  pass(60);
  for (const Host& host : hosts) EXPECT_THAT(host.log, IsEmpty());
}

TEST_F(Watching, BothEndsNameAPathThatDropsFullPacketsUntilItIsMended) {
  network.drops = [](const node::Envelope& envelope, std::size_t bytes) {
    return envelope.to == kNodes[1] && envelope.from == kNodes[2] && bytes > 8971;
  };
  pass(3);
  EXPECT_THAT(hosts[0].log, IsEmpty());
  EXPECT_THAT(hosts[1].log, ElementsAre(HasSubstr("full packets are lost from site-0,")));
  EXPECT_THAT(hosts[2].log, ElementsAre(HasSubstr("full packets are lost to server-1,")));
  EXPECT_EQ(hosts[1].counters.get(Counter::narrow_paths), 1);
  network = {};
  pass(4);
  EXPECT_THAT(hosts[2].log, ElementsAre(HasSubstr("any more")));
  EXPECT_EQ(hosts[1].counters.get(Counter::narrow_paths), 0);
}

TEST_F(Watching, AFullQueueIsNotTakenForALowMtuOrForLostMulticast) {
  // Each round finds that much room in the queue. The group's probe is always lost, and the last never.
  for (const std::size_t room_at_first : {300, 3000, 8900}) {
    network.drops = [&, room = std::size_t{0}](const node::Envelope& envelope, std::size_t bytes) mutable {
      if (envelope.from != kNodes[2]) return false;
      if (bytes == 8972) room = room_at_first;
      if (envelope.is_for_two_servers() || bytes + (bytes > 300 ? 300 : 0) > room) return true;
      room -= bytes;
      return false;
    };
    pass(10);
    for (const Host& host : hosts) {
      EXPECT_THAT(host.log, testing::AllOf(testing::Not(IsEmpty()), testing::Each(HasSubstr("congested"))));
      EXPECT_EQ(host.counters.get(Counter::narrow_paths) + host.counters.get(Counter::multicast_gaps), 0);
    }
    network = {};
    pass(4);
    EXPECT_THAT(hosts[2].log, ElementsAre(HasSubstr("no path is congested")));
  }
}

TEST_F(Watching, EverySettingInWhichAPeerDiffersIsNamedOnce) {
  protocol::Settings other;
  other.deadline = micros(2500);
  other.pacing = false;
  hosts.pop_back();
  hosts.emplace_back(network, kNodes[2], other).watch->look(true);
  pass(10);
  EXPECT_THAT(hosts[0].log, ElementsAre("server-0: site-0 has other settings: its harq.deadline_us is 2500, "
                                        "and ours is 2000; its fronthaul.pacing is false, and ours is true"));
  EXPECT_THAT(hosts[2].log, ElementsAre(HasSubstr("its harq.deadline_us is 2000, and ours is 2500")));
}

TEST_F(Watching, MulticastThatStopsIsNamed) {
  network.drops = [](const node::Envelope& envelope, std::size_t) { return envelope.is_for_two_servers(); };
  pass(3);
  for (const Host& host : hosts) EXPECT_THAT(host.log, ElementsAre(HasSubstr("IGMP querier")));
  EXPECT_EQ(hosts[2].counters.get(Counter::multicast_gaps), 2);
}

TEST_F(Watching, ANodeThatHearsNobodySaysSoOnceItRuns) {
  network.drops = [](const auto&, std::size_t) { return true; };
  pass(10, false);
  EXPECT_THAT(hosts[0].log, IsEmpty());
  hosts[1].counters.add(Counter::rejected_datagrams);
  hosts[2].reading = {.has_link = false, .drops = 4, .errors = 2};
  pass(10);
  EXPECT_THAT(hosts[0].log, ElementsAre(testing::AllOf(HasSubstr("hears nobody"), HasSubstr("firewalls"))));
  EXPECT_THAT(hosts[1].log, ElementsAre(HasSubstr("other keys")));
  EXPECT_THAT(hosts[2].log, ElementsAre(HasSubstr("no link"), HasSubstr("hears nobody")));
  for (const auto& [counter, value] : {std::pair{Counter::hears_nobody, 1},
                                       {Counter::link_down, 1},
                                       {Counter::card_drops, 5},
                                       {Counter::card_errors, 2}})
    EXPECT_EQ(hosts[2].counters.get(counter), value);
  network = {};
  pass(1);
  EXPECT_THAT(hosts[0].log, ElementsAre(HasSubstr("again")));
}

TEST_F(Watching, AForgedProbeIsLeftForTheNodeToReject) {
  hosts[2].probe->receive();
  auto& waiting = network.waiting[kNodes[0]];
  ASSERT_THAT(waiting, testing::Not(IsEmpty()));
  waiting.back().back() ^= 1;
  EXPECT_EQ(hosts[0].probe->receive().size(), 1);
}

// W2702
TEST(Watch, ANodeWithoutDescriptorsSaysThatAndNotThatItsCardHasNoLink) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
  live::Interface card = live::Interface::with(live::Address::parse("127.0.0.1:1").value()).value();
  node::Counters counters;
  NetworkWatch watch({.first = kNodes[0], .counters = &counters, .all_counters = {&counters}, .card = &card});
  watch.look(false);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const std::vector<Notice> first = watch.look(false);
  const std::vector<Notice> second = watch.look(false);
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_THAT(first, ElementsAre(testing::Field(&Notice::text, HasSubstr("Too many open files"))));
  EXPECT_THAT(second, IsEmpty());
  EXPECT_EQ(counters.get(Counter::link_down), 0);
  EXPECT_THAT(watch.look(false), IsEmpty());
}

TEST(Multicast, ABaseWhoseGroupsOrPortsRunIntoOthersIsRefused) {
  const auto refusal = [](const std::string& base) -> std::string {
    live::AddressBook book;
    for (int server = 0; server < 40; ++server)
      book.nodes[NodeId::server(server)] = {0x0A00'0001, static_cast<std::uint16_t>(21000 + server)};
    book.multicast = live::Address::parse(base);
    try {
      live::check_multicast(book, 17);
    } catch (const InputError& error) {
      return error.what();
    }
    return {};
  };
  EXPECT_EQ(refusal("239.192.0.0:20000"), "");
  EXPECT_EQ(refusal("239.255.252.244:65519"), "");
  EXPECT_THAT(refusal("239.255.252.245:20000"), HasSubstr("last group"));
  EXPECT_THAT(refusal("224.0.0.1:20000"), HasSubstr("routing"));
  EXPECT_THAT(refusal("231.255.255.0:20000"), HasSubstr("232.0.0.0/8"));
  EXPECT_THAT(refusal("239.192.0.0:65520"), HasSubstr("last port"));
  EXPECT_THAT(refusal("239.192.0.0:20990"), HasSubstr("server-0 listens"));
}

}  // namespace
}  // namespace ranpool::ops
