// A slot's way from the upper node to its owner, and to the standby that asks for it.
#include <gmock/gmock.h>

#include "node/seal.h"
#include "protocol/bit_sequence.h"
#include "protocol/pdsch_wire.h"
#include "server/downlink/submitted_blocks.h"
#include "server/jobs.h"
#include "server/shard.h"
#include "server/small_pool.h"
#include "support/submission_parts.h"

namespace ranpool::server {
namespace {

using node::Counter;
using protocol::Resubmit;
using protocol::SubmissionPart;
using Aired = std::vector<fake::Cell::Aired>;

// A site airs nothing until its run is in the ledger.
constexpr Slot kAired = 20;

struct Shape {
  int mtu = 9000;
  bool dus = false;
};

void PrintTo(const Shape& shape, std::ostream* out) {
  *out << (shape.dus ? "Dus" : "Mtu" + std::to_string(shape.mtu));
}

protocol::Settings pool_of(Shape shape) {
  protocol::Settings settings = a_site_each();
  settings.mtu = shape.mtu;
  settings.dus = shape.dus;
  settings.uppers = shape.dus ? settings.sites : 1;
  return settings;
}

void submit(fake::Stage& stage) {
  for (int upper = 0; upper < stage.settings.uppers; ++upper) stage.start(NodeId::upper(upper));
  stage.application.add(0, kAired, 1, 0, 273, 27);
  stage.application.add(1, kAired, 5, 0, 4, 5);
  stage.application.add(1, kAired, 6, 4, 30, 12);
}

class Submissions : public SmallPool, public testing::WithParamInterface<Shape> {
 protected:
  Submissions() : SmallPool(pool_of(GetParam())) {
    fake::Stage calm(stage.settings);
    calm.start_servers();
    for (int site = 0; site < calm.settings.sites; ++site) calm.start(NodeId::site(site));
    submit(calm);
    calm.run_until(slot_end(kAired));
    right = calm.cell().aired;
    EXPECT_EQ(right.size(), 2);
    submit(stage);
  }

  Aired aired() {
    stage.run_until(slot_end(kAired));
    return cell.aired;
  }
  std::size_t parts_for(NodeId server) const { return stage.sent<SubmissionPart>(kUpper, server).size(); }
  /// Those for the owner.
  void change_parts(const std::function<void(SubmissionPart&)>& change) {
    stage.passes = [this, change](const fake::Packet& packet, NodeId to) {
      if (to != kOwner || !packet.has(SubmissionPart::kType)) return true;
      fake::Packet changed = packet;
      fake::change_parts(MutableBytes(changed.bytes).subspan(node::kEnvelopeBytes), change);
      stage.deliver(changed, to, fake::Stage::kOfficeDelay);
      return false;
    };
  }

