// A whole pool, one of whose sites also sends every kind of message with extreme fields.
#include <gtest/gtest.h>

#include "every_message.h"
#include "mutated_traffic/extreme_entries.h"
#include "support/stage.h"

namespace ranpool::fuzz {
namespace {

using node::Counter;

constexpr NodeId kFaulty = NodeId::site(2);
constexpr Seq kBlocks = 100;

protocol::Settings three_sites() {
  protocol::Settings settings = fake::small_pool();
  settings.sites = 3;
  return settings;
}

class FaultySite : public testing::TestWithParam<int> {
 protected:
  explicit FaultySite(const protocol::Settings& settings = three_sites()) : stage(settings) {
    stage.logging = false;
    stage.start_all();
    stage.run_until(millis(20));
  }
  /// `each_round` is called once for each block of the sites.
  void expect_no_harm(const std::function<void()>& each_round = [] {});
  /// Each is whole, so it gets as far as the reader of its fields.
  void send_every_message(NodeId from);

  void make_extreme(MutableBytes bytes) {
    const std::size_t width = std::min<std::size_t>(1 << random() % 4, bytes.size());
    if (width == 0) return;
    const MutableBytes field = bytes.subspan(random() % (bytes.size() - width + 1), width);
    std::ranges::fill(field, random() % 2 == 0 ? 0 : 0xFF);
    if (random() % 3 == 0) field.front() ^= 0x80;
    if (random() % 3 == 0) field.back() ^= 1;
  }
  /// A copy with some fields changed, or with a message of any type and length in place of its last.
  fake::Packet mutant_of(fake::Packet packet) {
    std::vector<MutableBytes> payloads;
    fronthaul::for_each_message(packet.messages(), [&](std::uint8_t /*type*/, Bytes payload) {
      payloads.push_back(
          MutableBytes(packet.bytes).subspan(payload.data() - packet.bytes.data(), payload.size()));
      return true;
    });
    MutableBytes payload = payloads.at(random() % payloads.size());
    if (random() % 2 == 0) {
      const std::size_t at = payload.data() - packet.bytes.data();
      const auto size = static_cast<std::uint16_t>(random() % 48);
      packet.bytes.resize(at + size);
      WireWriter(&packet.bytes[at - 4]).put(std::uint8_t{0x10}, static_cast<std::uint8_t>(random()), size);
      payload = MutableBytes(packet.bytes).subspan(at);
    }
    for (auto changes = 1 + random() % 3; changes > 0; --changes) make_extreme(payload);
    return packet;
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  fake::Stage stage;
};

void FaultySite::expect_no_harm(const std::function<void()>& each_round) {
  const UserId places = stage.settings.users_per_site();
  for (Seq seq = 0; seq < kBlocks; ++seq) {
    // So that it has a run to begin, and third copies to speak of.
    if (seq % 25 == 10) stage.start(kFaulty);
    for (int site = 0; site < stage.settings.sites; ++site) {
      fake::Cell& cell = stage.cell(site);
      cell.add(slot_at(stage.now()) + 4, site * places, cell.mark(site * places));
    }
    each_round();
    stage.run_for(millis(5));
  }
  stage.run_for(millis(10));
  for (const UserId user : {UserId{0}, places}) {
    EXPECT_EQ(
        std::ranges::count_if(stage.application.delivered, [&](const auto& one) { return one.user == user; }),
        kBlocks);
  }
  for (const NodeId node : {NodeId::server(0), NodeId::server(1), NodeId::server(2), NodeId::upper(0)}) {
    EXPECT_EQ(stage.counter(node, Counter::replaced) + stage.counter(node, Counter::lives_raised), 0)
        << node.name();
    EXPECT_EQ(stage.host(node).host_lead, 0) << node.name();
  }
}

void FaultySite::send_every_message(NodeId from) {
  const int site = kFaulty.index();
  const Slot slot = slot_at(stage.now()) + 4;
  const UserId user = site * stage.settings.users_per_site();
  const fake::Role role{from, stage.host(from).life()};
  std::vector receivers{NodeId::server(0), NodeId::server(1), NodeId::server(2)};
  if (from == kFaulty) receivers.push_back(NodeId::upper(0));
  for (const NodeId to : receivers) {
    ExtremeEntries entries(random, stage.run(site), stage.run(0), stage.host(to).boot(), stage.now(), slot,
                           site, user, stage.cell(site).mark(user));
    const auto send = [&]<typename Entry>(const Entry& /*kind*/) {
      const auto write = [&](protocol::Outbox& outbox) {
        // Some count only after one of these, and some only alone.
        if (from == kFaulty && random() % 2 == 0) {
          to.kind() == NodeKind::kUpper
              ? outbox.add(protocol::RunContext{stage.run(site)})
              : outbox.add(protocol::PlanHeader{.slot = slot,
                                                .pair = protocol::Placement(stage.settings).pair(site),
                                                .total = 1,
                                                .run = stage.run(site)});
        }
        entries.add_to<Entry>(outbox);
      };
      for (fake::Packet& packet : fake::compose(stage.settings, role, to, stage.now(), write)) {
        packet.envelope.boot = stage.host(from).boot();
        stage.deliver(packet, to, static_cast<Nanos>(random() % millis(5)));
      }
    };
    std::apply([&](const auto&... kind) { (send(kind), ...); }, protocol::EveryMessage{});
  }
}

TEST_P(FaultySite, StopsNoNodeAndCostsNoOtherSiteABlock) {
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (packet.envelope.from != kFaulty || packet.messages().empty()) return true;
    for (int count = 0; count < 8; ++count)
      stage.deliver(mutant_of(packet), to, static_cast<Nanos>(random() % (8 * stage.settings.fibre_delay)));
    return true;
  };
  expect_no_harm();
  EXPECT_GT(stage.counter(NodeId::upper(0), Counter::bad_messages), 0);
}

TEST_P(FaultySite, HarmsNobodyByAnyKindOfMessage) {
  static_assert(std::tuple_size_v<protocol::EveryMessage> > 70);
  expect_no_harm([&] { send_every_message(kFaulty); });
  EXPECT_GT(stage.counter(NodeId::upper(0), Counter::bad_messages), kBlocks);
}

protocol::Settings three_dus() {
  protocol::Settings settings = three_sites();
  settings.uppers = settings.sites;
  settings.dus = true;
  return settings;
}

class FaultyDu : public FaultySite {
 protected:
  FaultyDu() : FaultySite(three_dus()) {}
};

TEST_P(FaultyDu, HarmsNobodyByAnyKindOfMessage) {
  expect_no_harm([&] { send_every_message(NodeId::upper(kFaulty.index())); });
  EXPECT_GT(stage.counter(NodeId::server(0), Counter::bad_messages), kBlocks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultySite, testing::Range(0, 20));
INSTANTIATE_TEST_SUITE_P(Seeds, FaultyDu, testing::Range(0, 10));

}  // namespace
}  // namespace ranpool::fuzz
