#include "rig/switch/switch.h"

#include <gtest/gtest.h>

#include "fronthaul/ecpri.h"
#include "history/buffer_recorder.h"
#include "live/pieces.h"
#include "live/sender.h"
#include "protocol/messages.h"
#include "rig/switch/held_up.h"
#include "support/loopback.h"

namespace ranpool::rig {
namespace {

using test::Buffer;

constexpr NodeId kSite = NodeId::site(0);
constexpr NodeId kOwner = NodeId::server(0);
constexpr NodeId kStandby = NodeId::server(1);
constexpr double kTimeScale = 10;

/// A switch between one site and two servers, all played by the test.
class SwitchTest : public testing::Test {
 protected:
  void start(const std::string& yaml) {
    scenario = parse_scenario("{sites: 1, duration_s: 100, pool: {servers: 3}, " + yaml + "}");
    book.nodes = {{kSite, site.socket.address()},
                  {kOwner, owner.socket.address()},
                  {kStandby, standby.socket.address()}};
    book.switch_uplink = {sockets[0].address()};
    book.switch_downlink = {sockets[1].address()};
    history.begin_life(1);
    fabric.emplace(scenario, book, history, counters);
    const std::vector<Switch::Port> ports = {{sockets.data(), true, PortStats(all_stats[0].bytes())},
                                             {&sockets[1], false, PortStats(all_stats[1].bytes())}};
    running.emplace(the_switch.emplace(*fabric, ports, std::vector<int>{}, 1), timebase);
  }

  std::vector<Buffer> send(const node::Envelope& envelope, std::uint32_t count, std::size_t size) {
    const live::Routes routes(book, envelope.from);
    node::Counters of_site;
    live::Sender sender(site.socket, routes, of_site);
    std::vector<Buffer> sent;
    sent.reserve(count);
    for (std::uint32_t i = 0; i < count; ++i) {
      sender.add(routes.first_hops(envelope)[0], sent.emplace_back(test::numbered(envelope, i, size)));
    }
    sent_at = timebase.now();
    sender.flush();
    return sent;
  }

  Nanos delay_of(const test::Listener::Heard& heard) const { return timebase.at(heard.arrived) - sent_at; }

  FronthaulFacts stop() {
    running.reset();
    FronthaulFacts facts;
    NetworkStats total;
    for (const live::Mapping& stats : all_stats) PortStats(stats.bytes()).report(facts, total);
    return facts;
  }

