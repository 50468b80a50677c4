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
  for (const std::size_t size :
       {std::size_t{60}, packet - 1, packet, packet + 1, 2 * packet - 60, 2 * packet - 59, std::size_t{300},
        node::kMaxBatchBytes, node::kMaxBatchBytes + 1, node::kMaxDatagramBytes}) {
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

std::vector<test::Buffer> pieces_of(Bytes datagram, std::size_t packet_bytes = 1472) {
  std::vector<test::Buffer> pieces;
  const auto add = [&](const PieceHeader& header, Bytes part) {
    test::Buffer& piece = pieces.emplace_back(header.begin(), header.end());
    piece.insert(piece.end(), part.begin(), part.end());
  };
  for_each_piece(datagram, packet_bytes, add);
  ParityMaker().for_each_piece(datagram, packet_bytes, add);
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

TEST(Joiner, ForgedPiecesBetweenADatagramsOwnDoNotDisplaceIt) {
  Random random(5);
  Arena arena(16 << 20, 0);
  Joiner joiner(arena);
  Buffer joined;
  for (const test::Buffer& piece : pieces_of(datagram_for(0, 50'000, random))) {
    joined = joiner.add(piece);
    for (int forged = 0; forged < 100; ++forged)
      joiner.add(pieces_of(datagram_for(0, 1465, random), 1472).back());
  }
  EXPECT_TRUE(joined);
}

/// How often the datagram comes out of those of its pieces that `is_lost(index)` spares.
template <typename IsLost>
int times_joined(Joiner& joiner, const test::Buffer& datagram, std::size_t packet_bytes, IsLost is_lost) {
  int times = 0;
  std::size_t index = 0;
  for (const test::Buffer& piece : pieces_of(datagram, packet_bytes)) {
    EXPECT_LE(piece.size(), packet_bytes);
    const Buffer whole = is_lost(index++) ? Buffer() : joiner.add(piece);
    if (!whole) continue;
    EXPECT_TRUE(std::ranges::equal(whole.bytes(), datagram));
    ++times;
  }
  return times;
}

TEST(Joiner, ALongDatagramOutlivesAnyRunOfLossesAsLongAsItHasStripes) {
  Random random(4);
  Arena arena(64 << 20, 0);
  Joiner joiner(arena);
  for (const std::size_t packet : {1252, 8972}) {
    for (const std::size_t size : {node::kMaxBatchBytes + 1, node::kMaxDatagramBytes}) {
      const std::size_t pieces = count_pieces(size, packet - kPieceHeaderBytes);
      const std::size_t stripes = count_stripes(size, packet - kPieceHeaderBytes);
      const test::Buffer datagram = datagram_for(0, size, random);
      for (std::size_t first = 0; first + stripes <= pieces; ++first) {
        const auto is_lost = [&](std::size_t index) { return index >= first && index < first + stripes; };
        ASSERT_EQ(times_joined(joiner, datagram, packet, is_lost), 1) << size << " from " << first;
      }
    }
  }
}

// Without parity, a third would arrive.
TEST(Joiner, NineInTenDatagramsOf150KilobytesCrossANetworkThatLosesOnePacketInAHundred) {
  Random random(5);
  Arena arena(64 << 20, 0);
  Joiner joiner(arena);
  test::Buffer datagram = datagram_for(0, 150'000, random);
  int joined = 0;
  for (int i = 0; i < 1000; ++i) {
    WireWriter(&datagram[node::kNonceOffset]).put(random());
    joined += times_joined(joiner, datagram, 1472, [&](std::size_t) { return random.uniform() < 0.01; });
  }
  EXPECT_NEAR(joined, 925, 25);
}

TEST(Joiner, AFloodOfBrokenPiecesTakesBoundedMemory) {
  Random random(3);
  Arena arena(64 << 20, 0);
  Joiner joiner(arena);
  for (int i = 0; i < 20'000; ++i) {
    test::Buffer piece = pieces_of(datagram_for(0, 2000, random))[0];
    const auto size = static_cast<std::uint32_t>(random() % (2 * node::kMaxDatagramBytes));
    WireWriter(&piece[node::kEnvelopeBytes]).put(size, static_cast<std::uint32_t>(random() % (size + 100)));
    joiner.add(piece);
  }
  Buffer whole;
  for (const test::Buffer& piece : pieces_of(datagram_for(0, 60'000, random))) whole = joiner.add(piece);
  EXPECT_TRUE(whole);
}

}  // namespace
}  // namespace ranpool::live
