#include "api/codec.h"
#include "base/error.h"
#include "base/random.h"
#include "du/staged_du.h"

namespace ranpool::du {
namespace {

using node::Counter;
using testing::HasSubstr;
using testing::ThrowsMessage;

const NodeId kSite = NodeId::site(0);
/// One transmission fails, and two pass.
constexpr Air kWeak{.snr_db = 5};

// W3500
TEST(BusySite, ServesAPuschWhoseSlotHasNotBegunAndSaysWhyItMissedAnother) {
  StagedDu du;
  const auto answer_after_stall = [&](Nanos past_its_start) {
    const PuschPdu pdu = du.grant();
    const std::uint64_t handle = du.send(pdu);
    du.stage.stall(kSite, du.cell().start_of(pdu.slot).count() + past_its_start);
    return du.answer(handle);
  };
  EXPECT_EQ(answer_after_stall(-micros(400)).status, Status::kOk);
  du.run_for(millis(20));
  const std::int64_t skipped = du.stage.counter(kSite, Counter::plans_skipped);
  const PuschResult missed = answer_after_stall(micros(100));
  EXPECT_EQ(missed.status, Status::kMissed);
  EXPECT_THAT(missed.reason, HasSubstr("sent no plan"));
  EXPECT_GT(du.stage.counter(kSite, Counter::plans_skipped), skipped);
}

class Spacing : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Khz, Spacing, testing::Values(15, 30));

TEST_P(Spacing, APassAndAFailureBothHaveTheirSinrAndTimingOffset) {
  StagedDu du(pool_for_a_du(GetParam()));
  EXPECT_TRUE(du.exchange.budget().in_service);
  for (const Air air : {Air{20, 700}, Air{20, -400}, Air{20, 0}, Air{5, 1000}}) {
    const PuschResult& result = du.answer(du.send(du.grant(), air));
    EXPECT_EQ(result.status, air.snr_db > 10 ? Status::kOk : Status::kCrcFailed);
    EXPECT_NEAR(result.sinr_db, air.snr_db, 2);
    EXPECT_NEAR(result.timing_offset_ns, air.delay_ns, 150);
  }
}

// W603
TEST_P(Spacing, TheTimingOffsetOutlastsCombiningAtTheRadio) {
  for (const int antennas : {2, 4}) {
    config::Deployment deployment = pool_for_a_du(GetParam());
    deployment.settings.phy = {.antennas = antennas, .combine_at_radio = true};
    StagedDu du(deployment);
    for (const Air air : {Air{30, -1000}, Air{30, 0}, Air{12, 1000}, Air{30, 2000}}) {
      const PuschResult& result = du.answer(du.send(du.grant(), air));
      EXPECT_EQ(result.status, Status::kOk);
      EXPECT_NEAR(result.timing_offset_ns, air.delay_ns, 150);
    }
  }
}

// W604
TEST(Sinr, IsTrueAboveWhatTheCompressedSamplesCanShow) {
  for (const phy::Config& receiver :
       {phy::Config{}, phy::Config{.antennas = 4}, phy::Config{.antennas = 2, .combine_at_radio = true}}) {
    config::Deployment deployment = pool_for_a_du();
    deployment.settings.phy = receiver;
    StagedDu du(deployment);
    for (int snr_db = 2; snr_db <= 38; snr_db += 3) {
      PuschPdu pdu = du.grant();
      pdu.qam_mod_order = 2;
      pdu.rb_size = 40;
      EXPECT_NEAR(du.answer(du.send(pdu, {static_cast<float>(snr_db)})).sinr_db,
                  snr_db + 10 * std::log10(receiver.antennas), 1.5);
    }
  }
}

TEST_P(Spacing, ARetransmissionThatMovesAndHasUciIsCombined100MsLater) {
  StagedDu du(pool_for_a_du(GetParam()));
  EXPECT_EQ(du.try_once(du.grant(), kWeak), Status::kCrcFailed);
  du.run_for(millis(95));
  PuschPdu again = du.grant_again(2);
  again.rb_start = 30;
  again.uci = {4, 96, 0, 120, 0};
  EXPECT_EQ(du.try_once(again, kWeak), Status::kOk);
}

TEST_P(Spacing, EveryPduIsAnsweredWhileServersDieUntilNoneIsLeftAndReturn) {
  StagedDu du(pool_for_a_du(GetParam()));
  int rnti = 0;
  const auto passes_in_30_slots = [&] {
    std::vector<std::uint64_t> handles;
    for (int slot = 0; slot < 30; ++slot) {
      handles.push_back(du.send(du.grant(++rnti), slot % 3 == 0 ? kWeak : Air{}));
      du.run_for(du.cell().slot_time.count());
    }
    return std::ranges::count(handles, Status::kOk, [&](auto handle) { return du.answer(handle).status; });
  };
  EXPECT_EQ(passes_in_30_slots(), 20);
  du.stage.kill(NodeId::server(0));
  EXPECT_EQ(passes_in_30_slots(), 20);
  du.stage.kill(NodeId::server(1));
  EXPECT_EQ(passes_in_30_slots(), 0) << "a pass needs two holders";
  du.stage.kill(NodeId::server(2));
  for (int round = 0; round < 4; ++round) EXPECT_EQ(passes_in_30_slots(), 0);
  du.stage.start_servers();
  du.run_for(millis(30));
  EXPECT_EQ(passes_in_30_slots(), 20);
  du.stage.kill(kSite);
  EXPECT_EQ(passes_in_30_slots(), 0);
  EXPECT_TRUE(du.has_all_answers());
}

TEST(Harq, NewDataGivesUpTheLastBlockAndIsNotCombinedWithIt) {
  StagedDu du;
  for (int block = 0; block < 3; ++block) EXPECT_EQ(du.try_once(du.grant(), kWeak), Status::kCrcFailed);
  EXPECT_EQ(du.try_once(du.grant_again(2), kWeak), Status::kOk);
  du.run_for(millis(20));
  EXPECT_EQ(du.stage.counter(kSite, Counter::mac_gave_up), 2);
  EXPECT_EQ(du.stage.counter(kSite, Counter::kept_bytes), 0);
}

TEST(Harq, AUeThatLeavesIsForgottenOnceItsSoftStateHasGone) {
  StagedDu du;
  EXPECT_EQ(du.try_once(du.grant(), kWeak), Status::kCrcFailed);
  du.run_for(millis(130));
  EXPECT_EQ(du.stage.counter(kSite, Counter::kept_bytes), 0);
  EXPECT_EQ(du.try_once(du.grant_again()), Status::kOk) << "it is decoded alone";
}

TEST(Harq, AFifthTransmissionIsCombinedWithTheFirstThree) {
  StagedDu du;
  EXPECT_EQ(du.try_once(du.grant(), kWeak), Status::kCrcFailed);
  for (const int rv : {2, 3, 1})
    EXPECT_EQ(du.try_once(du.grant_again(rv), {.snr_db = -12}), Status::kCrcFailed);
  EXPECT_EQ(du.try_once(du.grant_again(2), kWeak), Status::kOk);
}

TEST(Harq, WrongSoftStateSpoilsNoMoreThanEightTransmissions) {
  StagedDu du;
  // The first has loud bits that are no codeword.
  PuschPdu other = du.grant();
  const std::vector<Iq> wrong =
      modulate_pusch(du.cell(), du.grant(), std::vector<std::uint8_t>(other.tb_size, 7));
  other.data_scrambling_id = 9;
  const auto handle = du.tell(other);
  du.exchange.samples(other, {wrong.data(), 0, wrong.size() / kSymbolsPerSlot});
  EXPECT_EQ(du.answer(handle).status, Status::kCrcFailed);
  for (int again = 2; again <= 8; ++again)
    EXPECT_EQ(du.try_once(du.grant_again(), {.snr_db = -5}), Status::kCrcFailed);
  EXPECT_EQ(du.try_once(du.grant_again(), {.snr_db = 11}), Status::kOk);
}

TEST(Harq, BytesThatComeTooLateAnswerTheRetransmissionAndNoOtherBlock) {
  StagedDu du;
  for (const bool resends : {true, false}) {
    du.stage.stall(NodeId::upper(0), du.stage.now() + millis(7));
    EXPECT_EQ(du.try_once(du.grant()), Status::kMissed);
    EXPECT_EQ(du.try_once(resends ? du.grant_again() : du.grant(), {.snr_db = -12}),
              resends ? Status::kOk : Status::kCrcFailed);
  }
  EXPECT_EQ(du.stage.counter(kSite, Counter::acked), 2);
}

TEST(Harq, NewDataThatIsNeverPlannedStillGivesUpTheLastBlock) {
  for (const bool is_late : {true, false}) {
    StagedDu du;
    du.stage.stall(NodeId::upper(0), du.stage.now() + millis(7));
    EXPECT_EQ(du.try_once(du.grant()), Status::kMissed);
    PuschPdu lost = du.grant();
    if (is_late) lost.slot -= 3;
    if (!is_late) du.stage.stall(kSite, du.stage.now() + millis(3));
    EXPECT_EQ(du.try_once(lost), is_late ? Status::kLate : Status::kMissed);
    EXPECT_EQ(du.try_once(du.grant_again()), Status::kOk);
  }
}

TEST(Harq, WithNoFreePlaceTheStalestBlockYieldsAndOnlyThoseOnTheAirDoNot) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.users_per_carrier = 2;
  StagedDu du(deployment);
  for (const int rnti : {1, 0x4601, 3}) EXPECT_EQ(du.try_once(du.grant(rnti), kWeak), Status::kCrcFailed);
  EXPECT_EQ(du.try_once(du.grant_again(2), kWeak), Status::kOk);
  std::vector<std::uint64_t> handles;
  for (const int rnti : {1, 2, 3}) {
    PuschPdu pdu = du.grant(rnti);
    pdu.rb_start = 40 - 10 * rnti;
    pdu.is_msg3 = rnti == 3;
    handles.push_back(du.send(pdu));
  }
  EXPECT_EQ(du.answer(handles[0]).status, Status::kOk);
  EXPECT_THAT(du.answer(handles[1]).reason, HasSubstr("carrier.users"));
  EXPECT_EQ(du.answer(handles[2]).status, Status::kOk);
}

