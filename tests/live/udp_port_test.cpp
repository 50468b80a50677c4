#include "live/udp_port.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/random.h"
#include "support/loopback.h"

namespace ranpool::live {
namespace {

constexpr NodeId kFrom = NodeId::upper(0);
constexpr NodeId kTo = NodeId::server(0);
constexpr int kShards = 3;

/// Random bytes after an envelope, with a nonce of its own.
test::Buffer datagram_for(std::uint8_t shard, std::size_t size, Random& random) {
  test::Buffer bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random());
  node::write_envelope({.from = kFrom, .to = kTo, .shard = shard}, bytes);
  WireWriter(&bytes[node::kNonceOffset]).put(random());
  return bytes;
}

struct Wire {
  bool bundle;
  std::size_t mtu;
};

class UdpPortTest : public testing::TestWithParam<Wire> {
 protected:
  UdpPortTest() {
    AddressBook book;
    book.bundle = GetParam().bundle;
    book.nodes = {{kFrom, source.address()}, {kTo, sockets[0].address()}};
    sender.emplace(source, routes.emplace_back(book, kFrom, GetParam().mtu), counters, false);
    routes.emplace_back(book, kTo, GetParam().mtu);
    for (const Socket& socket : sockets) {
      shards.emplace_back(socket, routes.back(), counters, false);
    }
  }

  Socket source;
  std::vector<Socket> sockets = Socket::for_shards({}, kShards);
  std::deque<Routes> routes;
  node::Counters counters;
  std::optional<UdpPort> sender;
  std::deque<UdpPort> shards;
  Random random{1};
};

TEST_P(UdpPortTest, DatagramsOfAnySizeReachTheirShardWholeAndInOrderAndCanBeKept) {
  std::array<std::vector<test::Buffer>, kShards> sent;
  std::array<std::vector<Slice>, kShards> got;
  Arena copies(64 << 20, 0);
  const std::size_t packet = GetParam().mtu - node::kIpUdpBytes;
  for (const std::size_t size : {std::size_t{60}, packet - 1, packet, packet + 1, 2 * packet - 52,
                                 2 * packet - 51, std::size_t{300}, node::kMaxDatagramBytes}) {
    for (std::uint8_t i = 0; i < 2 * kShards; ++i) {
      const test::Buffer& bytes = sent[i % kShards].emplace_back(datagram_for(i % kShards, size, random));
      sender->send(node::read_envelope(bytes).value(), bytes);
    }
    sender->flush();
    for (int shard = 0; shard < kShards; ++shard) {
      ASSERT_TRUE(test::eventually([&] {
        for (const Received& one : shards[shard].receive()) {
          const Buffer memory = one.memory != nullptr ? *one.memory : copies.copy_of(one.datagram);
          got[shard].push_back({one.memory != nullptr ? one.datagram : memory.bytes(), memory});
        }
        return got[shard].size() == sent[shard].size();
      })) << size;
    }
  }
  for (int shard = 0; shard < kShards; ++shard) {
    for (std::size_t i = 0; i < sent[shard].size(); ++i)
      EXPECT_TRUE(std::ranges::equal(got[shard][i].bytes, sent[shard][i])) << i;
    got[shard].clear();
  }
}

INSTANTIATE_TEST_SUITE_P(Wires, UdpPortTest,
                         testing::Values(Wire{true, 9000}, Wire{false, 9000}, Wire{false, 1500},
                                         Wire{false, 1280}));

TEST(ShardSockets, AnAddressThatIsTakenIsStillAnError) {
  const std::vector<Socket> first = Socket::for_shards({}, 2);
  EXPECT_THROW(Socket::for_shards(first[0].address(), 2), std::system_error);
}

std::vector<test::Buffer> pieces_of(Bytes datagram) {
  std::vector<test::Buffer> pieces;
  for_each_piece(datagram, 1472, [&](const PieceHeader& header, Bytes part) {
    test::Buffer& piece = pieces.emplace_back(header.begin(), header.end());
    piece.insert(piece.end(), part.begin(), part.end());
  });
  return pieces;
}

TEST(Joiner, JoinsShuffledAndRepeatedPiecesButNoDatagramThatLacksOne) {
  Random random(2);
  std::vector<test::Buffer> whole;
  std::vector<test::Buffer> pieces;
  for (int i = 0; i < 40; ++i) {
    const test::Buffer datagram = datagram_for(0, 5000 + i % 2 * (random() % 50'000), random);
    std::vector<test::Buffer> own = pieces_of(datagram);
    i % 4 == 0 ? own.pop_back() : whole.push_back(datagram);
    own.push_back(own.front());
    pieces.insert(pieces.end(), own.begin(), own.end());
  }
  for (std::size_t i = 1; i < pieces.size(); ++i) std::swap(pieces[i], pieces[random() % (i + 1)]);
  Arena arena(16 << 20, 0);
  Joiner joiner(arena);
  std::vector<test::Buffer> joined;
  for (const test::Buffer& piece : pieces) {
    ASSERT_EQ(envelope_of_packet(piece).value().to, kTo);
    if (const Buffer one = joiner.add(piece)) joined.emplace_back(one.bytes().begin(), one.bytes().end());
  }
  EXPECT_TRUE(std::ranges::is_permutation(joined, whole));
}

TEST(Joiner, AFloodOfBrokenPiecesTakesBoundedMemory) {
  Random random(3);
  Arena arena(32 << 20, 0);
  Joiner joiner(arena);
  for (int i = 0; i < 20'000; ++i) {
    test::Buffer piece = pieces_of(datagram_for(0, 2000, random))[0];
    WireWriter(&piece[node::kEnvelopeBytes]).put(static_cast<std::uint32_t>(random()));
    joiner.add(piece);
  }
  Buffer whole;
  for (const test::Buffer& piece : pieces_of(datagram_for(0, 60'000, random))) whole = joiner.add(piece);
  EXPECT_TRUE(whole);
}

}  // namespace
}  // namespace ranpool::live
