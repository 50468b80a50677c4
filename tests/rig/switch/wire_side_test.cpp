#include "rig/switch/wire_side.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <chrono>
#include <thread>

#include "rig/wire/card_port.h"
#include "rig/wire/memif_peer.h"
#include "rig/wire/wire_port.h"
#include "support/loopback.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

constexpr NodeId kServer = NodeId::server(0);
constexpr int kSites = 3;
/// Those of all sites fit the server's ring.
constexpr std::uint32_t kEach = 600;

test::Buffer numbered(int site, std::uint32_t number) {
  return test::numbered({NodeId::site(site), kServer, {}}, number, 100 + number * 13);
}

TEST(WireSide, ThreadsThatFillOneRingKeepEachSendersOrder) {
  live::AddressBook book;
  book.nodes = {{kServer, {.port = 1}}};
  for (int site = 0; site < kSites; ++site)
    book.nodes[NodeId::site(site)] = {.port = static_cast<std::uint16_t>(2 + site)};
  const live::Descriptor file(memfd_create("wire", MFD_CLOEXEC));
  const Wire wire(book, {.mtu = 9000, .dpdk = true, .switch_threads = kSites, .memif = false}, file);
  std::deque<WireSide::Lock> locks(wire.queues().size());
  node::Counters counters;
  CardPort card(wire, kServer, 0, counters, 0, false);

  const auto forward = [&](int site) {
    WirePort port(wire, NodeId::site(site), counters, 0, false);
    WireSide side(wire, nullptr, locks, site, {wire.queue_of(NodeId::site(site), 0).value()});
    for (std::uint32_t number = 0; number < kEach; ++number) {
      const test::Buffer datagram = numbered(site, number);
      port.send(node::read_envelope(datagram).value(), datagram);
      port.flush();
      for (const WireSide::Arrival& arrival : side.receive())
        side.pass(wire.queue_of(kServer, 0).value(), arrival.frame);
      EXPECT_EQ(side.flush(), 0);
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(kSites);
  for (int site = 0; site < kSites; ++site) threads.emplace_back(forward, site);

  std::array<std::uint32_t, kSites> next{};
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::milliseconds(test::kPatienceMs);
  for (std::uint32_t left = kSites * kEach; left > 0; std::this_thread::yield()) {
    ASSERT_TRUE(std::chrono::steady_clock::now() < give_up) << left << " frames never came";
    for (const live::Received& received : card.receive()) {
      const int site = node::read_envelope(received.datagram).value().from.index();
      ASSERT_TRUE(std::ranges::equal(received.datagram, numbered(site, next.at(site)++)));
      --left;
    }
  }
}

TEST(WireSide, ADeadServerSwallowsFramesAndTellsNobody) {
  live::AddressBook book;
  book.nodes = {{kServer, {.port = 1}}};
  const live::Descriptor file(memfd_create("wire", MFD_CLOEXEC));
  const Wire wire(book, {.mtu = 9000, .dpdk = true}, file);
  std::deque<WireSide::Lock> locks(wire.queues().size());
  const TempDir folder;
  const MemifPeer launcher(wire, folder.path());
  const MemifLinks no_links(wire, folder.path(), false);

  WireSide side(wire, &no_links, locks, 0, {});
  const std::size_t queue = wire.queue_of(kServer, 0).value();
  // More than a ring holds, so that frames that were kept anywhere would be refused.
  for (int count = 0; count <= 1 << wire.log2_ring_size(); ++count) {
    side.copy(queue, numbered(0, 0));
    ASSERT_EQ(side.flush(), 0);
  }
  std::array<Frame, 1> frames;
  EXPECT_EQ(wire.from_switch(wire.queues()[queue]).read(frames), 0);
}

}  // namespace
}  // namespace ranpool::rig