// W602
TEST(Harq, ABlockThatIsGivenUpYieldsItsPlaceBeforeAnOpenOne) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.users_per_carrier = 2;
  StagedDu du(deployment);
  EXPECT_EQ(du.try_once(du.grant(), kWeak), Status::kCrcFailed);
  for (int block = 0; block < 5; ++block) EXPECT_EQ(du.try_once(du.grant(1), kWeak), Status::kCrcFailed);
  // This one is given up while it is on the air.
  PuschPdu pdu = du.grant(1);
  du.send(pdu, kWeak);
  ++pdu.slot;
  EXPECT_THAT(du.answer(du.send(pdu)).reason, HasSubstr("carrier.users"));
  EXPECT_EQ(du.try_once(du.grant_again(2), kWeak), Status::kOk);
}

// H605
TEST(Harq, APassWhoseBytesNeverComeIsDecodedAgain) {
  StagedDu du;
  du.loses_bytes = true;
  EXPECT_EQ(du.try_once(du.grant()), Status::kMissed);
  du.loses_bytes = false;
  EXPECT_EQ(du.try_once(du.grant_again()), Status::kMissed);
  EXPECT_EQ(du.try_once(du.grant_again()), Status::kOk);
}

/// Four UEs that are out of reach are granted each slot.
void fail_others_for(StagedDu& du, Nanos span) {
  for (const Nanos end = du.stage.now() + span; du.stage.now() < end; du.run_for(kSlotTime)) {
    for (int rnti = 1; rnti <= 4; ++rnti) {
      PuschPdu pdu = du.grant(rnti, static_cast<int>(du.next_slot() % 12));
      pdu.rb_start = rnti * pdu.rb_size;
      du.send(pdu, {.snr_db = -10});
    }
  }
}

