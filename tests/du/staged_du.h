#pragma once

#include <gmock/gmock.h>

#include <numbers>
#include <random>

#include "api/du/exchange.h"
#include "daemon/ends/own_site.h"
#include "nr/modulation/aligned_vector.h"
#include "support/memory_application.h"
#include "support/stage.h"

namespace ranpool::du {

inline config::Deployment pool_for_a_du(int scs_khz = 30) {
  config::Deployment deployment;
  protocol::Settings& settings = deployment.settings = fake::small_pool();
  settings.carriers_per_site = 1;
  settings.users_per_carrier = 64;
  settings.prbs = 52;
  settings.scs_khz = scs_khz;
  settings.phy = {};
  settings.block_check = protocol::BlockCheck::kCrc;
  return deployment;
}

struct Air {
  float snr_db = 25;
  float delay_ns = 0;
  Nanos handed_in = 0;  ///< after the slot's end
  float level = 1;      ///< of the signal alone. 0 leaves noise
  /// If not 0, layer n arrives as column `n * layer_step` of a DFT matrix, so 1 is orthogonal.
  float layer_step = 0;
  /// Changes what the device sends from what was granted.
  void (*misread)(PuschPdu&) = nullptr;
};

/// A DU's client between real nodes, with the real receiver, on a virtual clock. Of every answer it expects
/// that it is the only one, in time, in order, and right.
class StagedDu final : Listener, fake::MemoryApplication {
 public:
  explicit StagedDu(config::Deployment of = pool_for_a_du()) : deployment_(std::move(of)) {
    exchange.set_clock([this] { return stage.now(); });
    stage.logging = false;
    stage.other_application = this;
    stage.make_site = [this](int index, fake::Host& host) {
      return daemon::make_own_site(deployment_, index, host, memory_, exchange, stop_);
    };
    stage.start_all();
    run_for(millis(20));
  }

  const Cell& cell() const { return layout_.cells.front(); }
  Slot next_slot() const { return cell().slot_at(Time(stage.now())) + 4; }
  /// At 16QAM and a rate of 0.57, which needs about 8 dB.
  PuschPdu grant(int rnti = 0x4601, int process = 0) const {
    PuschPdu pdu;
    pdu.slot = next_slot();
    pdu.rnti = rnti;
    pdu.harq_process_id = process;
    pdu.rb_size = 8;
    pdu.tb_size = 325;
    pdu.qam_mod_order = 4;
    pdu.ldpc_base_graph = 2;
    return pdu;
  }
  PuschPdu grant_again(int rv_index = 0) const {
    PuschPdu pdu = grant();
    pdu.new_data = false;
    pdu.rv_index = rv_index;
    return pdu;
  }

  /// These return the handle. The first hands in no samples.
  std::uint64_t tell(PuschPdu pdu) {
    pdu.handle = ++handles_;
    exchange.pusch(pdu);
    return pdu.handle;
  }
  std::uint64_t send(const PuschPdu& pdu, const Air& air = {}) {
    std::vector<std::uint8_t>& block = blocks_[{pdu.rnti, pdu.harq_process_id}];
    if (pdu.new_data) block.clear();
    while (std::ssize(block) < pdu.tb_size) block.push_back(static_cast<std::uint8_t>(random_()));
    PuschPdu as_sent = pdu;
    if (air.misread != nullptr) air.misread(as_sent);
    on_air_.emplace(cell().start_of(pdu.slot + 1).count() + air.handed_in,
                    std::pair(pdu, heard(pdu, modulate_pusch(cell(), as_sent, block), air)));
    sent_[handles_ + 1] = block;
    return tell(pdu);
  }
  std::uint64_t send(PdschPdu pdu, const std::vector<std::uint8_t>& block) {
    pdu.handle = ++handles_;
    exchange.pdsch(pdu, block.data());
    return pdu.handle;
  }

  void run_for(Nanos span) {
    constexpr Nanos kStep = micros(5);
    for (const Nanos end = stage.now() + span; stage.now() < end; exchange.answer(*this)) {
      for (; !on_air_.empty() && on_air_.begin()->first <= stage.now(); on_air_.erase(on_air_.begin())) {
        const auto& [pdu, grid] = on_air_.begin()->second;
        const std::size_t row = pdu.rb_size * kSubcarriersPerPrb;
        exchange.samples(pdu, {grid.data(), kSymbolsPerSlot * row, row});
      }
      stage.run_for(kStep);
    }
  }
  const PuschResult& answer(std::uint64_t handle) {
    for (int ticks = 0; ticks < 40 && !puschs.contains(handle); ++ticks) run_for(kSlotTime);
    return puschs.at(handle);
  }
  Status try_once(const PuschPdu& pdu, const Air& air = {}) { return answer(send(pdu, air)).status; }
  bool has_all_answers() const { return puschs.size() + pdschs.size() == handles_; }

