// Programs on the library, in a pool that is started by hand.
#include <future>

#include "api/pool.h"
#include "live/system.h"
#include "rig/operate/by_hand.h"
#include "support/memory_application.h"

namespace ranpool::rig {
namespace {

using fapi::PuschPdu;
using fapi::TbCrcStatus;

class Sink : public fake::MemoryApplication {
 public:
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    note(entry, now);
    seqs.push_back(count_of(block.seq));
    ++blocks;
  }
  void end(const upper::User& /*user*/, bool is_settled, const upper::Entry& entry, Nanos now) override {
    note(entry, now);
    if (!is_settled) ++unsettled_ends;
  }

  std::vector<Seq> seqs;
  std::atomic<std::size_t> blocks = 0;
  std::atomic<std::size_t> unsettled_ends = 0;
};

/// One UE sends 100 blocks, or as many as it may. The fourth is never heard, and is dropped after four tries.
/// Then the UE is released.
class DroppingMac final : public fapi::Site {
 public:
  DroppingMac(const Network& network, bool tells) : network_(network), tells_(tells) {}

  std::span<const PuschPdu> ul_tti_request(Slot /*slot*/, fapi::Ues& ues) override {
    if (released_) return {};
    if (tells_ && failures_ == 4) ues.give_up(0, ues.next_seq(0) - count_of(ues.next_seq(0)) + kFaded);
    if (!again_.empty()) {
      pdu_.seq = again_.extract(again_.begin()).value();
    } else if (started_ < 100 && ues.may_start(0)) {
      pdu_.seq = ues.next_seq(0);
      ++started_;
    } else {
      if (passed + 1 == started_ && (started_ == 100 || !tells_) && failures_ == 4)
        released_ = ues.release(0);
      return {};
    }
    return {&pdu_, 1};
  }
  void crc_indication(Slot /*slot*/, const PuschPdu& pdu, TbCrcStatus status) override {
    if (status == TbCrcStatus::kPass) {
      ++passed;
    } else if (status != TbCrcStatus::kFail || ++failures_ < 4) {
      again_.insert(pdu.seq);
    }
  }
  void error_indication(Slot /*slot*/, const PuschPdu& /*pdu*/, std::string_view reason) override {
    ADD_FAILURE() << reason;
  }
  // So that it is the release that gives the block up, however slow the pool is.
  bool will_resend(UserId /*ue*/, Seq /*seq*/) const override { return true; }
  void ue_ended(UserId ue, Seq /*first*/) override { has_ended = has_ended || (ue == 0 && released_); }
  void receive(Slot slot, const PuschPdu& pdu, std::span<nr::Iq> samples) override {
    if (count_of(pdu.seq) != kFaded)
      std::ranges::copy(modulate_pusch(network_, slot, pdu, {}), samples.begin());
  }
  void transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {}

  std::size_t passed = 0;
  std::atomic<bool> has_ended = false;

 private:
  static constexpr Seq kFaded = 3;
  const Network& network_;
  bool tells_;
  PuschPdu pdu_{.rb_size = 12, .mcs_index = 13};
  std::set<Seq> again_;
  std::size_t started_ = 0;
  int failures_ = 0;
  bool released_ = false;
};

class OwnEnds : public ByHandTest {
 protected:
  static constexpr NodeId kSite = NodeId::site(0);
  static constexpr NodeId kUpper = NodeId::upper(0);

  void SetUp() override {
    scenario = folder.write(
        "service.yaml",
        "{duration_s: forever, sites: 2, carriers_per_site: 2, pool: {servers: 3, cores_per_server: 1}}");
    configure();
    for (int index = 0; index < 3; ++index) start(NodeId::server(index));
  }
  void TearDown() override { stop.request_stop(); }

  Pool pool_of(NodeId node) {
    if (!std::filesystem::exists(path(node.name()))) std::filesystem::copy(path("pool"), path(node.name()));
    sockets.erase(node);
    return Pool(path(node.name()));
  }
  AttachOptions options() const { return {.stop = stop.get_token(), .keys = path("keys")}; }
  void run_upper(upper::Application& application) {
    life = std::async(std::launch::async, [this, &application, pool = pool_of(kUpper)] {
      pool.run_upper(0, application, options());
    });
  }

  /// Returns how many blocks were acknowledged.
  std::size_t drop_a_block(bool tells) {
    run_upper(sink);
    const Pool pool = pool_of(kSite);
    DroppingMac mac(pool.network(), tells);
    auto site = std::async(std::launch::async, [&] { pool.run_site(0, mac, options()); });
    EXPECT_TRUE(test::eventually([&] { return mac.has_ended.load(); }));
    stop.request_stop();
    site.get();
    life.get();
    std::vector<Seq> acked;
    for (Seq seq = 0; acked.size() < mac.passed; ++seq) {
      if (seq != 3) acked.push_back(seq);
    }
    EXPECT_EQ(sink.seqs, acked);
    return mac.passed;
  }

  Sink sink;
  std::stop_source stop;
  std::future<void> life;
};

TEST_F(OwnEnds, AMacThatDropsABlockUnsaidHasTheRestDeliveredWhenItReleasesTheUe) {
  EXPECT_EQ(drop_a_block(false), 66);
}

TEST_F(OwnEnds, ARunCallThatPollsGivesItsThreadsCpusBack) {
  const std::vector<int> cpus = live::allowed_cpus();
  stop.request_stop();
  AttachOptions polling = options();
  polling.poll = true;
  pool_of(kUpper).run_upper(0, sink, polling);
  EXPECT_EQ(live::allowed_cpus(), cpus);
}

TEST_F(OwnEnds, AMacThatGivesABlockUpGoesOn) { EXPECT_EQ(drop_a_block(true), 99); }

TEST_F(OwnEnds, AnApplicationIsToldOfALossAndGoesOn) {
  start(kSite);
  run_upper(sink);
  ASSERT_TRUE(test::eventually([&] { return sink.blocks > 50; }));
  const std::vector<NodeId> holders = {NodeId::server(0), NodeId::server(1), NodeId::server(2), kSite};
  for (const NodeId node : holders) children.erase(node);
  for (const NodeId node : holders) {
    std::filesystem::remove_all(path(node.name()));
    start(node);
  }
  ASSERT_TRUE(test::eventually([&] { return sink.unsettled_ends > 0; }));

  const std::size_t before = sink.blocks;
  EXPECT_TRUE(test::eventually([&] { return sink.blocks > before + 50; }));
  stop.request_stop();
  EXPECT_NO_THROW(life.get());
}

}  // namespace
}  // namespace ranpool::rig