// W601
TEST(Harq, ABlockThatHasHadItsLastTryYieldsItsPlaceBeforeAnOlderOne) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.users_per_carrier = 3;
  StagedDu du(deployment);
  EXPECT_EQ(du.try_once(du.grant(), kWeak), Status::kCrcFailed);
  for (int process = 0; process < 5; ++process) {
    for (const bool is_first : {true, false, false}) {
      PuschPdu pdu = du.grant(1, process);
      pdu.new_data = is_first;
      EXPECT_EQ(du.try_once(pdu, {.snr_db = -10}), Status::kCrcFailed);
    }
  }
  EXPECT_EQ(du.try_once(du.grant_again(2), kWeak), Status::kOk);
}

// W601
TEST(Harq, UesThatFailCostNoOtherItsSoftState) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.servers = 5;
  StagedDu du(deployment);
  for (int block = 0; block < 6; ++block) {
    const std::uint64_t first = du.send(du.grant(), kWeak);
    fail_others_for(du, millis(90));
    EXPECT_EQ(du.answer(first).status, Status::kCrcFailed);
    EXPECT_EQ(du.try_once(du.grant_again(2), kWeak), Status::kOk) << block;
  }
}

// T606
TEST(Fade, SendsNoSiteBackToASickServer) {
  StagedDu du;
  const NodeId sick = NodeId::server(0);
  Random random(1);
  int plans = 0;
  du.stage.passes = [&](const fake::Packet& packet, NodeId to) {
    for (const auto& plan : packet.entries<protocol::PlanHeader>()) plans += plan.pair.has(sick) ? 1 : 0;
    return (to != sick && packet.envelope.from != sick) || random() % 5 != 0;
  };
  du.run_for(millis(300));
  ASSERT_EQ(du.stage.counter(kSite, Counter::sick_server), sick.index() + 1);
  plans = 0;
  fail_others_for(du, millis(200));
  du.run_for(millis(200));
  EXPECT_EQ(plans, 0);
}

