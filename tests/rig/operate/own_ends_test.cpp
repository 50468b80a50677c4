// Programs on the library, in a pool that is started by hand.
#include <fmt/core.h>

#include <future>

#include "api/pool.h"
#include "live/system.h"
#include "rig/operate/by_hand.h"
#include "support/drawn_pdsch.h"
#include "support/memory_application.h"
#include "support/reference_transmitter.h"
#include "support/shapes_site.h"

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
  bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
    return false;
  }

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
        "service.yaml", "{duration_s: forever, " + carriers + ", pool: {servers: 3, cores_per_server: 1}}");
    configure(settings);
    for (int index = 0; index < 3; ++index) start(NodeId::server(index));
  }
  void TearDown() override { stop.request_stop(); }

  Pool pool_of(NodeId node) {
    install(node);
    release_port(node);
    return Pool(path(node.name()));
  }
  AttachOptions options() const { return {.stop = stop.get_token(), .keys = path("keys")}; }
  void run_upper(upper::Application& application) {
    life = std::async(std::launch::async, [this, &application, pool = pool_of(kUpper)] {
      pool.run_upper(0, application, options());
    });
    init(kUpper);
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

  Words settings;
  std::string carriers = "sites: 2, carriers_per_site: 2";
  Sink sink;
  std::stop_source stop;
  std::future<void> life;
};

/// Both ends of a cell's downlink. Each slot has a PDU that is drawn from its number.
class DrawnDownlink final : public fake::MemoryApplication, public fapi::Site {
 public:
  bool uses_special_slots() const override { return true; }
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override {
    if (carrier != 0) return {};
    sent_ = pdsch_of(slot);
    block_ = {.bytes = Bytes(bytes_).first(sent_.pdu.tb_size), .pdsch = &sent_};
    return {&block_, 1};
  }
  void downlink_rejected(CarrierId /*carrier*/, Slot /*slot*/, std::string_view reason) override {
    ADD_FAILURE() << reason;
  }

  bool maps_downlink() const override { return true; }
  bool transmit(CarrierId /*carrier*/, Slot slot, std::span<const fapi::PdschPdu> pdus) override {
    for (const fapi::PdschPdu& pdu : pdus)
      aired_.push_back({slot, *pdu.pdsch, {pdu.bits.begin(), pdu.bits.end()}});
    ++by_place.at(slot % by_place.size());
    return true;
  }
  bool will_resend(UserId /*ue*/, Seq /*seq*/) const override { return false; }
  std::span<const PuschPdu> ul_tti_request(Slot /*slot*/, fapi::Ues& /*ues*/) override { return {}; }
  void crc_indication(Slot /*slot*/, const PuschPdu& /*pdu*/, TbCrcStatus /*status*/) override {}
  void error_indication(Slot /*slot*/, const PuschPdu& /*pdu*/, std::string_view /*reason*/) override {}
  void receive(Slot /*slot*/, const PuschPdu& /*pdu*/, std::span<nr::Iq> /*samples*/) override {}

  void expect_the_standards_samples() const {
    phy::PdschMapper mapper;
    for (const auto& [slot, pdsch, bits] : aired_) {
      const auto [pdu, precoding] = pdsch_of(slot);
      const std::vector<nr::Level> levels = reference::pdsch(pdu, Bytes(bytes_).first(pdu.tb_size));
      EXPECT_LT(reference::precoding_error(pdu, precoding, levels, mapper.samples(pdsch, bits),
                                           phy::PdschMapper::kUnit),
                0.8F)
          << "slot " << slot;
    }
  }

  /// Slots aired, by their place in the pattern DSU.
  std::array<std::atomic<int>, 3> by_place{};

 private:
  static phy::Pdsch pdsch_of(Slot slot) {
    Random random(slot);
    phy::Pdsch pdsch;
    phy::expand({.prbs = 273, .mcs = 27, .layers = 4}, 0, 1, slot, pdsch);
    if (slot % 3 != 0) pdsch.pdu = nr::draw_valid_pdu(random, 20, 273);
    pdsch.pdu.slot = static_cast<int>(slot % kSlotsPerFrame);
    pdsch.precoding = nr::draw_precoding(random, pdsch.pdu.nr_of_layers);
    return pdsch;
  }

  const std::vector<std::uint8_t> bytes_ = std::vector<std::uint8_t>(block_bytes(273, 27, 4), 0x6B);
  phy::Pdsch sent_;
  upper::DownlinkBlock block_;
  std::vector<std::tuple<Slot, phy::Pdsch, std::vector<std::uint8_t>>> aired_;
};

class OwnDownlink : public OwnEnds {
 protected:
  OwnDownlink() { settings = {"--set", "carrier={dl_layers: 4, tdd: DSU}"}; }
};

TEST_F(OwnDownlink, AFullSlotOfFourLayersAndAnyPduInASpecialSlotAreAiredAsTheStandardHasThem) {
  DrawnDownlink cell;
  run_upper(cell);
  const Pool pool = pool_of(kSite);
  auto site = std::async(std::launch::async, [&] { pool.run_site(0, cell, options()); });
  EXPECT_TRUE(test::eventually([&] { return cell.by_place[0] >= 5 && cell.by_place[1] >= 5; }));
  stop.request_stop();
  site.get();
  life.get();
  EXPECT_EQ(cell.by_place[2], 0);
  cell.expect_the_standards_samples();
}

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

/// Each layer reaches an antenna of its own.
class CabledSite final : public shapes::ShapesSite {
 public:
  explicit CabledSite(const Network& network) : network_(network) {}

  void receive(Slot slot, const PuschPdu& pdu, std::span<nr::Iq> samples) override {
    const fake::Block block = ue_of(pdu).block(pdu.seq);
    std::ranges::copy(modulate_pusch(network_, slot, pdu, Bytes(block).first(block.size() - kCheckBytes)),
                      samples.begin());
  }

 private:
  const Network& network_;
};

class OwnShapes : public OwnEnds {
 protected:
  OwnShapes() {
    std::string sheet = "site,prbs,scs_khz,antennas,ul_layers\n";
    for (const protocol::Carrier& one : shapes::kCarriers)
      sheet += fmt::format("A,{},{},{},{}\n", one.prbs, one.scs_khz, one.antennas, one.ul_layers);
    folder.write("cells.csv", sheet + "B,51,30,1,1\n");
    carriers = fmt::format("cells: cells.csv, carrier: {{users: {}}}", CabledSite::kUsersPerCarrier);
#ifdef __SANITIZE_THREAD__
    // The radio modulates on the site's thread, which here takes most of a slot at the usual stretch.
    settings = {"--set", "time_scale=400"};
#endif
  }
};

TEST_F(OwnShapes, AllAreDeliveredWhileEachServerIsKilledInTurn) {
  fake::Application application;
  run_upper(application);
  const Pool pool = pool_of(kSite);
  CabledSite mac(pool.network());
  auto site = std::async(std::launch::async, [&] { return pool.run_site(0, mac, options()); });
  for (int index = 0; index < 3; ++index) {
    mac.blocks_each = index + 1;
    EXPECT_TRUE(test::eventually([&] { return mac.passes > index * mac.ues.size(); }));
    children.erase(NodeId::server(index));
    EXPECT_TRUE(test::eventually([&] { return mac.passes == (index + 1) * mac.ues.size(); }));
    start(NodeId::server(index));
  }
  EXPECT_TRUE(test::eventually([&] { return mac.is_all_safe.load(); }));
  stop.request_stop();
  EXPECT_EQ(site.get(), 0);
  life.get();
  mac.expect_each_delivered_once(application);
}

}  // namespace
}  // namespace ranpool::rig
