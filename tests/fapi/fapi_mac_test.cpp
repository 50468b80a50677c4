#include "daemon/ends/fapi_mac.h"

#include <gmock/gmock.h>

#include <set>

#include "history/buffer_recorder.h"

namespace ranpool::daemon {
namespace {

using fapi::PuschPdu;
using history::End;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

/// The site asks by then.
constexpr int kSoon = 2 * fapi::Site::kAskAfter;
constexpr int kLong = 1000;

class ScriptedSite final : public fapi::Site {
 public:
  std::span<const PuschPdu> ul_tti_request(Slot /*slot*/, fapi::Ues& of) override {
    ues = &of;
    return request;
  }
  void crc_indication(Slot /*slot*/, const PuschPdu& pdu, fapi::TbCrcStatus status) override {
    if (status == fapi::TbCrcStatus::kPass) passed.push_back(pdu.seq);
    statuses.push_back(status);
  }
  void error_indication(Slot /*slot*/, const PuschPdu& /*pdu*/, std::string_view reason) override {
    errors.emplace_back(reason);
  }
  void ue_ended(UserId ue, Seq /*first*/) override {
    if (fails) throw std::runtime_error("the MAC's own");
    ended.push_back(ue);
    if (on_end) on_end();
  }
  bool will_resend(UserId ue, Seq seq) const override {
    ++questions;
    return !dropped.contains({ue, seq});
  }
  bool takes_any_order() const override { return any_order; }
  bool has_kept_ues() const override { return kept; }
  void receive(Slot /*slot*/, const PuschPdu& /*pdu*/, std::span<nr::Iq> /*samples*/) override {}
  bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
    return false;
  }

  std::vector<PuschPdu> request;
  fapi::Ues* ues = nullptr;
  std::vector<Seq> passed;
  std::vector<std::string> errors;
  std::vector<UserId> ended;
  std::vector<fapi::TbCrcStatus> statuses;
  bool any_order = false;
  bool kept = false;
  bool fails = false;
  std::set<std::pair<UserId, Seq>> dropped;
  mutable int questions = 0;
  std::function<void()> on_end;
};

class OwnMac : public testing::Test {
 protected:
  OwnMac() { begin_life(); }
  void begin_life(bool has_served = false) {
    mac = std::make_unique<FapiMac>(deployment, 0, state, log, counters, site, has_served);
    mac->set_barred(false);
  }
  std::vector<ru::PlannedBlock> plan(std::vector<PuschPdu> request) {
    site.request = std::move(request);
    const auto blocks = mac->plan(++slot);
    return {blocks.begin(), blocks.end()};
  }
  void idle(int slots) {
    while (slots-- > 0) plan({});
  }
  void vacate(Seq first) {
    mac->on_vacancy(3, first, slot + deployment.settings.downlink_lead_slots + 2);
    idle(deployment.settings.downlink_lead_slots + 2);
  }
  ru::PlannedBlock send(Seq seq) { return plan({{3, seq, 0, 10, 9}}).at(0); }
  void end(const ru::PlannedBlock& block, End how) const {
    mac->on_outcome(block, {.end = how, .t = slot_end(block.pusch.slot) + micros(600), .server = {}});
  }