// H820
TEST(Failures, LeadASiteToTheOnlyServerThatDecodesAndItStaysThere) {
  config::Deployment deployment = pool_for_a_du();
  for (const int servers : {4, 8}) {
    deployment.settings.servers = servers;
    StagedDu du(deployment);
    const NodeId sound = protocol::Placement(du.stage.settings).ranking(0).back();
    NodeId owner;
    du.stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
      for (const auto& plan : packet.entries<protocol::PlanHeader>()) owner = plan.pair.owner;
      return true;
    };
    int slots_there = 0;
    for (int slot = 0; slot < 3000 && slots_there < 600; ++slot, du.run_for(kSlotTime)) {
      slots_there = owner == sound ? slots_there + 1 : 0;
      du.send(du.grant(1, slot % 12), {.snr_db = owner == sound ? 30.0F : -10.0F});
    }
    EXPECT_EQ(slots_there, 600) << servers;
  }
}

TEST(Samples, MayComeEarlyOrLateAndThoseThatNeverComeHoldUpNoOthers) {
  StagedDu du;
  const auto never = du.tell(du.grant(9));
  std::vector<std::uint64_t> handles;
  for (const Nanos handed_in : {millis(-2), micros(300), micros(1200), micros(2100)}) {
    PuschPdu pdu = du.grant(static_cast<int>(handles.size()) + 1);
    pdu.rb_start = 8 * pdu.rnti;
    handles.push_back(du.send(pdu, {.handed_in = handed_in}));
  }
  EXPECT_EQ(du.answer(never).status, Status::kLate);
  for (const auto handle : handles)
    EXPECT_EQ(du.answer(handle).status, handle == handles.back() ? Status::kLate : Status::kOk);
}

