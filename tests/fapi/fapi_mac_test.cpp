#include "daemon/ends/fapi_mac.h"

#include <gmock/gmock.h>

#include "history/buffer_recorder.h"
#include "support/open_bug.h"

namespace ranpool::daemon {
namespace {

using fapi::PuschPdu;
using history::End;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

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
  bool will_resend(UserId /*ue*/, Seq /*seq*/) const override { return resends; }
  bool takes_any_order() const override { return any_order; }
  bool has_kept_ues() const override { return kept; }
  void receive(Slot /*slot*/, const PuschPdu& /*pdu*/, std::span<nr::Iq> /*samples*/) override {}
  void transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {}

  std::vector<PuschPdu> request;
  fapi::Ues* ues = nullptr;
  std::vector<Seq> passed;
  std::vector<std::string> errors;
  std::vector<UserId> ended;
  std::vector<fapi::TbCrcStatus> statuses;
  bool any_order = false;
  bool kept = false;
  bool fails = false;
  bool resends = false;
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

TEST_F(OwnMac, AnAwaitedBlockThatIsNeverScheduledAgainIsGivenUpUnlessTheMacClaimsIt) {
  end(send(0), End::kFailed);
  idle(2 * fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), IsEmpty());

  site.resends = true;
  end(send(1), End::kAcked);
  idle(2 * fapi::Site::kPatience);
  site.resends = false;
  end(send(0), End::kFailed);
  idle(fapi::Site::kPatience - 1);
  counters.set(node::Counter::joining, 1);
  idle(fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  counters.set(node::Counter::joining, 0);
  idle(20);
  EXPECT_EQ(mac->on_safe(3, 1), 1);
  EXPECT_EQ(mac->mark(3), 2);

  end(send(2), End::kFailed);
  mac->set_barred(true);
  idle(fapi::Site::kPatience + 20);
  EXPECT_EQ(mac->given_up_until(3), 3);
}

TEST_F(OwnMac, ThePatienceCountsFromWhenTheMacHeardTheNack) {
  const auto slow = send(0);
  end(send(1), End::kRefused);
  idle(40);
  end(slow, End::kAcked);
  end(send(2), End::kAcked);
  idle(fapi::Site::kPatience - 2);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  idle(20);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, ABlockThatWaitsForCreditIsNotGivenUp) {
  end(send(0), End::kFailed);
  end(send(1), End::kAcked);
  mac->on_credit({.pdus = 1, .antenna_prbs = 32, .is_short = true});
  idle(2 * fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  mac->on_credit({});
  idle(2 * fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, AForgottenBlockIsGivenUpWhileABusySitesCreditIsShort) {
  end(plan({{3, 0, 0, 100, 9}}).at(0), End::kFailed);
  end(send(1), End::kAcked);
  for (const ru::PlannedBlock& block : plan({{4, 0, 0, 100, 9}, {5, 0, 100, 10, 9}}))
    end(block, End::kFailed);
  for (const ru::PlannedBlock& block : plan({{4, 1, 0, 10, 9}, {5, 1, 10, 10, 9}})) end(block, End::kAcked);
  mac->on_credit({.pdus = 1, .antenna_prbs = 32, .is_short = true});
  const auto stay_busy = [&] {
    for (int request = 0; request < fapi::Site::kPatience + 20; ++request)
      end(plan({{6, mac->next_seq(6), 0, 10, 9}}).at(0), End::kAcked);
  };
  stay_busy();
  EXPECT_THAT(mac->giving_up(), ElementsAre(3, 5)) << "the oldest needs no credit, and the other had enough";
  stay_busy();
  EXPECT_THAT(mac->giving_up(), ElementsAre(3, 5, 4));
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
  idle(10 * (fapi::Site::kPatience - 2));
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  idle(10 * 20);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, ADroppedBlockHoldsUpItsUserNoLongerUnderTdd) {
  protocol::Settings& settings = deployment.settings;
  settings.each_carrier.assign(settings.carriers(), settings.carrier(0));
  settings.tdd_pattern = "DDDSU";
  settings.each_carrier[0].duplex = protocol::Duplex::kTdd;
  slot = 3;
  end(send(0), End::kFailed);
  slot = 8;
  end(send(1), End::kAcked);
  idle(fapi::Site::kPatience + 20);
  const test::OpenBug open_bug("H1200");
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, AMacThatResendsABlockTooLateIsToldThatTheSiteGaveItUp) {
  end(send(0), End::kFailed);
  end(send(1), End::kAcked);
  idle(fapi::Site::kPatience + 20);
  EXPECT_THAT(plan({{3, 0, 0, 10, 9}}), IsEmpty());
  EXPECT_EQ(mac->on_safe(3, 1), 1);
  EXPECT_THAT(plan({{3, 0, 0, 10, 9}}), IsEmpty());
  EXPECT_THAT(site.errors, ElementsAre(HasSubstr("will_resend"), HasSubstr("will_resend")));
}

TEST_F(OwnMac, AWindowFullOfDroppedBlocksIsGivenUpThoughNoneHasAnAck) {
  constexpr Seq kWindow = protocol::Settings::kWindow;
  site.resends = true;
  for (Seq seq = 0; seq < kWindow; ++seq) end(send(seq), End::kFailed);
  idle(2 * fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  EXPECT_FALSE(site.ues->may_start(3));

  site.resends = false;
  idle(2 * fapi::Site::kPatience);
  EXPECT_EQ(mac->on_safe(3, kWindow), kWindow);
  EXPECT_TRUE(site.ues->may_start(3));
}

// A site whose kept memory is nearly full lets only the block at the mark go.
TEST_F(OwnMac, ADroppedBlockIsGivenUpIfALaterOneIsRefused) {
  end(send(0), End::kFailed);
  end(send(1), End::kFailed);
  idle(2 * fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), IsEmpty());

  end(send(2), End::kRefused);
  idle(2 * fapi::Site::kPatience);
  EXPECT_EQ(mac->on_safe(3, 2), 2);
  end(send(2), End::kAcked);
  EXPECT_EQ(mac->mark(3), 3);
}

// A UE has one PDU a slot.
TEST_F(OwnMac, ABlockIsNotGivenUpWhileItsUeResendsAnOlderOne) {
  for (const End how : {End::kRefused, End::kMissed, End::kFailed}) {
    const Seq first = mac->mark(3);
    end(send(first), End::kFailed);
    end(send(first + 1), End::kFailed);
    end(send(first + 2), End::kAcked);
    for (int turn = 0; turn < 3 * fapi::Site::kPatience; ++turn) end(send(first), how);
    ASSERT_THAT(mac->giving_up(), IsEmpty());
    end(send(first), End::kAcked);
    end(send(first + 1), End::kAcked);
    EXPECT_EQ(mac->mark(3), first + 3);
  }
}

TEST_F(OwnMac, ABlockIsNotGivenUpWhileItsUeResendsALaterOne) {
  for (const End how : {End::kRefused, End::kMissed, End::kFailed}) {
    const Seq first = mac->mark(3);
    end(send(first), End::kFailed);
    end(send(first + 1), End::kFailed);
    end(send(first + 2), End::kAcked);
    for (int turn = 0; turn < 3 * fapi::Site::kPatience; ++turn) end(send(first + 1), how);
    ASSERT_THAT(mac->giving_up(), IsEmpty());
    end(send(first + 1), End::kAcked);
    end(send(first), End::kAcked);
    EXPECT_EQ(mac->mark(3), first + 3);
  }
}

TEST_F(OwnMac, ABlockIsNotGivenUpWhileAnotherUesRetransmissionsLeaveItNoRoom) {
  end(send(0), End::kFailed);
  end(send(1), End::kAcked);
  const auto wide = static_cast<std::uint16_t>(deployment.settings.prbs - 9);
  for (int turn = 0; turn < 3 * fapi::Site::kPatience; ++turn)
    end(plan({{4, 0, 0, wide, 9}}).at(0), End::kFailed);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  for (int turn = 0; turn < 2 * fapi::Site::kPatience; ++turn)
    end(plan({{5, 0, 0, 10, 9}}).at(0), End::kFailed);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, NorIsOneFromBeforeARestart) {
  end(send(0), End::kFailed);
  end(plan({{3, 1, 0, 2, 9}}).at(0), End::kAcked);
  site.kept = true;
  begin_life();
  const auto wide = static_cast<std::uint16_t>(deployment.settings.prbs - 9);
  for (int turn = 0; turn < 3 * fapi::Site::kPatience; ++turn)
    end(plan({{4, 0, 0, wide, 9}}).at(0), End::kFailed);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  for (int turn = 0; turn < 2 * fapi::Site::kPatience; ++turn)
    end(plan({{5, 0, 0, static_cast<std::uint16_t>(wide - 1), 9}}).at(0), End::kFailed);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

// Its UE has dropped block 0, of 10 PRBs, while another's retransmissions leave room for just that.
class DroppedAtARestart : public OwnMac {
 protected:
  DroppedAtARestart() {
    end(send(0), End::kFailed);
    end(send(1), End::kAcked);
    site.kept = true;
  }
  ru::PlannedBlock send_wide() { return plan({{3, 2, 0, 50, 9}}).at(0); }
  void expect_it_is_given_up() {
    const auto rest = static_cast<std::uint16_t>(deployment.settings.prbs - 10);
    for (int turn = 0; turn < fapi::Site::kPatience + 20; ++turn)
      end(plan({{4, 0, 0, rest, 9}}).at(0), End::kFailed);
    EXPECT_EQ(mac->given_up_until(3), 1);
  }
};

TEST_F(DroppedAtARestart, IsGivenUpInABusyCellAfterAnUpgrade) {
  state.windows[3].widest = 0;
  begin_life();
  expect_it_is_given_up();
}

TEST_F(DroppedAtARestart, IsGivenUpInABusyCellThoughAWiderBlockOnceFollowedIt) {
  end(send_wide(), End::kAcked);
  idle(20);
  begin_life();
  expect_it_is_given_up();
}

TEST_F(DroppedAtARestart, CountsAsWideAsItsKeptSamples) {
  end(send_wide(), End::kFailed);
  begin_life();
  mac->on_kept(phy::make_pusch({}, slot, 3, {0, 10, 9}), 0);
  expect_it_is_given_up();
}

TEST_F(DroppedAtARestart, IsGivenUpIfItsCarrierIsNowTooNarrowForIt) {
  deployment.settings.prbs = 8;
  begin_life();
  mac->on_kept(phy::make_pusch({}, slot, 3, {0, 10, 9}), 0);
  idle(fapi::Site::kPatience + 20);
  EXPECT_EQ(mac->given_up_until(3), 1);
}

TEST_F(OwnMac, ADroppedBlockIsGivenUpThoughALaterOneThatCannotGoBeforeItIsResent) {
  end(send(0), End::kFailed);
  for (int turn = 0; turn < fapi::Site::kPatience + 20; ++turn)
    mac->on_outcome(send(1), {.end = End::kRefused, .server = {}, .waits_for_mark = true});
  EXPECT_EQ(mac->given_up_until(3), 1);
}

TEST_F(OwnMac, AMacThatInsistsOnALaterBlockWhileMemoryIsFullMayStillResendTheOlder) {
  end(send(0), End::kFailed);
  for (int turn = 0; turn < fapi::Site::kPatience + 20; ++turn)
    mac->on_outcome(send(1), {.end = End::kRefused, .server = {}, .waits_for_mark = true});
  const test::OpenBug open_bug("W1310");
  EXPECT_EQ(plan({{3, 0, 0, 10, 9}}).size(), 1);
}

// Those refusals are what keeps the credit short.
TEST_F(OwnMac, AShortCreditThatGoesToBlocksWhichCannotGoKeepsNoDroppedBlock) {
  end(send(0), End::kFailed);
  end(plan({{4, 0, 0, 10, 9}}).at(0), End::kFailed);
  end(plan({{4, 1, 0, 10, 9}}).at(0), End::kAcked);
  mac->on_credit({.pdus = 1, .antenna_prbs = 32, .is_short = true});
  for (int turn = 0; turn < fapi::Site::kPatience + 20; ++turn) {
    mac->on_outcome(plan({{3, 1, 0, 30, 9}}).at(0),
                    {.end = End::kRefused, .server = {}, .waits_for_mark = true});
  }
  EXPECT_THAT(mac->giving_up(), ElementsAre(3, 4));
}

// Another UE's retransmissions may take the whole carrier.
TEST_F(OwnMac, NoBlockIsGivenUpWhileThePoolServesNobody) {
  end(send(0), End::kFailed);
  end(send(1), End::kAcked);
  for (int turn = 0; turn < fapi::Site::kPatience; ++turn) {
    end(plan({{4, 0, 0, 10, 9}}).at(0), turn % 2 == 0 ? End::kRefused : End::kMissed);
    idle(3);
  }
  EXPECT_THAT(mac->giving_up(), IsEmpty());
  idle(2 * fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), ElementsAre(3));
}

TEST_F(OwnMac, AMacMayRestAfterRefusals) {
  end(send(0), End::kRefused);
  end(send(1), End::kRefused);
  idle(3 * fapi::Site::kPatience);
  EXPECT_THAT(mac->giving_up(), IsEmpty());
}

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