 private:
  std::complex<float> path(const Air& air, int antenna, int layer, int layers) const {
    // Antenna n hears layer n, or the last.
    if (air.layer_step == 0) return layer == std::min(antenna, layers - 1) ? air.level : 0;
    const float turns =
        air.layer_step * static_cast<float>(antenna * layer) / static_cast<float>(cell().antennas);
    return std::polar(air.level / std::sqrt(static_cast<float>(layers)),
                      2 * std::numbers::pi_v<float> * turns);
  }
  std::vector<Iq> heard(const PuschPdu& pdu, const std::vector<Iq>& layers, const Air& air) {
    const std::size_t row = pdu.rb_size * kSubcarriersPerPrb;
    const std::size_t size = row * kSymbolsPerSlot;
    std::normal_distribution<float> noise(0, 2048 / std::sqrt(2.0F) * std::pow(10.0F, -air.snr_db / 20));
    const float turn =
        -2 * std::numbers::pi_v<float> * static_cast<float>(cell().scs_khz) * air.delay_ns * 1e-6F;
    std::vector<Iq> grid(cell().antennas * size);
    for (std::size_t at = 0; at < grid.size(); ++at) {
      std::complex<float> value;
      for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
        const Iq sent = layers[layer * size + at % size];
        value += std::complex<float>(sent.i, sent.q) *
                 path(air, static_cast<int>(at / size), layer, pdu.nr_of_layers);
      }
      value *= std::polar(1.0F, turn * static_cast<float>(at % row));
      grid[at] = {static_cast<std::int16_t>(value.real() + noise(random_)),
                  static_cast<std::int16_t>(value.imag() + noise(random_))};
    }
    return grid;
  }

  void expect_in_turn(const Pdu& pdu, Status status, Time within, Slot& latest) const {
    if (status == Status::kLate || status == Status::kInvalid) return;
    EXPECT_LE(Time(stage.now()), cell().start_of(pdu.slot) + within);
    EXPECT_LE(std::exchange(latest, pdu.slot), pdu.slot);
  }
  void on_pusch(PuschResult result) override {
    expect_in_turn(result.pdu, result.status, cell().slot_time + cell().answer_within, latest_pusch_);
    EXPECT_EQ(result.bytes,
              result.status == Status::kOk ? sent_.at(result.pdu.handle) : std::vector<std::uint8_t>());
    EXPECT_TRUE(puschs.emplace(result.pdu.handle, result).second);
  }
  void on_pdsch(PdschResult result) override {
    expect_in_turn(result.pdu, result.status, result.status == Status::kOk ? -cell().pdsch_advance : Time{},
                   latest_pdsch_);
    EXPECT_TRUE(pdschs.emplace(result.pdu.handle, result).second);
  }
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    if (!loses_bytes) exchange.on_block(block);
    note(entry, now);
  }
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override {
    return exchange.downlink(carrier, slot);
  }

  config::Deployment deployment_;
  Layout layout_{deployment_.settings, 0};
  nr::AlignedVector<std::uint8_t> memory_ =
      nr::AlignedVector<std::uint8_t>(daemon::own_site_bytes(layout_.settings));
  daemon::SiteStop stop_;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same in every run
  std::uint64_t handles_ = 0;
  std::map<std::pair<int, int>, std::vector<std::uint8_t>> blocks_;  ///< by RNTI and process
  std::map<std::uint64_t, std::vector<std::uint8_t>> sent_;
  std::multimap<Nanos, std::pair<PuschPdu, std::vector<Iq>>> on_air_;
  Slot latest_pusch_ = 0;
  Slot latest_pdsch_ = 0;

 public:
  Exchange exchange{layout_, 1};
  fake::Stage stage{layout_.settings};
  /// As when the upper node names a gap, or hands a block over in doubt.
  bool loses_bytes = false;
  /// By handle.
  std::map<std::uint64_t, PuschResult> puschs;
  std::map<std::uint64_t, PdschResult> pdschs;
};

}  // namespace ranpool::du