TEST(Samples, OfZerosFail) {
  StagedDu du;
  const PuschPdu pdu = du.grant();
  const std::vector<Iq> zeros(pdu.rb_size * kSubcarriersPerPrb);
  EXPECT_FALSE(du.exchange.samples(pdu, {zeros.data()}));
  const auto handle = du.tell(pdu);
  for (int symbol = kSymbolsPerSlot; symbol >= -1; --symbol)
    EXPECT_TRUE(du.exchange.samples(pdu, {zeros.data(), 0, 0, symbol, 1}));
  EXPECT_EQ(du.answer(handle).status, Status::kCrcFailed);
}

TEST(Samples, OfTwoLayersAndFourAntennasPassUnderTddWhereTheFirstSymbolsLeaveEarly) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.phy.antennas = 4;
  deployment.settings.ul_layers = 2;
  deployment.settings.tdd_pattern = "DDDSU";
  deployment.settings.by_symbol = true;
  StagedDu du(deployment);
  for (const Nanos handed_in : {-kSlotTime, micros(200)}) {
    while (du.next_slot() % 5 != 4) du.run_for(kSlotTime);
    PuschPdu pdu = du.grant();
    pdu.nr_of_layers = 2;
    const auto handle = du.send(pdu, {.handed_in = handed_in});
    ++pdu.slot;
    EXPECT_THAT(du.answer(du.tell(pdu)).reason, HasSubstr("TDD pattern"));
    EXPECT_EQ(du.answer(handle).status, Status::kOk);
  }
}

config::Deployment pool_for_100_mhz(int cores_per_server) {
  config::Deployment deployment = pool_for_a_du();
  protocol::Settings& settings = deployment.settings;
  settings.prbs = 273;
  settings.phy.antennas = settings.ul_layers = 4;
  settings.cores_per_server = cores_per_server;
  settings.held_bytes = 64 << 20;
  return deployment;
}

PuschPdu widest(PuschPdu pdu) {
  pdu.rb_size = 273;
  pdu.nr_of_layers = 4;
  pdu.qam_mod_order = 8;
  pdu.ldpc_base_graph = 1;
  pdu.tb_size = 143'436;
  pdu.tb_size_lbrm_bytes = 159'749;
  return pdu;
}

TEST(Samples, OfAWholeCellOf100MhzWithFourLayersPass) {
  StagedDu du(pool_for_100_mhz(16));
  const PuschResult& result = du.answer(du.send(widest(du.grant()), {35, 200}));
  EXPECT_EQ(result.status, Status::kOk) << result.reason;
  EXPECT_NEAR(result.timing_offset_ns, 200, 20);
}

// W8402
TEST(ThinLink, TakesABlockOfAnyLayersAtOnceOrCallsItInvalid) {
  for (const bool combines : {true, false}) {
    config::Deployment deployment = pool_for_100_mhz(8);
    deployment.settings.link_gbps = 2;
    deployment.settings.phy.combine_at_radio = combines;
    StagedDu du(deployment);
    for (const int layers : {1, 2, 4}) {
      for (const int prbs : {10, 40, 80, 160}) {
        PuschPdu pdu = du.grant();
        pdu.rb_size = prbs;
        pdu.nr_of_layers = layers;
        pdu.qam_mod_order = 6;
        pdu.ldpc_base_graph = 1;
        pdu.tb_size = 960;
        const PuschResult& result = du.answer(du.send(pdu, {.snr_db = 40}));
        const bool is_invalid = prbs > 10 && result.status == Status::kInvalid;
        EXPECT_TRUE(is_invalid || result.status == Status::kOk || result.status == Status::kCrcFailed)
            << layers << " layers of " << prbs << " PRBs: " << name_of(result.status) << ' ' << result.reason;
      }
    }
  }
}

