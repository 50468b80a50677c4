#include "node/envelope.h"

#include <gmock/gmock.h>

#include <vector>

namespace ranpool::node {
namespace {

constexpr Envelope kSample{.from = NodeId::site(3),
                           .to = NodeId::server(1),
                           .also_to = NodeId::server(2),
                           .life = 7,
                           .fingerprint = 0xA1B2C3D4,
                           .sent = -2,
                           .shard = 5,
                           .boot = 0x8102030405060708};
constexpr std::uint8_t kUnwritten = 0xEE;

std::vector<std::uint8_t> datagram(const Envelope& envelope) {
  std::vector<std::uint8_t> bytes(kEnvelopeBytes + 1, kUnwritten);
  write_envelope(envelope, bytes);
  return bytes;
}

TEST(Envelope, HasAFixedLayoutWithTheBootAsItsSalt) {
  std::vector<std::uint8_t> expected = {
      0x11, 0x40, 0x00, 0x28,                          // eCPRI common header
      0x40, 0x03, 0x00, 0x01, 0x00, 0x02, 0x00, 0x00,  // from, to, also to, reserved
      0x00, 0x00, 0x00, 0x07, 0xA1, 0xB2, 0xC3, 0xD4,  // life, fingerprint
      0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFE,  // sent
  };
  EXPECT_EQ(expected.size(), kNonceOffset);
  expected.insert(expected.end(), {0x81, 2, 3, 4, 5, 6, 7, 8});
  expected.resize(kNonceOffset + kNonceBytes, 0);
  expected.insert(expected.end(), {5, 0, 0, 0, kUnwritten});
  EXPECT_THAT(datagram(kSample), testing::ElementsAreArray(expected));
}

TEST(Envelope, ReadsWhatWasWritten) {
  const auto read = read_envelope(datagram(kSample));
  ASSERT_TRUE(read.has_value());
  EXPECT_EQ(read->from, kSample.from);
  EXPECT_EQ(read->to, kSample.to);
  EXPECT_EQ(read->also_to, kSample.also_to);
  EXPECT_EQ(read->life, kSample.life);
  EXPECT_EQ(read->fingerprint, kSample.fingerprint);
  EXPECT_EQ(read->sent, kSample.sent);
  EXPECT_EQ(read->shard, kSample.shard);
  EXPECT_EQ(read->boot, kSample.boot);
}

TEST(Envelope, IsForItsTwoReceiversOnly) {
  EXPECT_TRUE(kSample.is_for(NodeId::server(1)));
  EXPECT_TRUE(kSample.is_for(NodeId::server(2)));
  EXPECT_FALSE(kSample.is_for(NodeId::site(1)));
  EXPECT_FALSE(kSample.is_for(kSample.from));
}

TEST(Envelope, RefusesEveryTruncation) {
  const auto bytes = datagram(kSample);
  for (std::size_t size = 0; size <= kEnvelopeBytes; ++size) {
    EXPECT_EQ(read_envelope(Bytes(bytes).first(size)).has_value(), size == kEnvelopeBytes) << size;
  }
}

TEST(Envelope, RefusesAnyOtherEcpriHeader) {
  for (int bit = 0; bit < 32; ++bit) {
    auto bytes = datagram(kSample);
    bytes[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(read_envelope(bytes).has_value()) << bit;
  }
}

TEST(Envelope, NeedsASenderAndAFirstReceiverButNoSecond) {
  const auto accepted_without = [](NodeId Envelope::*field) {
    Envelope envelope = kSample;
    envelope.*field = NodeId();
    return read_envelope(datagram(envelope)).has_value();
  };
  EXPECT_FALSE(accepted_without(&Envelope::from));
  EXPECT_FALSE(accepted_without(&Envelope::to));
  EXPECT_TRUE(accepted_without(&Envelope::also_to));
}

}  // namespace
}  // namespace ranpool::node
