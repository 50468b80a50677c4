#pragma once

#include "fuzz/script.h"
#include "support/stage.h"

/// Real traffic for the fuzzers to start from.
namespace ranpool::fuzz {

/// Gives every user one block at a time to send until it is acknowledged, and every few slots a downlink.
/// Odd users need more than one transmission, and every third has whole PDUs.
inline void keep_busy(fake::Stage& stage, Slot slots) {
  const protocol::Settings& settings = stage.settings;
  for (int site = 0; site < settings.sites; ++site) {
    fake::Cell& cell = stage.cell(site);
    cell.on_air = [](const ru::PlannedBlock& block, fake::Block& /*bytes*/, double& snr_db) {
      if (block.pusch.user % 2 == 1) snr_db = 6;
    };
    cell.before_plan = [&cell, &settings, site](Slot slot) {
      for (int index = 0; index < settings.users_per_site(); ++index) {
        const UserId user = site * settings.users_per_site() + index;
        if (slot < 0 || slot % 8 != index / 2) continue;
        const auto last = std::find_if(cell.ended.rbegin(), cell.ended.rend(),
                                       [&](const auto& ended) { return ended.block.pusch.user == user; });
        ru::PlannedBlock& block = cell.add(slot, user, cell.mark(user), 1 + index % 3 / 2, 10);
        if (index % 3 == 0) block.pusch.pdu.nr_of_symbols = 13;
        if (last == cell.ended.rend() || last->outcome.end == history::End::kAcked) continue;
        const bool failed = last->outcome.end == history::End::kFailed;
        fake::set_transmission(block,
                               (last->block.pusch.transmission + (failed ? 1 : 0)) % phy::kMaxTransmissions);
        block.waited = last->block.waited + (failed ? 0 : 5);
      }
    };
  }
  for (Slot slot = 0; slot < slots; slot += 3) {
    const auto carrier = static_cast<CarrierId>(slot % settings.carriers());
    const UserId user = carrier * settings.users_per_carrier;
    stage.application.add(carrier, slot, user, 0, 1, 3);
    stage.application.add(carrier, slot, user + 1, 5, 2, 22);
  }
}

inline constexpr Slot kRecordedSlots = 22;

/// What one node of a busy pool receives, with settings, losses, and stalls or a crash that follow from the
/// seed.
inline Script record(NodeKind kind, std::uint64_t seed) {
  Random random(seed);
  Script script{.variant = static_cast<std::uint16_t>(random())};
  fake::Stage stage(script.settings());
  stage.logging = false;
  keep_busy(stage, kRecordedSlots);
  Nanos last = fake::Stage::kStart;
  stage.on_arrival = [&](const fake::Packet& packet, NodeId to) {
    if (to != script.node(kind)) return;
    const auto wait_us = static_cast<std::uint16_t>((stage.now() - last) / 1000);
    last += micros(wait_us);
    script.steps.push_back({wait_us, 0, packet.bytes});
  };
  const double loss = random() % 2 == 0 ? 0 : 0.05;
  stage.passes = [&](const fake::Packet& /*packet*/, NodeId /*to*/) { return random.uniform() >= loss; };
  stage.start_all();

  const NodeId victim = random() % 4 == 0 ? NodeId::upper(0) : NodeId::server(static_cast<int>(random() % 3));
  stage.run_until(micros(static_cast<std::int64_t>(random() % 6000)));
  if (victim != script.node(kind) && random() % 2 == 0) {
    for (int stalls = 0; stalls < 4; ++stalls) {
      stage.stall(victim, stage.now() + micros(static_cast<std::int64_t>(random() % 600)));
      stage.run_for(micros(700));
    }
  } else if (victim != script.node(kind)) {
    stage.kill(victim);
    stage.run_for(micros(static_cast<std::int64_t>(random() % 5000)));
    stage.start(victim);
  }
  stage.run_until(slot_start(kRecordedSlots));
  return script;
}

}  // namespace ranpool::fuzz