TEST(ThinLink, OfTheSiteItselfTakesAWideBlockThatNeedsMoreThanASlot) {
  config::Deployment deployment = pool_for_100_mhz(8);
  deployment.settings.site_gbps = 10;
  StagedDu du(deployment);
  PuschPdu pdu = du.grant();
  pdu.rb_size = 220;
  pdu.nr_of_layers = 2;
  pdu.qam_mod_order = 6;
  pdu.ldpc_base_graph = 1;
  pdu.tb_size = 960;
  EXPECT_EQ(du.answer(du.send(pdu, {.snr_db = 40})).status, Status::kOk);
}

TEST(Overload, ABlockThatIsDecodedOnlyInPartHasNotFailedItsCrc) {
  StagedDu du(pool_for_100_mhz(1));
  Status status = du.try_once(widest(du.grant()), {35});
  EXPECT_EQ(status, Status::kMissed);
  for (int again = 0; again < 16 && status == Status::kMissed; ++again)
    status = du.try_once(widest(du.grant_again()), {35});
  EXPECT_EQ(status, Status::kOk);
}

TEST(Overload, Msg3IsRefusedLastAndTheBudgetIsShort) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.site_gbps = 0.15;
  deployment.settings.users_per_carrier = 256;
  StagedDu du(deployment);
  for (int slot = 0; slot < 60; ++slot) {
    for (int ue = 0; ue < 6; ++ue) {
      PuschPdu pdu = du.grant(1 + ue, slot % 16);
      pdu.rb_start = 8 * ue;
      pdu.is_msg3 = ue == 5;
      du.send(pdu);
    }
    du.run_for(kSlotTime);
  }
  EXPECT_TRUE(du.exchange.budget().is_short);
  du.run_for(millis(10));
  int refused = 0;
  for (const auto& [handle, result] : du.puschs) {
    const bool is_refused = result.status == Status::kRefused && !result.pdu.is_msg3;
    EXPECT_TRUE(is_refused || result.status == Status::kOk) << handle << ' ' << name_of(result.status);
    refused += is_refused ? 1 : 0;
  }
  EXPECT_GT(refused, 100);
  EXPECT_EQ(du.stage.counter(kSite, Counter::refused), refused);
  EXPECT_TRUE(du.has_all_answers());
}

TEST(Rules, ABadPuschIsAnsweredWithItsCauseAndTheOthersGoOn) {
  const std::map<std::string, std::function<void(PuschPdu&)>> mistakes = {
      {"cell", [](PuschPdu& pdu) { pdu.cell = -1; }},
      {"second ahead", [](PuschPdu& pdu) { pdu.slot = INT64_MAX; }},
      {"second ago", [](PuschPdu& pdu) { pdu.slot = INT64_MIN; }},
      {"plan had gone", [](PuschPdu& pdu) { pdu.slot -= 3; }},
      {"rb_size", [](PuschPdu& pdu) { pdu.rb_size = INT_MAX; }},
      {"ldpc_base_graph", [](PuschPdu& pdu) { pdu.ldpc_base_graph = 257; }},
      {"nr_of_symbols", [](PuschPdu& pdu) { pdu.nr_of_symbols = INT_MAX; }},
      {"overlap", [](PuschPdu& pdu) { pdu.rb_start = 4; }},
      {"another PUSCH", [](PuschPdu& pdu) { pdu.rnti = 0x4601; }},
      {"nr_of_layers", [](PuschPdu& pdu) { pdu.nr_of_layers = 2; }},
      {"not been answered, and the pool serves no PUSCH repetition",
       [](PuschPdu& pdu) { pdu.rnti = 0x4601, pdu.new_data = false, ++pdu.slot; }}};
  StagedDu du;
  for (const auto& [reason, make] : mistakes) {
    const auto good = du.send(du.grant());
    PuschPdu bad = du.grant(7);
    bad.rb_start = 20;
    make(bad);
    EXPECT_THAT(du.answer(du.tell(bad)).reason, HasSubstr(reason));
    EXPECT_EQ(du.answer(good).status, Status::kOk) << reason;
  }
  EXPECT_EQ(du.try_once(du.grant(), kWeak), Status::kCrcFailed);
  PuschPdu larger = du.grant_again(2);
  ++larger.tb_size;
  EXPECT_THAT(du.answer(du.tell(larger)).reason, HasSubstr("tb_size"));
  EXPECT_EQ(du.try_once(du.grant_again(2), kWeak), Status::kOk);
}