  config::Deployment deployment;
  std::vector<std::uint8_t> memory = std::vector<std::uint8_t>(FapiMac::State(deployment.settings, {}).size);
  FapiMac::State state{deployment.settings, SurvivingLayout(memory)};
  history::BufferRecorder history{NodeId::site(0)};
  UndoLog log{state.log.front(), history};
  node::Counters counters;
  ScriptedSite site;
  std::unique_ptr<FapiMac> mac;
  Slot slot = 0;
};

TEST_F(OwnMac, TheMarkWaitsForAHole) {
  const auto first = send(0);
  end(send(1), End::kAcked);
  end(first, End::kMissed);
  EXPECT_EQ(mac->mark(3), 0);
  const auto again = send(0);
  EXPECT_FALSE(site.ues->release(3));
  EXPECT_EQ(again.waited, 1);
  EXPECT_EQ(mac->pdu_at(again.pusch).seq, 0);
  end(again, End::kAcked);
  EXPECT_EQ(mac->mark(3), 2);
  EXPECT_FALSE(mac->has_open_blocks());
  EXPECT_EQ(counters.get(node::Counter::verdicts_by_750us), 2);
  EXPECT_TRUE(site.ues->release(3));
  EXPECT_THAT(mac->departures(), ElementsAre(3));
}

TEST_F(OwnMac, APduThatBreaksARuleIsNamedAndTheOthersGoOn) {
  EXPECT_EQ(plan({{3, 0, 0, 10, 9},
                  {3, 1, 20, 10, 9},
                  {4, 0, 5, 10, 9},
                  {5, 7, 30, 10, 9},
                  {6, 0, 270, 10, 9},
                  {7, 0, 40, 1, 0},
                  {9999, 0, 50, 10, 9},
                  {8, 0, 60, 10, 9}})
                .size(),
            2);
  EXPECT_THAT(plan({{3, 0, 0, 10, 9}}), IsEmpty());
  mac->set_barred(true);
  EXPECT_THAT(plan({{3, 1, 0, 10, 9}}), IsEmpty());
  EXPECT_THAT(site.errors, ElementsAre(HasSubstr("another block"), HasSubstr("overlap"),
                                       HasSubstr("next_seq"), HasSubstr("beyond the carrier"),
                                       HasSubstr("too small"), HasSubstr("not of this site"),
                                       HasSubstr("no CRC.indication yet"), HasSubstr("may not start")));
}

PuschPdu whole_pdu(UserId ue, const std::function<void(nr::PuschPdu&)>& change) {
  nr::PuschPdu pdu = phy::make_pusch({}, 0, ue, {0, 10, 9}).pdu;
  change(pdu);
  return {.ue = ue, .whole = pdu};
}

TEST_F(OwnMac, AWholePduIsToldWhichFieldIsWrongAndTwoMayShareAPrbInDifferentSymbols) {
  const auto in_symbols = [](int first, int count) {
    return [=](nr::PuschPdu& pdu) {
      pdu.start_symbol_index = first;
      pdu.nr_of_symbols = count;
      pdu.dmrs_symb_pos = 1U << first;
    };
  };
  const auto planned =
      plan({whole_pdu(1, [](auto& pdu) { pdu.dmrs_symb_pos = 0; }),
            whole_pdu(1, [](auto& pdu) { pdu.nr_of_layers = 2; }),
            whole_pdu(1, [](auto& pdu) { pdu.uci.g_csi1 = 40'000; }), whole_pdu(1, in_symbols(7, 7)),
            whole_pdu(2, in_symbols(0, 8)), whole_pdu(3, in_symbols(0, 7))});
  ASSERT_EQ(planned.size(), 2);
  end(planned[0], End::kFailed);
  EXPECT_THAT(plan({whole_pdu(1, [](auto& pdu) { pdu.tb_size_lbrm_bytes = 7172; })}), IsEmpty());
  EXPECT_THAT(site.errors, ElementsAre(StartsWith("dmrs_symb_pos must"), StartsWith("nr_of_layers must"),
                                       StartsWith("g_csi1 must"), HasSubstr("overlap"),
                                       StartsWith("tb_size_lbrm_bytes must be the same")));
}

TEST_F(OwnMac, EachFailureIsCombinedWhateverItsVersionUntilTheFifthStartsAfresh) {
  std::vector<int> transmissions;
  for (const End how :
       {End::kRefused, End::kFailed, End::kMissed, End::kFailed, End::kFailed, End::kFailed, End::kFailed}) {
    const auto block = plan({whole_pdu(3, [&](auto& pdu) { pdu.rb_size += static_cast<int>(slot); })}).at(0);
    transmissions.push_back(block.pusch.transmission);
    end(block, how);
  }
  EXPECT_THAT(transmissions, ElementsAre(0, 0, 1, 1, 2, 3, 0));
  const auto in_short = plan({{3, 0, 0, 10, 9, 1}}).at(0);
  EXPECT_EQ(in_short.pusch.transmission, 1);
  end(in_short, End::kFailed);
  EXPECT_EQ(send(0).pusch.transmission, 0);
}

TEST_F(OwnMac, APartThatHasPassedIsCombinedOnlyWithAnotherVersion) {
  std::vector<int> transmissions;
  for (const int version : {0, 0, 0, 2, 2}) {
    const auto block = plan({whole_pdu(3, [&](auto& pdu) { pdu.rv_index = version; })}).at(0);
    transmissions.push_back(block.pusch.transmission);
    mac->on_outcome(block, {.end = End::kFailed,
                            .t = slot_end(slot) + micros(600),
                            .samples_sent = slot_end(slot),
                            .server = {},
                            .in_part = true});
  }
  EXPECT_THAT(transmissions, ElementsAre(0, 0, 0, 1, 1));
}

TEST_F(OwnMac, ANewLifeCarriesOnWithAMacThatKeptItsUesAndOtherwiseEndsThem) {
  end(send(0), End::kAcked);
  send(1);
  site.kept = true;
  begin_life();
  EXPECT_THAT(plan({{3, 0, 0, 10, 9}}), IsEmpty());
  end(send(1), End::kAcked);
  EXPECT_THAT(site.passed, ElementsAre(0, 0, 1));

  site.kept = false;
  begin_life();
  EXPECT_THAT(mac->departures(), ElementsAre(3));
  EXPECT_EQ(mac->mark(3), 2);
  vacate(first_seq(1));
  EXPECT_THAT(site.ended, ElementsAre(3));
  EXPECT_EQ(send(first_seq(1)).seq, first_seq(1));
}

TEST_F(OwnMac, TheMarkPassesAGivenUpBlockOnlyOnceItsGapIsSafeAndNeverCallsItPassed) {
  site.any_order = true;
  const auto first = send(0);
  end(send(1), End::kFailed);
  end(send(2), End::kAcked);
  for (const Seq seq : {0, 2, 3}) EXPECT_FALSE(site.ues->give_up(3, seq));
  EXPECT_TRUE(site.ues->give_up(3, 1));
  EXPECT_EQ(mac->given_up_until(3), 0);
  end(first, End::kAcked);

  site.kept = true;
  begin_life();
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
  EXPECT_EQ(mac->mark(3), 1);
  EXPECT_EQ(mac->given_up_until(3), 2);
  EXPECT_THAT(plan({{3, 1, 0, 10, 9}}), IsEmpty());
  EXPECT_EQ(mac->on_safe(3, 1), 0);
  EXPECT_EQ(mac->on_safe(3, 2), 1);
  EXPECT_EQ(mac->mark(3), 3);
  EXPECT_THAT(mac->giving_up(), IsEmpty());

  site.passed.clear();
  for (const Seq seq : {0, 1, 2}) EXPECT_THAT(plan({{3, seq, 0, 10, 9}}), IsEmpty());
  EXPECT_THAT(site.passed, ElementsAre(0, 2));
  EXPECT_EQ(site.errors.size(), 2);
}

TEST_F(OwnMac, AUeThatIsReleasedOrForgottenWithAFullWindowDepartsAfterItsLastAck) {
  for (const bool released : {true, false}) {
    const Seq first = mac->mark(3);
    for (Seq count = 0; count < 64; ++count)
      end(send(first + count), count == 2 || count == 63 ? End::kAcked : End::kFailed);
    if (released) {
      EXPECT_TRUE(site.ues->release(3));
    } else {
      begin_life();
    }
    for (const Seq until : {2, 63}) {
      EXPECT_THAT(mac->departures(), IsEmpty());
      EXPECT_EQ(mac->given_up_until(3), first + until);
      EXPECT_EQ(mac->on_safe(3, first + until), until == 2 ? 2 : 60);
    }
    EXPECT_EQ(mac->mark(3), first + 64);
    EXPECT_THAT(mac->departures(), ElementsAre(3));
    vacate(first + first_seq(1));
  }
}

TEST_F(OwnMac, CarriesOnFromWindowsAsTheThirdReleaseWroteThem) {
  // Mark, next, ACKs, and whether it has left, in a byte that padding follows.
  const std::array<std::uint64_t, 8> old = {5, 8, 0b010, 0xABCD'EF12'3456'7800, 9, 9, 0, 0xFF01};
  std::memcpy(&state.windows[3], old.data(), sizeof old);
  site.kept = true;
  begin_life();
  EXPECT_THAT(mac->departures(), ElementsAre(4));
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  EXPECT_THAT(plan({{3, 0, 0, 10, 9}}), IsEmpty());
  EXPECT_EQ(site.ues->next_seq(3), 8);
  end(send(5), End::kAcked);
  EXPECT_EQ(mac->mark(3), 7);
  EXPECT_THAT(site.passed, ElementsAre(0, 5));
}

TEST_F(OwnMac, ADroppedBlockIsGivenUpOnceSomethingWaitsForIt) {
  end(send(0), End::kFailed);
  site.dropped = {{3, 0}, {3, 2}};
  idle(kLong);
  EXPECT_EQ(site.questions, 0);

  end(send(1), End::kAcked);
  idle(kSoon);
  EXPECT_EQ(mac->on_safe(3, 1), 1);
  EXPECT_EQ(mac->mark(3), 2);

  end(send(2), End::kFailed);
  mac->set_barred(true);
  idle(kSoon);
  EXPECT_EQ(mac->given_up_until(3), 3);
}

TEST_F(OwnMac, TheMacIsAskedOnlyAWhileAfterItHeardTheNackAndThenAgainAndAgain) {
  const auto slow = send(0);
  end(send(1), End::kRefused);
  idle(40);
  end(slow, End::kAcked);
  end(send(2), End::kAcked);
  idle(fapi::Site::kAskAfter - 2);
  EXPECT_EQ(site.questions, 0);
  idle(kLong);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  site.dropped = {{3, 1}};
  idle(fapi::Site::kAskAfter);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, ABlockThatTheCreditHeldBackCountsAsRefusedOnce) {
  const auto refused = [&] { return counters.get(node::Counter::refused); };
  end(send(0), End::kFailed);
  EXPECT_EQ(refused(), 0);
  mac->on_credit({.pdus = 1, .antenna_prbs = 32, .is_short = true});
  end(send(1), End::kFailed);
  end(send(1), End::kAcked);
  EXPECT_EQ(refused(), 1);
  end(send(2), End::kRefused);
  end(send(2), End::kAcked);
  EXPECT_EQ(refused(), 2);
  end(plan({{.ue = 3, .seq = 3, .rb_size = 10, .mcs_index = 9, .held_back = false}}).at(0), End::kAcked);
  EXPECT_EQ(refused(), 2);
  for (int again = 0; again < 2; ++again)
    end(plan({{.ue = 3, .seq = 0, .rb_size = 10, .mcs_index = 9, .held_back = true}}).at(0), End::kFailed);
  EXPECT_EQ(refused(), 3);
  EXPECT_EQ(counters.get(node::Counter::refused_for_plan_limit), 2);
}

TEST_F(OwnMac, AUesIndicationsWaitForThoseOfItsEarlierSlots) {
  using enum fapi::TbCrcStatus;
  const std::array blocks = {send(0), send(1), send(2), send(3), send(4)};
  end(blocks[2], End::kRefused);
  EXPECT_FALSE(mac->may_pass(blocks[1]));
  end(blocks[4], End::kRefused);
  EXPECT_THAT(site.statuses, IsEmpty());
  EXPECT_FALSE(site.ues->give_up(3, 2));
  end(plan({{4, 0, 0, 10, 9}}).at(0), End::kAcked);
  end(blocks[0], End::kFailed);
  EXPECT_TRUE(mac->may_pass(blocks[1]));
  end(blocks[1], End::kAcked);
  EXPECT_THAT(site.statuses, ElementsAre(kPass, kFail, kPass, kRefused));
  mac->finish();
  EXPECT_THAT(site.statuses, ElementsAre(kPass, kFail, kPass, kRefused, kMissed, kRefused));
}

TEST_F(OwnMac, OnlyItsOwnCarriersUplinkSlotsTakeAPduOrCountAgainstABlock) {
  protocol::Settings& settings = deployment.settings;
  settings.each_carrier.assign(settings.carriers(), settings.carrier(0));
  settings.tdd_pattern = "DDDSU";
  settings.each_carrier[0].duplex = protocol::Duplex::kTdd;
  settings.each_carrier[0].scs_khz = 15;
  slot = 4;
  EXPECT_THROW(send(0), std::out_of_range);
  EXPECT_THAT(site.errors, ElementsAre(HasSubstr("must be an uplink slot")));
  slot = 8;
  end(send(0), End::kFailed);
  slot = 18;
  end(send(1), End::kAcked);
  site.dropped = {{3, 0}};
  idle(10 * (fapi::Site::kAskAfter - 2));
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  idle(10 * fapi::Site::kAskAfter);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, ADroppedBlockHoldsUpItsUserNoLongerUnderTdd) {
  protocol::Settings& settings = deployment.settings;
  settings.each_carrier.assign(settings.carriers(), settings.carrier(0));
  settings.tdd_pattern = "DDDSU";
  settings.each_carrier[0].duplex = protocol::Duplex::kTdd;
  slot = 3;
  end(send(0), End::kFailed);
  site.dropped = {{3, 0}};
  slot = 8;
  end(send(1), End::kAcked);
  idle(5 * kSoon);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, AMacThatResendsABlockAgainstItsWordIsToldThatTheSiteGaveItUp) {
  end(send(0), End::kFailed);
  end(send(1), End::kAcked);
  site.dropped = {{3, 0}};
  idle(kSoon);
  EXPECT_THAT(plan({{3, 0, 0, 10, 9}}), IsEmpty());
  EXPECT_EQ(mac->on_safe(3, 1), 1);
  EXPECT_THAT(plan({{3, 0, 0, 10, 9}}), IsEmpty());
  EXPECT_THAT(site.errors, ElementsAre(HasSubstr("will_resend"), HasSubstr("will_resend")));
}

TEST_F(OwnMac, AWindowFullOfDroppedBlocksIsGivenUpThoughNoneHasAnAck) {
  constexpr Seq kWindow = protocol::Settings::kWindow;
  for (Seq seq = 0; seq < kWindow; ++seq) end(send(seq), End::kFailed);
  idle(kLong);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  EXPECT_FALSE(site.ues->may_start(3));

  for (Seq seq = 0; seq < kWindow; ++seq) site.dropped.emplace(3, seq);
  idle(kSoon);
  EXPECT_EQ(mac->on_safe(3, kWindow), kWindow);
  EXPECT_TRUE(site.ues->may_start(3));
}

// A site whose kept memory is nearly full lets only the block at the mark go.
TEST_F(OwnMac, ADroppedBlockIsGivenUpIfALaterOneIsRefused) {
  end(send(0), End::kFailed);
  end(send(1), End::kFailed);
  site.dropped = {{3, 0}, {3, 1}};
  idle(kLong);
  EXPECT_THAT(mac->giving_up(), IsEmpty());

  end(send(2), End::kRefused);
  idle(kSoon);
  EXPECT_EQ(mac->on_safe(3, 2), 2);
  end(send(2), End::kAcked);
  EXPECT_EQ(mac->mark(3), 3);
}

/// What else a MAC does while it leaves a block unscheduled.
struct Meanwhile {
  const char* name;
  std::optional<PuschPdu> resends = {};
  End how = End::kFailed;
  bool is_credit_short = false;
  bool restarts = false;
  bool is_joining = false;
};

/// UE 3's block 1 is left out. Its blocks 0 and 2 are open too, and block 3 has passed.
class LeftOut : public OwnMac, public testing::WithParamInterface<Meanwhile> {
 protected:
  LeftOut() {
    for (const Seq seq : {0, 1, 2}) end(send(seq), End::kFailed);
    end(send(3), End::kAcked);
    site.kept = true;
    if (GetParam().restarts) begin_life(true);
    if (GetParam().is_credit_short) mac->on_credit({.pdus = 1, .antenna_prbs = 2, .is_short = true});
    counters.set(node::Counter::joining, GetParam().is_joining ? 1 : 0);
  }
  void go_on(int slots) {
    const std::optional<PuschPdu>& other = GetParam().resends;
    if (!other) return idle(slots);
    while (slots-- > 0) end(plan({*other}).at(0), GetParam().how);
  }
};

TEST_P(LeftOut, StaysOpenForAsLongAsItsMacClaimsIt) {
  go_on(kLong);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  end(send(1), End::kAcked);
  EXPECT_THAT(site.passed, ElementsAre(3, 1));
}

TEST_P(LeftOut, IsSoonGivenUpIfItsMacHasDroppedIt) {
  site.dropped = {{3, 1}};
  go_on(kSoon);
  for (const Seq seq : {0, 1, 2}) EXPECT_EQ(mac->has_given_up(3, seq), seq == 1) << seq;
}

const PuschPdu kOlder{3, 0, 0, 10, 9};
const PuschPdu kLater{3, 2, 0, 10, 9};
const PuschPdu kWideOfAnother{4, 0, 0, 264, 9};

INSTANTIATE_TEST_SUITE_P(
    While, LeftOut,
    testing::Values(Meanwhile{"ItRests"}, Meanwhile{"AnOlderOneFails", kOlder},
                    Meanwhile{"AnOlderOneIsRefused", kOlder, End::kRefused},
                    Meanwhile{"AnOlderOneIsMissed", kOlder, End::kMissed},
                    Meanwhile{"ALaterOneFails", kLater},
                    Meanwhile{"ALaterOneIsRefused", kLater, End::kRefused},
                    Meanwhile{"ALaterOneIsMissed", kLater, End::kMissed},
                    Meanwhile{"ALaterOneTakesAShortCredit", kLater, End::kRefused, true},
                    Meanwhile{"AnotherUeLeavesNoRoom", kWideOfAnother},
                    Meanwhile{"ThePoolServesNobody", kWideOfAnother, End::kRefused},
                    Meanwhile{.name = "TheCreditIsShort", .is_credit_short = true},
                    Meanwhile{.name = "TheSiteJoins", .is_joining = true},
                    Meanwhile{.name = "ItRestartsInABusyCell", .resends = kWideOfAnother, .restarts = true}),
    [](const auto& param) { return param.param.name; });

TEST_F(OwnMac, AMacThatInsistsOnALaterBlockWhileMemoryIsFullMayStillResendTheOlder) {
  end(send(0), End::kFailed);
  for (int turn = 0; turn < kLong; ++turn) end(send(1), End::kRefused);
  EXPECT_GT(site.questions, 0);
  EXPECT_EQ(plan({{3, 0, 0, 10, 9}}).size(), 1);
}

// Only the MAC knows what its silence means.
static_assert([] {
  struct Silent : fapi::Site {
    std::span<const PuschPdu> ul_tti_request(Slot /*slot*/, fapi::Ues& /*ues*/) override { return {}; }
    void crc_indication(Slot /*slot*/, const PuschPdu& /*pdu*/, fapi::TbCrcStatus /*status*/) override {}
    void error_indication(Slot /*slot*/, const PuschPdu& /*pdu*/, std::string_view /*reason*/) override {}
    void receive(Slot /*slot*/, const PuschPdu& /*pdu*/, std::span<nr::Iq> /*samples*/) override {}
    bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
      return false;
    }
  };
  return std::is_abstract_v<Silent>;
}());

TEST_F(OwnMac, ANumberThatWasUsedBeforePassesOnlyOnceAndOnlyJustAfterACrash) {
  for (Seq seq = 0; seq < 100; ++seq) end(send(seq), End::kAcked);
  site.passed.clear();
  plan({{3, 99, 0, 10, 9}});
  site.kept = true;
  begin_life();
  for (const Seq seq : {0, 35, 98, 98}) plan({{3, seq, 0, 10, 9}});
  EXPECT_THAT(site.passed, ElementsAre(98));
  for (Seq seq = 100; seq < 300; ++seq) end(send(seq), End::kAcked);
  plan({{3, 97, 0, 10, 9}});
  EXPECT_EQ(site.errors.size(), 5);
}

TEST_F(OwnMac, APlacesNextUeWaitsUntilTheLastOnesDownlinkHasAired) {
  idle(1);
  mac->on_vacancy(3, first_seq(1), slot + 20);
  idle(19);
  EXPECT_THAT(site.ended, IsEmpty());
  EXPECT_FALSE(site.ues->may_start(3));
  idle(1);
  EXPECT_THAT(site.ended, ElementsAre(3));
  EXPECT_TRUE(site.ues->may_start(3));
}

TEST_F(OwnMac, EachPduOfAnEndedUeIsAnsweredBeforeItsEndAndNonePasses) {
  site.any_order = true;
  const auto open = send(0);
  vacate(first_seq(1));
  plan({{3, 1, 0, 10, 9}});
  EXPECT_THAT(site.ended, IsEmpty());
  end(open, End::kAcked);
  idle(1);
  EXPECT_THAT(site.statuses, ElementsAre(fapi::TbCrcStatus::kRefused, fapi::TbCrcStatus::kMissed));
  EXPECT_THAT(site.ended, ElementsAre(3));
  EXPECT_EQ(mac->mark(3), first_seq(1));
}

TEST_F(OwnMac, UesThatHaveSentNothingAreEndedTooIfTheMacForgetsThem) {
  EXPECT_THAT(mac->departures(), IsEmpty());
  begin_life(true);
  EXPECT_EQ(std::ssize(mac->departures()), deployment.settings.users_per_site());
}

TEST_F(OwnMac, AnEndThatTheMacFailedInIsToldAgain) {
  site.fails = true;
  EXPECT_THROW(vacate(first_seq(1)), std::runtime_error);
  site.fails = false;
  site.kept = true;
  begin_life(true);
  idle(20);
  EXPECT_THAT(site.ended, ElementsAre(3));
}

TEST_F(OwnMac, ALifeLeavesItsOpenPdusAndItsUnsafeUesToBeTold) {
  site.any_order = true;
  end(send(0), End::kAcked);
  send(1);
  EXPECT_FALSE(site.ues->is_safe(3));
  mac->on_safe(3, 1);
  EXPECT_TRUE(site.ues->is_safe(3));
  end(send(2), End::kAcked);
  site.statuses.clear();
  EXPECT_EQ(mac->finish(), 1);
  EXPECT_THAT(site.statuses, ElementsAre(fapi::TbCrcStatus::kMissed));
  EXPECT_TRUE(site.ues->give_up(3, 1));
}

TEST_F(OwnMac, AUeThatLeftSafelyIsSafeWhenItsEndIsTold) {
  std::vector<bool> safe;
  site.on_end = [&] { safe.push_back(site.ues->is_safe(3)); };
  end(send(0), End::kAcked);
  ASSERT_TRUE(site.ues->release(3));
  mac->on_safe(3, 1);
  vacate(first_seq(1));
  // Its end alone does not say that the application has its blocks.
  end(send(first_seq(1)), End::kAcked);
  ASSERT_TRUE(site.ues->release(3));
  vacate(first_seq(2));
  EXPECT_THAT(safe, ElementsAre(true, false));
}

TEST_F(OwnMac, AUeIsNotCalledSafeAfterTheStateIsLostOrItWasEndedUnasked) {
  end(send(0), End::kAcked);
  mac->on_vacancy(3, first_seq(1), slot + 5);
  EXPECT_FALSE(site.ues->is_safe(3));
  plan({{3, 1, 0, 10, 31}});
  EXPECT_THAT(site.errors, ElementsAre(HasSubstr("MCS")));

  std::ranges::fill(memory, 0);
  site.kept = true;
  FapiMac joining(deployment, 0, state, log, counters, site, false);
  EXPECT_EQ(joining.finish(), deployment.settings.users_per_site());
}

TEST_F(OwnMac, AUeLeavesBeforeItsCountRunsIntoTheNextGeneration) {
  const Seq last = last_seq_of(0) - 2;
  state.windows[3].mark = last;
  end(send(last), End::kAcked);
  EXPECT_FALSE(site.ues->may_start(3));
  idle(20);
  EXPECT_THAT(mac->departures(), ElementsAre(3));
  EXPECT_EQ(generation_of(mac->mark(3)), 0);
}

}  // namespace
}  // namespace ranpool::daemon
