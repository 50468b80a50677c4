// Every message that grows with the settings or with state, at its largest and at the least MTU.
#include <gtest/gtest.h>

#include "protocol/exam_messages.h"
#include "protocol/inquiry_messages.h"
#include "protocol/petition_messages.h"
#include "protocol/recovery_messages.h"
#include "protocol/relay_parts.h"
#include "protocol/revocation_messages.h"
#include "protocol/run_outbox.h"
#include "protocol/site_room.h"
#include "support/fake_host.h"

namespace ranpool::protocol {
namespace {

class MessageSizes : public testing::Test {
 protected:
  /// Behind all that can begin a datagram for a site.
  template <typename Entry>
  void expect_to_cross_the_fronthaul(std::size_t bytes) {
    RunOutbox outbox(context_, NodeId::site(0));
    outbox.set_tenure({.term = 1});
    outbox.add_with(Entry{}, std::vector<std::uint8_t>(bytes));
    outbox.flush();
    EXPECT_LE(host_.sent.back().bytes.size() + node::kTagBytes + node::kIpUdpBytes, Settings::kLeastMtu);
    expect_whole<Entry>(bytes);
  }
  template <typename Entry>
  void expect_to_cross_the_office(std::size_t bytes) {
    Outbox outbox(context_, NodeId::server(0));
    outbox.add_with(Entry{}, std::vector<std::uint8_t>(bytes));
    outbox.flush();
    expect_whole<Entry>(bytes);
  }

 private:
  template <typename Entry>
  void expect_whole(std::size_t bytes) {
    const std::vector<fake::Packet> sent = std::exchange(host_.sent, {});
    ASSERT_EQ(sent.size(), 1U) << int{Entry::kType};
    EXPECT_EQ(sent[0].entries<Entry>().at(0).length, bytes) << int{Entry::kType};
  }
  static Settings at_the_least_mtu() {
    Settings settings = fake::small_pool();
    settings.mtu = Settings::kLeastMtu;
    return settings;
  }

  const Settings settings_ = at_the_least_mtu();
  fake::Host host_;
  Context context_{settings_, NodeId::upper(0), host_, 4096, 0};
};

TEST_F(MessageSizes, ThoseOfASiteFitOnePacket) {
  expect_to_cross_the_fronthaul<Roll>((Settings::kMaxServers + 7) / 8);
  expect_to_cross_the_fronthaul<RolledLives>(kLivesInAPage * sizeof(Life));
  expect_to_cross_the_fronthaul<FreedSamples>(kItemsAfter<FreedSamples, BlockId> * wire_size<BlockId>());
  expect_to_cross_the_fronthaul<DecodedPart>(DecodedPart::kBytes);
  expect_to_cross_the_fronthaul<RecordPart>(RecordPart::kBytes);
  expect_to_cross_the_fronthaul<SizedPing>(kRoomAfter<SizedPing>);
}

TEST_F(MessageSizes, ThoseOfTheOfficeFitOneDatagramAndTheirLengthsField) {
  constexpr std::size_t kFreedOfAPlace = 2 * Held::kMostFreed;
  constexpr std::size_t kMostHeld = 2048;
  expect_to_cross_the_office<Copy>(kMaxEntryBytes);
  expect_to_cross_the_office<Relay>(kMaxEntryBytes);
  expect_to_cross_the_office<RelayPart>(node::kMaxBatchBytes);
  expect_to_cross_the_office<HandedOn>(Settings::kMaxServers * wire_size<node::Heir>());
  expect_to_cross_the_office<Holding>(kMostHeld * wire_size<Held>());
  expect_to_cross_the_office<FreedCopies>((FreedCopies::kEnough + kFreedOfAPlace) * wire_size<CopyId>());
  expect_to_cross_the_office<Present>((Settings::kMaxUppers + 7) / 8);
  expect_to_cross_the_office<Revoked>(Settings::kMaxSites * wire_size<RevokedSite>());
  expect_to_cross_the_office<Petition>(Petition::kMostBytes);
}

}  // namespace
}  // namespace ranpool::protocol