TEST(Rules, APoolThatCannotServeADuIsNamed) {
  protocol::Settings settings = pool_for_a_du().settings;
  const auto attach = [&] { return Layout(settings, 1); };
  EXPECT_THAT(attach, ThrowsMessage<InputError>(HasSubstr("no site-1")));
  settings.sites = 2;
  EXPECT_THAT(attach, ThrowsMessage<InputError>(HasSubstr("pool.uppers")));
  settings.uppers = 2;
  settings.block_check = protocol::BlockCheck::kPool;
  EXPECT_THAT(attach, ThrowsMessage<InputError>(HasSubstr("block_check")));
}

PdschPdu pdsch_at(Slot slot, int first_prb) {
  PdschPdu pdu;
  pdu.slot = slot;
  pdu.rnti = 0xFFFF;
  pdu.data_scrambling_id = 5;
  const nr::TransportFormat format = nr::make_format(nr::kMcsTable[4], 10);
  pdu.tb_size = static_cast<int>(format.bytes);
  pdu.ldpc_base_graph = 2;
  for (int prb = 0; prb < 10; ++prb) pdu.rb_bitmap.set(first_prb + prb);
  return pdu;
}

/// TS 38.211 7.3.1.1 and 5.2.1, bit by bit.
std::vector<std::uint8_t> scrambled(const PdschPdu& pdu, const std::vector<std::uint8_t>& block) {
  const nr::TransportFormat format = nr::make_format(nr::kMcsTable[4], 10);
  const std::vector<std::uint8_t> coded = nr::encode_block(format, pdu.rv_index, block);
  std::vector<std::uint8_t> bits;
  std::uint32_t x1 = 1;
  std::uint32_t x2 = pdu.rnti << 15 | pdu.data_scrambling_id;
  for (int at = -1600; at < format.coded_bits(); ++at) {
    if (at >= 0) bits.push_back((coded[at / 8] >> (7 - at % 8) ^ x1 ^ x2) & 1);
    x1 = x1 >> 1 | (std::popcount(x1 & 0b1001) & 1) << 30;
    x2 = x2 >> 1 | (std::popcount(x2 & 0b1111) & 1) << 30;
  }
  return bits;
}

TEST_P(Spacing, PdschsComeBackInAdvanceAsBitsOrAGridAndABadOneBlanksNoOther) {
  config::Deployment deployment = pool_for_a_du(GetParam());
  deployment.settings.downlink_lead_slots = 6;
  deployment.settings.downlink_advance = micros(1500);
  StagedDu du(deployment);
  const Slot slot = du.next_slot() + 3;
  const std::vector<std::uint8_t> one(pdsch_at(slot, 0).tb_size, 0x5A);
  const std::vector<std::uint8_t> other(one.size(), 0x33);
  const std::array handles = {du.send(pdsch_at(slot, 20), one), du.send(pdsch_at(slot, 15), one),
                              du.send(pdsch_at(slot, 8), other), du.send(pdsch_at(slot - 6, 0), one)};
  du.run_for(millis(10));
  const PdschResult& first = du.pdschs.at(handles[0]);
  const std::vector<std::uint8_t> bits = codeword(first);
  ASSERT_EQ(bits, scrambled(first.pdu, one));
  EXPECT_EQ(du.pdschs.at(handles[1]).status, Status::kInvalid);
  EXPECT_EQ(codeword(du.pdschs.at(handles[2])), scrambled(first.pdu, other));
  EXPECT_EQ(du.pdschs.at(handles[3]).status, Status::kLate);
  EXPECT_EQ(du.stage.counter(NodeId::upper(0), Counter::downlink_blank), 0);

  // A PUSCH of the same shape has the same elements, with its pilots 3 dB up.
  PuschPdu same;
  static_cast<Pdu&>(same) = first.pdu;
  same.rb_start = 20;
  same.rb_size = 10;
  const std::vector<Iq> expected = modulate_pusch(du.cell(), same, one);
  Mapper mapper;
  const std::vector<Iq>& grid = mapper.map(du.cell(), first);
  EXPECT_TRUE(std::ranges::equal(
      grid, expected, [](Iq a, Iq b) { return (a.i <=> 0) == (b.i <=> 0) && (a.q <=> 0) == (b.q <=> 0); }));
  EXPECT_NEAR(grid.at(0).i, (1 - 2 * bits[0]) * Mapper::kUnit / std::sqrt(2), 2);

  for (int server = 0; server < 3; ++server) du.stage.kill(NodeId::server(server));
  const auto lost = du.send(pdsch_at(du.next_slot() + 3, 0), one);
  du.run_for(millis(40));
  EXPECT_EQ(du.pdschs.at(lost).status, Status::kMissed);
  EXPECT_EQ(du.stage.counter(NodeId::upper(0), Counter::downlink_blank), 1);
}

