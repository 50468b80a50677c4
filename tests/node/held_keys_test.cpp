#include "node/held_keys.h"

#include <gtest/gtest.h>

#include <thread>

#include "node/seal.h"

namespace ranpool::node {
namespace {

using Buffer = std::vector<std::uint8_t>;

Buffer sealed(Sealer& sealer, NodeId from) {
  Buffer bytes(kEnvelopeBytes + 20 + kTagBytes, 7);
  write_envelope({.from = from, .to = NodeId::server(0), .also_to = {}}, bytes);
  EXPECT_TRUE(sealer.seal(bytes));
  return bytes;
}

class ChangingKeys : public testing::Test {
 protected:
  const Keyring old_keys = Keyring::derive(random_key(), 2);
  const Keyring new_keys = Keyring::derive(random_key(), 2);
  Sealer with_old{old_keys};
  Sealer with_new{new_keys};
  HeldKeys held{old_keys};
  Sealer ours{held};
};

TEST_F(ChangingKeys, ASealerSendsWithOneAndAcceptsBoth) {
  for (const NodeId from : {NodeId::site(1), NodeId::upper(0)}) {
    held.replace(old_keys);
    EXPECT_FALSE(ours.open(sealed(with_new, from)));
    held.replace(old_keys, new_keys);
    EXPECT_TRUE(ours.open(sealed(with_old, from)) && ours.open(sealed(with_new, from)));
    EXPECT_TRUE(with_old.open(sealed(ours, from)));
    held.replace(new_keys, old_keys);
    EXPECT_TRUE(ours.open(sealed(with_new, from)) && ours.open(sealed(with_old, from)));
    EXPECT_TRUE(with_new.open(sealed(ours, from)));
    // Its subkey is still at hand, and was the last that this sender used.
    held.replace(new_keys);
    EXPECT_FALSE(ours.open(sealed(with_old, from)));
    EXPECT_TRUE(ours.open(sealed(with_new, from)));
  }
}

TEST_F(ChangingKeys, NeitherKeyOfASiteSpeaksForAnother) {
  held.replace(old_keys, new_keys);
  for (const Keyring& keys : {old_keys, new_keys}) {
    Sealer site(Keyring{.pool = keys.sites.at(0), .sites = {{1, keys.sites.at(0)}}});
    EXPECT_FALSE(ours.open(sealed(site, NodeId::site(1))));
    EXPECT_FALSE(ours.open(sealed(site, NodeId::server(1))));
  }
}

TEST(DusKey, SpeaksAsItsOwnUpperNodeAndToServersOnly) {
  Keyring all = Keyring::derive(random_key(), 2);
  all.has_dus = true;
  Sealer office(all);
  const Key own = all.sites.at(0);
  Sealer du(Keyring{.pool = own, .sites = {{0, own}, {1, own}}});
  const auto passes = [&](NodeId from, NodeId to, NodeId also_to = {}) {
    Buffer bytes(kEnvelopeBytes + kTagBytes);
    write_envelope({from, to, also_to}, bytes);
    return du.seal(bytes) && office.open(bytes);
  };
  const NodeId upper = NodeId::upper(0);
  const NodeId other = NodeId::upper(1);
  const NodeId server = NodeId::server(0);
  EXPECT_TRUE(passes(upper, server, NodeId::server(1)));
  EXPECT_FALSE(passes(other, server));
  EXPECT_FALSE(passes(upper, other));
  EXPECT_FALSE(passes(upper, server, other));
  EXPECT_FALSE(passes(upper, NodeId::site(1)));
  EXPECT_FALSE(passes(server, other));
  EXPECT_FALSE(passes(server, upper, NodeId::server(1)));
  EXPECT_FALSE(passes(server, NodeId::server(1), upper));
}

TEST_F(ChangingKeys, OnlyASendersFirstDatagramIsTriedWithTheWrongKey) {
  ASSERT_TRUE(ours.open(sealed(with_old, NodeId::site(0))));
  held.replace(old_keys, new_keys);
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(ours.open(sealed(with_old, NodeId::site(0))));
    ASSERT_TRUE(ours.open(sealed(with_new, NodeId::site(1))));
  }
  EXPECT_EQ(ours.derivations(), 3);
}

TEST_F(ChangingKeys, NoDatagramIsRefusedWhileAnotherThreadSwitches) {
  held.replace(old_keys, new_keys);
  std::atomic<int> rounds = 0;
  const auto read = [&](const std::stop_token& stop) {
    Sealer own(held);
    std::array<Sealer, 3> senders = {Sealer(old_keys), Sealer(new_keys), Sealer(held)};
    // Relaxed, so that the count orders nothing for ThreadSanitizer.
    for (; !stop.stop_requested(); rounds.fetch_add(1, std::memory_order_relaxed)) {
      for (Sealer& sender : senders) EXPECT_TRUE(own.open(sealed(sender, NodeId::site(1))));
    }
  };
  const std::array readers = {std::jthread(read), std::jthread(read)};
  for (int burst = 0; burst < 10; ++burst) {
    for (const int seen = rounds; rounds == seen;) std::this_thread::yield();
    for (int step = 0; step < 1000; ++step) {
      held.replace(new_keys, old_keys);
      held.replace(old_keys, new_keys);
    }
  }
}

}  // namespace
}  // namespace ranpool::node
