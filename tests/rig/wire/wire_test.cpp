#include <gmock/gmock.h>
#include <sys/mman.h>

#include "rig/wire/wire_port.h"
#include "support/loopback.h"

namespace ranpool::rig {
namespace {

constexpr NodeId kServer = NodeId::server(0);
constexpr NodeId kSite = NodeId::site(1);
constexpr NodeId kUpper = NodeId::upper(0);

live::AddressBook book() {
  live::AddressBook all;
  all.nodes = {
      {kServer, {.port = 1}}, {NodeId::site(0), {.port = 2}}, {kSite, {.port = 2}}, {kUpper, {.port = 3}}};
  return all;
}

class WireTest : public testing::Test {
 protected:
  const Wire::Queue& queue_of(NodeId node) const { return wire.queues()[wire.queue_of(node, 0).value()]; }
  /// Plays the switch. Returns how many frames were passed on.
  std::size_t pass(NodeId from, NodeId to) {
    frames.resize(wire.to_switch(queue_of(from)).read(frames = std::vector<Frame>(1 << 16)));
    return wire.from_switch(queue_of(to)).write(frames);
  }
  static void send(live::Port& port, Bytes datagram) {
    port.send(node::read_envelope(datagram).value(), datagram);
    port.flush();
  }

  live::Descriptor file{memfd_create("wire", MFD_CLOEXEC)};
  Wire wire{book(), {.mtu = 1500, .dpdk = true, .server_queues = 3}, file};
  node::Counters counters;
  std::vector<Frame> frames;
};

TEST_F(WireTest, EachShardHasAQueueAndSitesOfOneProcessShareOne) {
  EXPECT_EQ(wire.queues().size(), 5U);
  EXPECT_NE(wire.queue_of(kServer, 1), wire.queue_of(kServer, 2));
  EXPECT_EQ(wire.queue_of(kSite, 2), wire.queue_of(NodeId::site(0), 0));
  EXPECT_FALSE(wire.queue_of(NodeId::site(2), 0));
}

TEST_F(WireTest, DatagramsOfAnySizeCrossInFramesThatFitWhileBothEndsRestart) {
  std::optional<WirePort> upper;
  std::optional<WirePort> site;
  // More frames than a ring's positions can count.
  for (std::uint32_t i = 0; i < 4000; ++i) {
    if (i % 1500 == 0) upper.emplace(wire, kUpper, counters, 0, false);
    if (i % 1700 == 0) site.emplace(wire, kSite, counters, 0, false);
    const test::Buffer sent =
        test::numbered({kUpper, kSite, {}}, i, 60 + i * 7919 % (node::kMaxDatagramBytes - 59));
    send(*upper, sent);
    pass(kUpper, kSite);
    for (const Frame& frame : frames) ASSERT_LE(frame.length, 1500 + live::kEthernetHeaderBytes);
    std::span<const live::Received> got = site->receive();
    while (site->has_more() && got.empty()) got = site->receive();
    ASSERT_EQ(got.size(), 1U);
    ASSERT_TRUE(std::ranges::equal(got[0].datagram, sent)) << i;
  }
}

TEST_F(WireTest, WhatAFullRingRefusesIsCounted) {
  WirePort site(wire, kSite, counters, 0, false);
  const std::size_t room = std::size_t{1} << wire.log2_ring_size();
  for (std::size_t i = 0; i < room + 7; ++i) send(site, test::numbered({kSite, kUpper, {}}, 0));
  EXPECT_EQ(counters.get(node::Counter::unsent_datagrams), 7);
  EXPECT_EQ(pass(kSite, kUpper), room);
}

TEST_F(WireTest, AFrameThatLiesOutsideHasNoBytes) {
  const auto end = static_cast<std::uint32_t>(wire.bytes().size());
  EXPECT_EQ(wire.bytes({.length = 100, .offset = end - 100}).size(), 100U);
  EXPECT_TRUE(wire.bytes({.length = 100, .offset = end - 99}).empty());
  EXPECT_TRUE(wire.bytes({.length = 9000}).empty());
}

}  // namespace
}  // namespace ranpool::rig