TEST(Pdschs, ABlankSlotDoesNotHoldUpTheBitsOfTheNext) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.downlink_lead_slots = 12;
  deployment.settings.downlink_advance = millis(4);
  const Layout layout(deployment.settings, 0);
  Downlink downlink(layout);
  const std::vector<std::uint8_t> block(pdsch_at(0, 0).tb_size);
  for (const Slot slot : {20, 21, 22}) {
    downlink.add(std::make_shared<Downlink::Block>(pdsch_at(slot, 0), block.data()), 0);
    downlink.submit(0, slot);
  }
  downlink.on_encoded(0, 21, std::vector<fapi::PdschPdu>(1));
  std::vector<PdschResult> answers;
  downlink.take(slot_start(21) - millis(4), answers);
  ASSERT_EQ(answers.size(), 2);
  EXPECT_EQ(answers[0].status, Status::kMissed);
  EXPECT_EQ(answers[1].status, Status::kOk);
}

// H2302
TEST(Rules, TheClientEndsThoughItsListenerResendsWhateverFails) {
  constexpr int kEndless = 200'000;
  struct Resender final : Listener {
    void on_pusch(PuschResult result) override {
      if (++answers < kEndless) exchange.pusch(result.pdu);
    }
    void on_pdsch(PdschResult result) override {
      if (++answers < kEndless) exchange.pdsch(result.pdu, nullptr);
    }
    config::Deployment deployment = pool_for_a_du();
    Layout layout{deployment.settings, 0};
    Exchange exchange{layout, 1};
    int answers = 0;
  } du;
  du.exchange.pusch({});
  du.exchange.pdsch({}, nullptr);
  du.exchange.close();
  du.exchange.answer_until_closed(du);
  EXPECT_EQ(du.answers, 2 + 65'536);
}

// Only kLate may come out of the slots' order.
TEST(Rules, APduThatIsLateAndInvalidIsLate) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.tdd_pattern = "DDDSU";
  StagedDu du(deployment);
  PuschPdu in_a_downlink_slot = du.grant();
  in_a_downlink_slot.slot = 0;
  PdschPdu overfull = pdsch_at(0, 0);
  overfull.reserved.resize(17);
  const std::vector<std::uint8_t> block(overfull.tb_size);
  const std::array handles = {du.send(overfull, block), du.send(pdsch_at(4, 0), block)};
  overfull.slot = 50;
  const auto in_time = du.send(overfull, block);
  EXPECT_EQ(du.answer(du.tell(in_a_downlink_slot)).status, Status::kLate);
  du.run_for(millis(10));
  for (const auto handle : handles) EXPECT_EQ(du.pdschs.at(handle).status, Status::kLate);
  EXPECT_THAT(du.pdschs.at(in_time).reason, HasSubstr("16 patterns"));
}

}  // namespace
}  // namespace ranpool::du