  const protocol::Timing timing{stage.settings};
  const Nanos submitted = slot_start(kAired) + timing.submitted;
  Aired right;
};
INSTANTIATE_TEST_SUITE_P(Pools, Submissions, testing::Values(Shape{}, Shape{.mtu = 1500}, Shape{.dus = true}),
                         testing::PrintToStringParamName());

TEST_P(Submissions, GoToTheOwnerAloneWhileItSendsThem) {
  EXPECT_EQ(aired(), right);
  EXPECT_EQ(parts_for(kOwner), stage.settings.mtu == 9000 ? 6 : 2);
  EXPECT_EQ(parts_for(kStandby), 0);
  EXPECT_THAT(stage.sent<Resubmit>(), testing::IsEmpty());
  for (const fake::Packet& packet : stage.log) {
    if (!packet.has(SubmissionPart::kType)) continue;
    EXPECT_LE(packet.bytes.size() + node::kTagBytes + node::kIpUdpBytes,
              stage.settings.mtu == 9000 ? 9000 : 60'000);
  }
}

TEST_P(Submissions, AreResubmittedToTheStandbyWhenTheOwnerDies) {
  stage.run_until(submitted + fake::Stage::kOfficeDelay);
  stage.kill(kOwner);
  EXPECT_EQ(aired(), right);
  EXPECT_EQ(stage.sent<Resubmit>(kStandby, kUpper).size(), 1);
  EXPECT_EQ(stage.counter(kStandby, Counter::bad_messages), 0);
}

TEST_P(Submissions, AreResubmittedWhenTheOwnerLacksAPart) {
  bool has_lost_one = false;
  stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(SubmissionPart::kType) || std::exchange(has_lost_one, true);
  };
  EXPECT_EQ(aired(), right);
  EXPECT_EQ(parts_for(kStandby), parts_for(kOwner));
}

TEST_P(Submissions, MayComeTwiceAndInAnyOrder) {
  Nanos delay = micros(50);
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (!packet.has(SubmissionPart::kType)) return true;
    for (int copy = 0; copy < 2; ++copy) stage.deliver(packet, to, delay -= micros(2));
    return false;
  };
  EXPECT_EQ(aired(), right);
  EXPECT_EQ(parts_for(kStandby), 0);
}

TEST_P(Submissions, AreResubmittedOnlyOnceAndOnlyToTheirStandby) {
  stage.run_until(submitted);
  for (const NodeId server : {kOwner, kSpare}) stage.say({server}, kUpper, Resubmit{kAired, 0});
  for (const Slot slot : {kAired - 4, kAired + 4, slot_at(kNever)})
    stage.say({kStandby}, kUpper, Resubmit{slot, 0});
  const std::size_t once = parts_for(kOwner);
  EXPECT_EQ(stage.sent<SubmissionPart>().size(), once);
  for (int time = 0; time < 3; ++time) stage.say({kStandby}, kUpper, Resubmit{kAired, 0});
  EXPECT_EQ(parts_for(kStandby), once);
  EXPECT_EQ(aired(), right);
}

TEST_P(Submissions, OfAnotherStartOfTheUpperNodeCompleteNoSlot) {
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (!packet.has(SubmissionPart::kType)) return true;
    fake::Packet other = packet;
    ++other.envelope.life;
    other.envelope.boot += Boot{0x1'0000'0001};
    other.bytes.back() ^= 1;
    if (to == kStandby) stage.deliver(other, to);
    return false;
  };
  EXPECT_THAT(aired(), testing::IsEmpty());
  EXPECT_GT(parts_for(kStandby), 0);
  EXPECT_EQ(stage.counter(kStandby, Counter::hedged_downlink), 0);
}

TEST_P(Submissions, OfAFalseSizeBlankTheirOwnCarrierAlone) {
  const std::array<std::pair<int, int>, 6> lies = {
      {{0, 1}, {0, -1}, {0, -30'000}, {0, 90'000}, {1, 0}, {-1, 0}}};
  for (Slot index = 0; index < std::ssize(lies); ++index) {
    stage.application.add(0, kAired + 1 + index, 1, 0, 273, 27);
    stage.application.add(1, kAired + 1 + index, 5, 0, 4, 5);
  }
  change_parts([&](SubmissionPart& part) {
    if (part.eaxc != 0 || part.of.slot == kAired) return;
    part.size.blocks += lies.at(part.of.slot - kAired - 1).first;
    part.size.bytes += lies.at(part.of.slot - kAired - 1).second;
  });
  stage.run_until(slot_end(kAired + std::ssize(lies)));
  EXPECT_EQ(std::ranges::count(cell.aired, 0, &fake::Cell::Aired::carrier), 1);
  EXPECT_EQ(std::ranges::count(cell.aired, 1, &fake::Cell::Aired::carrier), 1 + lies.size());
  EXPECT_EQ(stage.counter(kOwner, Counter::bad_messages), lies.size());
}

/// The owner's shard by itself, so that its books can be read.
class StatedSizes : public Submissions {
 protected:
  struct Work {
    Nanos booked = 0;
    Nanos measured = 0;  ///< by the table, of the jobs that the cost scale rests on
  };

  /// Hands it what the owner got, with that size in each part.
  Work work_for(std::optional<protocol::EncodedSize> size) {
    fake::Host host;
    Shared shared(stage.settings, kOwner, host);
    const auto shard = make_shard(stage.settings, 0, host, shared);
    const auto phy = phy::make_phy(stage.settings.phy);
    Work work;
    auto next = arrivals.begin();
    for (Nanos now = fake::Stage::kStart; now < slot_end(kAired); now += micros(5)) {
      for (; next != arrivals.end() && next->first <= now; ++next) {
        fake::Packet packet = next->second;
        fake::change_parts(MutableBytes(packet.bytes).subspan(node::kEnvelopeBytes),
                           [&](SubmissionPart& part) { part.size = size.value_or(part.size); });
        shard->on_datagram({packet.envelope, packet.messages(), now}, now);
      }
      shard->on_time(now);
      for (const node::Job* job : host.jobs) work.booked += static_cast<const ServerJob*>(job)->by_table;
      host.run_jobs(*shard, *phy, now);
    }
    work.measured = shared.books.cores.by_table;
    return work;
  }

