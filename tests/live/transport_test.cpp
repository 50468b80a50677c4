#include <gmock/gmock.h>

#include <deque>
#include <fstream>

#include "base/error.h"
#include "base/random.h"
#include "live/lateness.h"
#include "live/sender.h"
#include "node/pings.h"
#include "support/loopback.h"
#include "support/temp_dir.h"

namespace ranpool::live {
namespace {

using test::Buffer;

constexpr NodeId kServer0 = NodeId::server(0);
constexpr NodeId kServer1 = NodeId::server(1);
constexpr NodeId kSite = NodeId::site(0);

class SenderTest : public testing::TestWithParam<bool> {};

TEST_P(SenderTest, DatagramsOfAnySizeArriveWholeAndInOrder) {
  test::Listener listener;
  const Socket socket;
  AddressBook book;
  book.nodes = {{kServer0, socket.address()}, {kServer1, listener.socket.address()}};
  book.bundle = GetParam();
  const Routes routes(book, kServer0);
  node::Counters counters;
  Sender sender(socket, routes, counters);

  std::vector<Buffer> sent;
  sent.reserve(140);
  for (std::uint32_t i = 0; i < 140; ++i) {
    const std::size_t size = i < 130 ? 60 + i : i < 138 ? 9000 : node::kMaxBatchBytes;
    sender.add(routes.direct(kServer1), sent.emplace_back(test::numbered({kServer0, kServer1, {}}, i, size)));
    listener.listen();
  }
  sender.flush();
  ASSERT_TRUE(listener.hears(sent.size()));
  for (std::size_t i = 0; i < sent.size(); ++i) EXPECT_EQ(listener.heard[i].datagram, sent[i]) << i;
  EXPECT_EQ(listener.packets, book.bundle ? 5 : 140);
  EXPECT_EQ(counters.get(node::Counter::unsent_datagrams), 0);
}

// The kernel sends nothing to port 0. The packets that it refuses are first, between others and last.
TEST_P(SenderTest, WhatTheKernelRefusesIsCountedAndTheRestArrives) {
  test::Listener listener;
  const Socket socket;
  AddressBook book;
  book.nodes = {{kServer0, socket.address()}, {kServer1, listener.socket.address()}, {kSite, {.port = 0}}};
  book.bundle = GetParam();
  const Routes routes(book, kServer0);
  node::Counters counters;
  Sender sender(socket, routes, counters);

  // Two of these fill a bundle.
  const Buffer refused = test::numbered({kServer0, kSite, {}}, 0, 30'000);
  std::array<Buffer, 4> taken;
  for (std::uint32_t i = 0; i < taken.size(); ++i) {
    taken[i] = test::numbered({kServer0, kServer1, {}}, i, 30'000);
    sender.add(routes.direct(kSite), refused);
    sender.add(routes.direct(kServer1), taken[i]);
  }
  sender.add(routes.direct(kSite), refused);
  sender.flush();
  EXPECT_EQ(counters.get(node::Counter::unsent_datagrams), 5);
  EXPECT_EQ(counters.last_send_error(), EINVAL);
  ASSERT_TRUE(listener.hears(taken.size()));
  ASSERT_EQ(listener.heard.size(), taken.size());
  for (std::size_t i = 0; i < taken.size(); ++i) EXPECT_EQ(listener.heard[i].number(), i);
}

// The kernel refuses a train with EINVAL from a socket that sends no checksums, as some drivers do from any.
TEST(Sender, ATrainThatIsRefusedIsSentPieceByPiece) {
  test::Listener listener;
  const Socket socket;
  AddressBook book;
  book.nodes = {{kServer0, socket.address()}, {kServer1, listener.socket.address()}};
  book.bundle = false;
  const Routes routes(book, kServer0, 1500);
  node::Counters counters;
  const int its_socket = Socket().number();
  Sender sender(socket, routes, counters);
  const int on = 1;
  ASSERT_EQ(setsockopt(its_socket, SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);

  const Buffer datagram = test::numbered({kServer0, kServer1, {}}, 1, 4000);
  for (const std::size_t pieces : {3, 6}) {
    sender.add(routes.direct(kServer1), datagram);
    sender.flush();
    ASSERT_TRUE(listener.hears(pieces));
  }
  EXPECT_EQ(listener.heard.size(), 6);
  EXPECT_EQ(counters.get(node::Counter::unsent_datagrams), 0);
}

TEST(Sender, SendsTrainsAgainAfterAnErrorThatHasPassed) {
  test::Listener listener;
  listener.socket.accept_trains();
  const Socket socket;
  AddressBook book;
  book.nodes = {{kServer0, socket.address()}, {kServer1, listener.socket.address()}};
  book.bundle = false;
  const Routes routes(book, kServer0, 1500);
  node::Counters counters;
  const int its_socket = Socket().number();
  Sender sender(socket, routes, counters);
  const Buffer datagram = test::numbered({kServer0, kServer1, {}}, 1, 4000);
  const auto leaves_as_a_train = [&] {
    const auto packets = listener.packets;
    const std::size_t pieces = listener.heard.size() + 3;
    sender.add(routes.direct(kServer1), datagram);
    sender.flush();
    return listener.hears(pieces) && listener.packets == packets + 1;
  };

  // Port 0 gives EINVAL for every packet, as a blackhole route does.
  sockaddr_in nowhere = listener.socket.address().native();
  nowhere.sin_port = 0;
  sender.add(nowhere, datagram);
  sender.flush();
  EXPECT_EQ(counters.last_send_error(), EINVAL);
  EXPECT_TRUE(leaves_as_a_train());

  for (const int off : {1, 0}) {
    ASSERT_EQ(setsockopt(its_socket, SOL_SOCKET, SO_NO_CHECK, &off, sizeof off), 0);
    EXPECT_FALSE(leaves_as_a_train());
  }
  int tries = 0;
  while (tries < 2000 && !leaves_as_a_train()) ++tries;
  EXPECT_LT(tries, 2000);
}

class Trains : public testing::Test {
 protected:
  static constexpr std::size_t kFull = 1500 - node::kIpUdpBytes;

  /// In one flush. All must arrive as they were, in their order.
  void send(const std::vector<std::pair<NodeId, std::size_t>>& senders_and_sizes, bool checksums = true) {
    const Socket socket;
    AddressBook book;
    book.nodes = {{kServer0, socket.address()}, {kServer1, listener.socket.address()}};
    book.bundle = false;
    const Routes routes(book, kServer0, 1500);
    node::Counters counters;
    const int its_socket = Socket().number();
    Sender sender(socket, routes, counters);
    const int off = checksums ? 0 : 1;
    ASSERT_EQ(setsockopt(its_socket, SOL_SOCKET, SO_NO_CHECK, &off, sizeof off), 0);
    std::deque<Buffer> sent;
    for (const auto& [from, size] : senders_and_sizes) {
      sent.push_back(test::numbered({from, kServer1, {}}, sent.size(), size));
      if (sent.size() == ping) sent.back()[node::kEnvelopeBytes + 1] = node::kSizedPingType;
      sender.add(routes.direct(kServer1), sent.back());
    }
    sender.flush();
    ASSERT_TRUE(listener.hears(sent.size()));
    EXPECT_TRUE(std::ranges::equal(listener.heard, sent, {}, &test::Listener::Heard::datagram));
  }

  test::Listener listener;
  std::size_t ping = 0;  ///< which datagram is one, counted from 1
  const std::vector<std::pair<NodeId, std::size_t>> nearly_full = {
      {kSite, kFull - 1}, {kSite, kFull}, {kSite, kFull - kMostPadding}, {kSite, 100}};
};

TEST_F(Trains, NearlyFullDatagramsAndAShortOneCrossTheKernelAsOne) {
  listener.socket.accept_trains();
  send(nearly_full);
  EXPECT_EQ(listener.packets, 1);
}

TEST_F(Trains, AreOrdinaryPacketsToAReceiverThatJoinsNone) {
  send(nearly_full);
  EXPECT_EQ(listener.packets, 4);
}

TEST_F(Trains, OneThatIsRefusedGoesPacketByPacket) {
  listener.socket.accept_trains();
  send(nearly_full, false);
  EXPECT_EQ(listener.packets, 4);
}

TEST_F(Trains, EndAtAShortPacketAndAtAnotherSender) {
  listener.socket.accept_trains();
  send({{kSite, kFull},
        {kSite, kFull - kMostPadding - 1},
        {kSite, kFull},
        {NodeId::site(1), kFull},
        {kSite, kFull}});
  EXPECT_EQ(listener.packets, 4);
}

// V294
TEST_F(Trains, NeitherEndNorStartWithAPing) {
  listener.socket.accept_trains();
  ping = 3;
  send(std::vector(5, std::pair(kSite, kFull)));
  EXPECT_EQ(listener.packets, 3);
}

TEST_F(Trains, AreNoLongerThanTheKernelTakes) {
  listener.socket.accept_trains();
  send(std::vector(70, std::pair(kSite, kFull - 7)));
  EXPECT_EQ(listener.packets, 2);
}

TEST_F(Trains, PaddingThatCannotBeTrueIsLeftForTheKeyedCheck) {
  for (const std::uint8_t count : {0, 3, 255}) {
    const Buffer sent = {kPaddedStart[0], 1, count};
    Buffer packet = sent;
    Bytes got;
    for_each_packet(packet, packet.size(), [&](Bytes one) { got = one; });
    EXPECT_TRUE(std::ranges::equal(got, sent));
  }
}

INSTANTIATE_TEST_SUITE_P(Bundled, SenderTest, testing::Bool());

TEST(Bundle, AnyBytesYieldPiecesOfThePacketOnly) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    Buffer packet(4 + random() % 60);
    for (std::uint8_t& byte : packet) byte = random() % 2 == 0 ? 0 : random() % 16;
    WireWriter(packet.data()).put(kBundleMark);
    std::size_t pieces = 0;
    for_each_datagram(packet, [&](Bytes datagram) {
      ++pieces;
      ASSERT_GE(datagram.data(), packet.data());
      ASSERT_LE(datagram.data() + datagram.size(), packet.data() + packet.size());
    });
    ASSERT_GE(pieces, 1U);
  }
}

AddressBook small_book() {
  AddressBook book;
  book.nodes = {{kServer0, {.port = 1}}, {kServer1, {.port = 2}}, {kSite, {.port = 3}}};
  book.switch_uplink = {{.port = 4}};
  book.switch_downlink = {{.port = 5}};
  return book;
}

std::vector<int> ports_for(const AddressBook& book, const node::Envelope& envelope) {
  const Routes routes(book, envelope.from);
  std::vector<int> ports;
  for (const Routes::Destination hop : routes.first_hops(envelope)) {
    if (hop != Routes::kNowhere) ports.push_back(ntohs(routes.address(hop).sin_port));
  }
  return ports;
}

TEST(Routes, OnlyTheFronthaulCrossesTheSwitch) {
  using testing::ElementsAre;
  AddressBook book = small_book();
  EXPECT_THAT(ports_for(book, {kSite, kServer0, kServer1}), ElementsAre(4));
  EXPECT_THAT(ports_for(book, {kServer0, kSite, {}}), ElementsAre(5));
  EXPECT_THAT(ports_for(book, {kServer0, kServer1, {}}), ElementsAre(2));
  EXPECT_THAT(ports_for(book, {kServer0, NodeId::upper(7), {}}), ElementsAre());
  book.office_through_switch = true;
  EXPECT_THAT(ports_for(book, {kServer0, kServer1, {}}), ElementsAre(5));
  book.switch_uplink = book.switch_downlink = {};
  EXPECT_THAT(ports_for(book, {kSite, kServer0, kServer1}), ElementsAre(1, 2));
}

TEST(AddressBook, ReadsBackAndNamesTheLineOfAMistake) {
  const TempDir folder;
  const auto file = folder.path() / "network.yaml";
  AddressBook book = small_book();
  book.epoch = wall_now();
  write_address_book(file, book);
  const AddressBook read = read_address_book(file);
  EXPECT_EQ(read.epoch, book.epoch);
  EXPECT_EQ(read.nodes, book.nodes);
  EXPECT_EQ(read.switch_downlink, book.switch_downlink);

  for (const char* line : {"nodes: {server-0: localhost}", "nodes: {server-0: '127.0.0.1:70000'}", "epoch: 5",
                           "nodes: {sever-0: '127.0.0.1:1'}", "time_scale: .nan", "switch_uplink: 5",
                           "nodes: {server-0: '127.0.0.1:1', site-0: '127.0.0.1:1'}"}) {
    std::ofstream(file) << "bundle: true\r\n" << line << "\r\n";
    EXPECT_THAT([&] { read_address_book(file); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("network.yaml:2: ")))
        << line;
  }
}

TEST(Lateness, RecordsLongDelaysWithoutOverlap) {
  Lateness lateness;
  EXPECT_FALSE(lateness.note(0, micros(250)));
  EXPECT_EQ(lateness.note(0, micros(400)).value().from, 0);
  EXPECT_EQ(lateness.note(micros(100), micros(500)).value().from, micros(400));
}

}  // namespace
}  // namespace ranpool::live
