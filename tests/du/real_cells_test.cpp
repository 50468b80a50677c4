// The cells that real radios have, as a DU sees them.

#include <fmt/core.h>

#include "base/random.h"
#include "du/staged_du.h"
#include "support/reference_transmitter.h"

namespace ranpool::du {
namespace {

using node::Counter;
using testing::HasSubstr;

constexpr NodeId kSite = NodeId::site(0);
constexpr NodeId kUpper = NodeId::upper(0);

/// By whether the radio combines.
class RealCell : public testing::TestWithParam<bool> {
 protected:
  static config::Deployment pool(int scs_khz = 30, const std::string& pattern = "") {
    config::Deployment deployment = pool_for_a_du(scs_khz);
    deployment.settings.phy.antennas = 2;
    deployment.settings.phy.combine_at_radio = GetParam();
    deployment.settings.tdd_pattern = pattern;
    return deployment;
  }
};
INSTANTIATE_TEST_SUITE_P(Splits, RealCell, testing::Bool());

void wait_for(StagedDu& du, char letter) {
  const std::string& pattern = du.cell().tdd_pattern;
  while (pattern[du.next_slot() % pattern.size()] != letter) du.run_for(kSlotTime);
}

NodeId busiest_server(StagedDu& du) {
  const std::array all = {NodeId::server(0), NodeId::server(1), NodeId::server(2)};
  return *std::ranges::max_element(
      all, {}, [&](NodeId one) { return du.stage.counter(one, Counter::code_blocks_decoded); });
}

PuschPdu in_last_symbols(const StagedDu& du, int symbols) {
  PuschPdu pdu = du.grant();
  pdu.start_symbol_index = kSymbolsPerSlot - symbols;
  pdu.nr_of_symbols = symbols;
  pdu.dmrs_symb_pos = 1U << pdu.start_symbol_index;
  pdu.tb_size = 20 * (symbols - 1);
  return pdu;
}

PdschPdu pdsch_in(Slot slot, int first_prb, int symbols = kSymbolsPerSlot) {
  PdschPdu pdu;
  pdu.slot = slot;
  pdu.tb_size = 24;
  pdu.ldpc_base_graph = 2;
  pdu.nr_of_symbols = symbols;
  pdu.dmrs_symb_pos = 1U << 2;
  for (int prb = 0; prb < 10; ++prb) pdu.rb_bitmap.set(first_prb + prb);
  return pdu;
}

const PdschResult& encoded(StagedDu& du, const PdschPdu& pdu) {
  const auto handle = du.send(pdu, std::vector<std::uint8_t>(pdu.tb_size, 0x5A));
  du.run_for(millis(6));
  return du.pdschs.at(handle);
}

TEST_P(RealCell, ASpecialSlotHasBothDirectionsWhetherOrNotItsSymbolsAreStated) {
  for (const auto& [khz, pattern, down, up, is_stated] : {std::tuple{30, "DDDSU", 6, 4, false},
                                                          {30, "DDDDDDDSUU", 10, 2, true},
                                                          {15, "DDSUU", 3, 9, true},
                                                          {15, "DS", 6, 4, false}}) {
    SCOPED_TRACE(pattern);
    config::Deployment deployment = pool(khz, pattern);
    if (is_stated) deployment.settings.special_slot = {down, up};
    StagedDu du(deployment);
    for (const bool kills : {false, true}) {
      wait_for(du, 'S');
      const auto handle = du.send(in_last_symbols(du, up));
      if (kills) du.stage.kill(busiest_server(du));
      EXPECT_EQ(du.answer(handle).status, Status::kOk);
      wait_for(du, 'S');
      EXPECT_EQ(encoded(du, pdsch_in(du.next_slot(), 0, down)).status, Status::kOk);
    }
    if (!is_stated) continue;
    wait_for(du, 'S');
    const auto handle = du.send(in_last_symbols(du, up + 1));
    EXPECT_THAT(encoded(du, pdsch_in(du.next_slot(), 0, down + 1)).reason, HasSubstr("special slot"));
    EXPECT_THAT(du.answer(handle).reason, HasSubstr("special slot"));
  }
}

TEST_P(RealCell, ABlockOfASpecialSlotIsCombinedWithOneOfAnUplinkSlot) {
  StagedDu du(pool(30, "DDDSU"));
  wait_for(du, 'S');
  const PuschPdu first = in_last_symbols(du, 4);
  EXPECT_EQ(du.try_once(first, {.snr_db = 1}), Status::kCrcFailed);
  wait_for(du, 'U');
  PuschPdu again = du.grant_again(2);
  again.tb_size = first.tb_size;
  again.rb_size = 2;
  EXPECT_EQ(du.try_once(again, {.snr_db = 3}), Status::kOk);
}

TEST_P(RealCell, PrbsAndPilotsCountFromPointA) {
  for (const int offset : {1, 504, 2199}) {
    SCOPED_TRACE(offset);
    config::Deployment deployment = pool(offset == 504 ? 15 : 30);
    deployment.settings.offset_to_carrier = offset;
    StagedDu du(deployment);
    // TS 38.211 6.4.1.1.1 and 7.4.1.1.1, for identities of 0 in symbol 2.
    const auto expect_pilots = [&](const std::vector<Iq>& grid, Slot slot, int first_prb, int prbs) {
      const auto in_frame = static_cast<std::uint32_t>(slot % (du.cell().scs_khz / 15 * 10));
      const reference::Bits bits = reference::gold((14 * in_frame + 3) << 17, 12 * (first_prb + prbs));
      for (int at = 0; at < 12 * prbs; at += 2) {
        const Iq pilot = grid.at(2 * 12 * prbs + at);
        ASSERT_EQ(std::pair(pilot.i < 0, pilot.q < 0),
                  std::pair(bits[12 * first_prb + at] != 0, bits[12 * first_prb + at + 1] != 0));
      }
    };
    PuschPdu pdu = du.grant();
    pdu.rb_start = offset + du.cell().prbs - pdu.rb_size;
    expect_pilots(modulate_pusch(du.cell(), pdu, {1}), pdu.slot, pdu.rb_start, pdu.rb_size);
    EXPECT_EQ(du.try_once(pdu), Status::kOk);
    for (const int beyond : {offset - 1, pdu.rb_start + 1}) {
      PuschPdu bad = du.grant();
      bad.rb_start = beyond;
      EXPECT_THAT(du.answer(du.tell(bad)).reason, HasSubstr("beyond the carrier"));
    }

    const PdschResult& result = encoded(du, pdsch_in(du.next_slot(), offset + 42));
    ASSERT_EQ(result.status, Status::kOk);
    expect_pilots(Mapper().map(du.cell(), result), result.pdu.slot, offset + 42, 10);
    EXPECT_EQ(codeword(result), codeword(encoded(du, pdsch_in(du.next_slot(), offset))));
    for (const int beyond : {offset - 1, offset + 43})
      EXPECT_THAT(encoded(du, pdsch_in(du.next_slot(), beyond)).reason, HasSubstr("beyond the carrier"));
  }
}

/// One block of QPSK at a rate of 0.3, in the next `count` uplink slots.
struct Repeated {
  Repeated(StagedDu& of, int count, float snr_db, int rb_start = 0) : du(of) {
    PuschPdu pdu = du.grant();
    pdu.qam_mod_order = 2;
    pdu.tb_size = 85;
    pdu.rb_start = rb_start;
    const std::string pattern = du.cell().tdd_pattern.empty() ? "U" : du.cell().tdd_pattern;
    for (; std::ssize(handles) < count; ++pdu.slot) {
      if (pattern[pdu.slot % pattern.size()] != 'U') continue;
      pdu.rv_index = phy::kRedundancyVersions.at(handles.size() % 4);
      pdu.new_data = handles.empty();
      handles.push_back(du.send(pdu, {.snr_db = snr_db}));
    }
  }