  Scenario scenario;
  test::Listener site;
  test::Listener owner;
  test::Listener standby;
  std::array<live::Socket, 2> sockets{live::Socket(), live::Socket()};
  std::array<live::Mapping, 2> all_stats{live::Mapping(4096, false), live::Mapping(4096, false)};
  live::AddressBook book;
  history::BufferRecorder history{NodeId::the_switch()};
  node::Counters counters;
  live::Timebase timebase{live::wall_now(), kTimeScale};
  Nanos sent_at = 0;
  std::optional<Fabric> fabric;
  std::optional<Switch> the_switch;
  std::optional<test::Running> running;
};

TEST_F(SwitchTest, CopiesToBothServersAtTheLinksRateAndChargesOnce) {
  start("fronthaul: {gbps: 1}");
  const std::vector<Buffer> sent = send({kSite, kOwner, kStandby}, 20, 5000);
  const std::size_t on_link = 5000 + node::kLinkOverheadBytes;
  for (test::Listener* server : {&owner, &standby}) {
    ASSERT_TRUE(server->hears(sent.size()));
    for (std::size_t i = 0; i < sent.size(); ++i) {
      EXPECT_EQ(server->heard[i].datagram, sent[i]);
      EXPECT_GE(delay_of(server->heard[i]), micros(75) + static_cast<Nanos>((i + 1) * on_link * 8) - 1);
    }
  }
  EXPECT_EQ(stop().uplink_bytes, sent.size() * on_link);
}

TEST(HeldUp, NamesOnlyTheSitesOfALateBatch) {
  HeldUp batch(100);
  std::vector<std::tuple<std::uint64_t, int, bool>> named;
  const auto record = [&](const history::Late& late) {
    named.emplace_back(late.sites, late.first_site, late.is_uplink);
  };
  batch.add(kSite, kOwner);
  batch.add(kOwner, kStandby);
  batch.finish(0, micros(100), record);
  batch.add(NodeId::site(65), kOwner);
  batch.add(kOwner, NodeId::site(2));
  batch.add(NodeId::site(9000), kOwner);
  batch.finish(0, micros(300), record);
  batch.add(kOwner, kStandby);
  batch.finish(0, micros(300), record);
  EXPECT_EQ(named, (decltype(named){{4, 0, false}, {2, 64, true}, {0, 0, false}}));
}

TEST_F(SwitchTest, AFullQueueDropsAndCountsEachDatagramOfABundle) {
  start("fronthaul: {gbps: 1, buffer_kb: 20}");
  send({kOwner, kSite, {}}, 12, 5000);
  ASSERT_TRUE(site.hears(4));
  EXPECT_EQ(stop().dropped, 8U);
  EXPECT_EQ(site.listen(), 4U);
}

TEST_F(SwitchTest, DamageToOneCopyLeavesTheOtherWhole) {
  start("events: [{at_s: 0, do: impair, corrupt: 0.5}]");
  const std::vector<Buffer> sent = send({kSite, kOwner, kStandby}, 100, 200);
  ASSERT_TRUE(owner.hears(sent.size()) && standby.hears(sent.size()));
  int just_one_whole = 0;
  for (std::size_t i = 0; i < sent.size(); ++i) {
    just_one_whole += (owner.heard[i].datagram == sent[i]) != (standby.heard[i].datagram == sent[i]) ? 1 : 0;
  }
  EXPECT_GT(just_one_whole, 25);
}

TEST_F(SwitchTest, RecordsTheSlotOfADatagramThatLostAPiece) {
  start("events: [{at_s: 0, do: impair, links: pool, corrupt: 1}]");
  const protocol::Copy copy{.block = {3, 0}, .attempt = {.slot = 77}, .length = 4000};
  Buffer datagram(6000);
  fronthaul::EcpriWriter writer(node::kEnvelopeBytes, datagram);
  writer.open(protocol::Copy::kType);
  writer.extend(wire_size<protocol::Copy>() + copy.length).put(copy);
  datagram.resize(writer.bytes().size() + node::kTagBytes);
  node::write_envelope({kOwner, kStandby, {}}, datagram);

  std::vector<Buffer> pieces;
  live::for_each_piece(datagram, 1400, [&](const live::PieceHeader& header, Bytes part) {
    Buffer& piece = pieces.emplace_back(header.begin(), header.end());
    piece.insert(piece.end(), part.begin(), part.end());
  });
  book.office_through_switch = true;
  const live::Routes routes(book, kOwner);
  node::Counters of_owner;
  live::Sender sender(owner.socket, routes, of_owner);
  for (const Buffer& piece : pieces) sender.add(routes.first_hops({kOwner, kStandby, {}})[0], piece);
  sender.flush();
  ASSERT_TRUE(standby.hears(pieces.size()));
  stop();

  std::vector<history::LostPacket> lost;
  history.finish().for_each([&]<typename Event>(const Event& event, Bytes /*record*/) {
    if constexpr (std::is_same_v<Event, history::LostPacket>) lost.push_back(event);
  });
  EXPECT_EQ(lost, (std::vector<history::LostPacket>{{0, 77}}));
}

TEST_F(SwitchTest, AReplayedCopyOutlivesItsReceiveBuffer) {
  start("events: [{at_s: 0, do: replay, age_s: 0.01}]");
  const Buffer first = send({kSite, kOwner, {}}, 1, 300)[0];
  ASSERT_TRUE(owner.hears(1));
  for (int i = 0; i < 40; ++i) send({kSite, kStandby, {}}, 1, 400);
  ASSERT_TRUE(owner.hears(2));
  EXPECT_EQ(owner.heard[1].datagram, first);
}

}  // namespace
}  // namespace ranpool::rig