  void SetUp() override {
    stage.on_arrival = [this](const fake::Packet& packet, NodeId to) {
      if (to == kOwner && packet.envelope.shard == 0) arrivals.emplace_back(stage.now(), packet);
    };
    ASSERT_EQ(aired(), right);
  }

  std::vector<std::pair<Nanos, fake::Packet>> arrivals;
};
INSTANTIATE_TEST_SUITE_P(Pools, StatedSizes, testing::Values(Shape{}));

TEST_P(StatedSizes, ThatAreFalseSayNothingOfTheHostsSpeed) {
  EXPECT_GT(work_for(std::nullopt).measured, 0);
  const Work lie = work_for({{.blocks = 100, .bytes = 40'000}});
  EXPECT_GT(lie.booked, 0);
  EXPECT_EQ(lie.measured, 0);
}

TEST_P(StatedSizes, BookNoMoreThanTheirCarriersHold) {
  const Work most = work_for({{.blocks = 1, .bytes = protocol::BitSequence::kMaxTotal}});
  EXPECT_GT(most.booked, 0);
  // One layer holds 46 kB, and the two carriers brought under 40 kB that could have been descriptors.
  EXPECT_LT(most.booked, phy::encode_cost(2, 2 * 46'000 + 40'000));
}

class DusSubmissions : public Submissions {};
INSTANTIATE_TEST_SUITE_P(Pools, DusSubmissions, testing::Values(Shape{.dus = true}));

TEST_P(DusSubmissions, AreRefusedForAnotherSite) {
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (!packet.has(SubmissionPart::kType)) return true;
    fake::Packet other = packet;
    other.envelope.from = NodeId::upper(1);
    stage.deliver(other, to);
    return false;
  };
  EXPECT_THAT(aired(), testing::IsEmpty());
  EXPECT_GT(stage.counter(kOwner, Counter::bad_messages), 0);
}

TEST_P(Submissions, AreReadOnlyIfEachPartPassesItsKeyedCheck) {
  aired();
  node::Sealer sealer(node::Keyring::derive(node::Key{}, stage.settings.sites));
  fake::Host host;
  protocol::Context context(stage.settings, kOwner, host, 1 << 20, 0);
  std::vector<std::uint8_t> room(protocol::kMaxSubmissionBytes);
  const auto read = [&](int damaged_part) {
    SubmittedBlocks blocks;
    for (const fake::Packet& packet : stage.log) {
      if (!packet.has(SubmissionPart::kType)) continue;
      const Buffer frame = context.arena.buffer(packet.bytes.size() + node::kTagBytes);
      copy_bytes(packet.bytes, frame.data());
      EXPECT_TRUE(sealer.seal(frame.bytes()));
      const node::Datagram datagram{
          .envelope = packet.envelope, .messages = node::messages_of(frame.bytes()), .memory = &frame};
      std::map<int, Bytes> payloads;
      fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
        return payloads.emplace(type, payload).second;
      });
      const auto add = [&](const SubmissionPart& part, node::Parcel parcel) {
        if (part.eaxc != 0) return true;
        if (part.index == damaged_part) frame.data()[parcel.bytes.data() - frame.data() + 7] ^= 1;
        parcel.unchecked = frame.data();
        blocks.add(context, datagram, part, parcel);
        return true;
      };
      EXPECT_TRUE(protocol::for_each_part(payloads[SubmissionPart::kType],
                                          payloads[protocol::SubmittedBytes::kType], add));
      EXPECT_TRUE(sealer.open_head(frame.bytes()));
    }
    EXPECT_TRUE(blocks.is_whole());
    const Bytes bytes = blocks.read(&sealer, room.data());
    return fake::Block(bytes.begin(), bytes.end());
  };
  const Bytes block = stage.application.downlink(0, kAired).front().bytes;
  const fake::Block intact = read(-1);
  ASSERT_GT(intact.size(), block.size());
  EXPECT_TRUE(std::ranges::equal(Bytes(intact).last(block.size()), block));
  for (int part = 0; part < stage.sent<SubmissionPart>().front().count; ++part)
    EXPECT_TRUE(read(part).empty());
}

}  // namespace
}  // namespace ranpool::server
