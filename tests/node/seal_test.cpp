#include "node/seal.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <set>

#include "base/random.h"
#include "node/gmac.h"

namespace ranpool::node {
namespace {

using Buffer = std::vector<std::uint8_t>;

Buffer datagram(NodeId from, NodeId to, NodeId also_to = {}) {
  Buffer bytes(kEnvelopeBytes + 50 + kTagBytes, 7);
  write_envelope({.from = from, .to = to, .also_to = also_to}, bytes);
  return bytes;
}

Gmac::Tag reference_tag(const Key& key, Gmac::Nonce nonce, Bytes data) {
  Gmac::Tag tag{};
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  int size = 0;
  EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, key.data(), nonce.data());
  EVP_EncryptUpdate(context, nullptr, &size, data.data(), static_cast<int>(data.size()));
  EVP_EncryptFinal_ex(context, nullptr, &size);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data());
  EVP_CIPHER_CTX_free(context);
  return tag;
}

TEST(Gmac, IsAesGcmWithNothingToEncrypt) {
  Random random(1);
  const auto byte = [&] { return static_cast<std::uint8_t>(random()); };
  for (std::size_t size = 1; size < kMaxDatagramBytes; size += size < 1200 ? 1 : 997) {
    Key key;
    std::array<std::uint8_t, kNonceBytes> nonce{};
    Buffer data(size);
    std::ranges::generate(key, byte);
    std::ranges::generate(nonce, byte);
    std::ranges::generate(data, byte);
    for (const auto make : {make_gmac, make_openssl_gmac}) {
      ASSERT_EQ(make(key)->tag(nonce, data), reference_tag(key, nonce, data)) << size;
    }
  }
}

class SealTest : public testing::Test {
 protected:
  Key master = random_key();
  Sealer server{Keyring::derive(master, 4)};
};

TEST_F(SealTest, RejectsEveryFlippedBitAndEveryTruncation) {
  Buffer bytes = datagram(NodeId::server(0), NodeId::server(1));
  ASSERT_TRUE(server.seal(bytes));
  ASSERT_TRUE(server.open(bytes));
  for (std::size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    Buffer damaged = bytes;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(server.open(damaged)) << bit;
  }
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(server.open(Bytes(bytes).first(size)));
}

TEST_F(SealTest, ASiteSpeaksForItselfAlone) {
  const Key own = derive_site_key(master, 2);
  Sealer site(Keyring{.pool = own, .sites = {{1, own}, {2, own}}});
  const auto accepted = [&](Buffer bytes) { return site.seal(bytes) && server.open(bytes); };
  EXPECT_TRUE(accepted(datagram(NodeId::site(2), NodeId::server(0), NodeId::server(1))));
  EXPECT_FALSE(accepted(datagram(NodeId::site(1), NodeId::server(0))));
  EXPECT_FALSE(accepted(datagram(NodeId::server(0), NodeId::site(1))));
  EXPECT_FALSE(accepted(datagram(NodeId::server(0), NodeId::server(1))));
  EXPECT_FALSE(accepted(datagram(NodeId::server(0), NodeId::site(2), NodeId::server(1))));
  EXPECT_FALSE(accepted(datagram(NodeId::server(0), NodeId::site(2), NodeId::site(1))));
  EXPECT_FALSE(accepted(datagram(NodeId::upper(0), NodeId::server(1), NodeId::site(2))));
  EXPECT_FALSE(accepted(datagram(NodeId::site(2), NodeId::site(1))));
  EXPECT_FALSE(accepted(datagram(NodeId::site(900), NodeId::server(1))));
}

TEST_F(SealTest, AnotherRunsDatagramIsRejected) {
  Buffer bytes = datagram(NodeId::site(0), NodeId::server(1));
  ASSERT_TRUE(Sealer(Keyring::derive(random_key(), 4)).seal(bytes));
  EXPECT_FALSE(server.open(bytes));
}

TEST_F(SealTest, NoncesDoNotRepeatAcrossLives) {
  std::set<std::string> nonces;
  for (int life = 0; life < 10; ++life) {
    Sealer sealer(Keyring::derive(master, 0));
    for (int i = 0; i < 10; ++i) {
      Buffer bytes = datagram(NodeId::server(0), NodeId::upper(0));
      ASSERT_TRUE(sealer.seal(bytes));
      nonces.emplace(&bytes[kNonceOffset], &bytes[kNonceOffset + kNonceBytes]);
    }
  }
  EXPECT_EQ(nonces.size(), 100U);
}

TEST(Keys, HexReadsBack) {
  const Key key = random_key();
  EXPECT_EQ(key_from_hex(to_hex(key)), key);
  EXPECT_FALSE(key_from_hex("00"));
  EXPECT_FALSE(key_from_hex(std::string(32, 'x')));
}

}  // namespace
}  // namespace ranpool::node