  /// How many it took, or 0. Nothing but kNeedless may follow a pass.
  int passes_with() const {
    int taken = 0;
    for (int at = 0; at < std::ssize(handles); ++at) {
      const Status status = du.answer(handles[at]).status;
      EXPECT_EQ(status == Status::kNeedless, taken > 0) << at << " is " << name_of(status);
      if (status == Status::kOk) taken = at + 1;
    }
    return taken;
  }

  StagedDu& du;
  std::vector<std::uint64_t> handles;
};

/// At which that block needs more than half of so many repetitions.
float snr_db_for(int count) { return count == 2 ? -6.5F : count == 4 ? -9.0F : count == 8 ? -11.5F : -13.0F; }

TEST_P(RealCell, RepetitionsAddUpTheirEnergyAndBringTheBlockOnce) {
  for (const auto& [khz, pattern] : {std::pair{30, ""}, {15, ""}, {30, "DDDDDDDSUU"}}) {
    StagedDu du(pool(khz, pattern));
    for (const int count : {2, 4, 8, 16}) {
      SCOPED_TRACE(fmt::format("{} at {} kHz {}", count, khz, pattern));
      EXPECT_GT(Repeated(du, count, snr_db_for(count)).passes_with(), count / 2);
      EXPECT_EQ(Repeated(du, count, 10).passes_with(), 1);
    }
    du.run_for(millis(20));
    EXPECT_EQ(du.stage.counter(kUpper, Counter::delivered), 8);
    EXPECT_EQ(du.stage.counter(kSite, Counter::missed) + du.stage.counter(kSite, Counter::refused), 0);
    EXPECT_EQ(du.stage.counter(kSite, Counter::kept_bytes), 0);
  }
}

TEST_P(RealCell, ATakeoverAtAnyMomentOfARepetitionKeepsItsEnergy) {
  for (Nanos after = micros(1700); after < millis(10); after += micros(1130)) {
    SCOPED_TRACE(after);
    StagedDu du(pool());
    EXPECT_EQ(du.try_once(du.grant()), Status::kOk);
    const Repeated block(du, 16, snr_db_for(16));
    du.run_for(after);
    du.stage.kill(busiest_server(du));
    EXPECT_GT(block.passes_with(), 8);
    du.run_for(millis(20));
    EXPECT_EQ(du.stage.counter(kUpper, Counter::delivered), 2);
  }
}

TEST_P(RealCell, TheThirdCopyOfARepeatedBlockAboveAnOffsetIsDecodedAgain) {
  config::Deployment deployment = pool();
  deployment.settings.offset_to_carrier = 1000;
  StagedDu du(deployment);
  du.stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kUpper || packet.envelope.from == kSite;
  };
  const Repeated block(du, 16, snr_db_for(16), 1003);
  du.answer(block.handles.back());
  ASSERT_EQ(du.stage.counter(kSite, Counter::acked), 1);
  ASSERT_EQ(du.stage.counter(kUpper, Counter::delivered), 0);
  du.stage.passes = {};
  du.stage.start_servers();
  for (int waited = 0; waited < 100 && du.stage.counter(kUpper, Counter::delivered) == 0; ++waited)
    du.run_for(millis(5));
  EXPECT_EQ(du.stage.counter(kUpper, Counter::delivered), 1);
  EXPECT_EQ(du.stage.counter(kSite, Counter::recalls_failed), 0);
}

// Each server has gaps of its own, which the third copy must find again.
TEST_P(RealCell, RepeatedBlocksComeOnceThroughLossLateSamplesAndTheDeathOfAllServers) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    config::Deployment deployment = pool(30, seed % 3 == 0 ? "DSUUU" : "");
    deployment.settings.by_symbol = seed % 2 == 0 && !GetParam();
    StagedDu du(deployment);
    Random random(seed);
    const bool withholds = seed > 3;
    du.stage.passes = [&](const fake::Packet& packet, NodeId to) {
      if (to == kUpper) return !withholds || packet.envelope.from == kSite;
      return packet.envelope.from != kSite || random.uniform() > 0.08;
    };
    std::vector<std::vector<std::uint64_t>> blocks;
    for (int round = 0; round < 3; ++round) {
      for (int ue = 0; ue < 5; ++ue) {
        PuschPdu pdu = du.grant(ue + 1, round);
        pdu.qam_mod_order = 2;
        pdu.tb_size = 85;
        pdu.rb_start = 8 * ue;
        const auto snr_db = static_cast<float>(-13 + 8 * random.uniform());
        std::vector<std::uint64_t>& handles = blocks.emplace_back();
        for (int count = 0; count < 20; ++count, ++pdu.slot, pdu.new_data = handles.empty()) {
          pdu.rv_index = phy::kRedundancyVersions.at(count % 4);
          if (du.cell().tdd_pattern.empty() || pdu.slot % 5 > 1)
            handles.push_back(
                du.send(pdu, {.snr_db = snr_db, .handed_in = random.uniform() < 0.1 ? micros(600) : 0}));
        }
      }
      du.run_for(micros(2000 + static_cast<int>(8000 * random.uniform())));
      if (round == 1 && !withholds) du.stage.kill(busiest_server(du));
      du.run_for(millis(12));
    }
    du.run_for(millis(5));
    ASSERT_TRUE(du.has_all_answers());
    const auto is_ok = [&](std::uint64_t handle) { return du.answer(handle).status == Status::kOk; };
    for (const auto& handles : blocks) EXPECT_LE(std::ranges::count_if(handles, is_ok), 1);
    const std::int64_t acked = du.stage.counter(kSite, Counter::acked);
    EXPECT_GE(acked, 8);
    du.stage.passes = {};
    if (withholds) du.stage.start_servers();
    for (int waited = 0; waited < 100 && du.stage.counter(kUpper, Counter::delivered) < acked; ++waited)
      du.run_for(millis(5));
    EXPECT_EQ(du.stage.counter(kUpper, Counter::delivered), acked);
    EXPECT_EQ(du.stage.counter(kSite, Counter::recalls_failed), 0);
  }
}

TEST_P(RealCell, BytesThatAreTooLateForOneRepetitionAnswerALaterOne) {
  StagedDu du(pool());
  du.stage.stall(kUpper, du.stage.now() + millis(7));
  EXPECT_GT(Repeated(du, 16, 10).passes_with(), 1);
  EXPECT_EQ(du.stage.counter(kSite, Counter::acked), 1);
}

}  // namespace
}  // namespace ranpool::du
