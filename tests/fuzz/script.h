#pragma once

#include <vector>

#include "base/random.h"
#include "base/wire.h"
#include "protocol/settings.h"
#include "support/fake_host.h"

/// A fuzzer's input: one node's settings, and the datagrams and pauses that it meets.
namespace ranpool::fuzz {

struct Step {
  enum Flag : std::uint8_t {
    kStall = 1,     ///< the node gets no turn during the wait
    kLongWait = 2,  ///< the wait is 64 times as long
    kSameTurn = 4,  ///< no `on_time` follows the datagram
    kSlowJobs = 8,  ///< no job ends during the wait
  };

  Nanos wait() const { return micros(wait_us % 4096) * ((flags & kLongWait) != 0 ? 64 : 1); }

  std::uint16_t wait_us = 0;
  std::uint8_t flags = 0;
  std::vector<std::uint8_t> datagram;
};

struct Script {
  /// Any bytes are a script.
  static Script read(Bytes bytes) {
    Script script;
    WireReader reader(bytes);
    reader.get(script.variant);
    std::uint16_t size = 0;
    Bytes datagram;
    for (Step step; reader.get(step.wait_us, step.flags, size) && reader.get_bytes(size, datagram);) {
      step.datagram.assign(datagram.begin(), datagram.end());
      script.steps.push_back(step);
    }
    return script;
  }

  /// Writes the steps that fit, and returns their size.
  std::size_t write(MutableBytes out) const {
    if (out.size() < sizeof(variant)) return 0;
    WireWriter writer(out.data());
    writer.put(variant);
    for (const Step& step : steps) {
      if (out.data() + out.size() - writer.at() < 5 + std::ssize(step.datagram)) break;
      writer.put(step.wait_us, step.flags, static_cast<std::uint16_t>(step.datagram.size()));
      writer.put_bytes(step.datagram);
    }
    return writer.at() - out.data();
  }

  /// Every baseline and trade-off is some variant's.
  protocol::Settings settings() const {
    const auto is_set = [&](int mask) { return (variant & mask) == mask; };
    protocol::Settings settings = fake::small_pool();
    settings.sites = 2;
    settings.prbs = 24;
    settings.servers = is_set(0x0004) ? 20 : 3;
    settings.mtu = is_set(0x0008) ? 1500 : 9000;
    settings.phy.modelled = !is_set(0x0030);
    if (is_set(0x0300)) settings.soft_state = protocol::SoftState::kNone;
    if (is_set(0x0C40)) settings.policy = protocol::Policy::kFifo;
    if (is_set(0x0A80)) settings.policy = protocol::Policy::kDedicated;
    if (is_set(0x3000)) settings.link_gbps = is_set(0x0001) ? 0.01 : 0.08;
    if (is_set(0x5000)) settings.held_bytes = 2000;
    if (is_set(0x8000)) settings.cores_per_server = 1;
    if (is_set(0xC000))
      settings.phy = {.kind = phy::Config::Kind::kTunable, .us_per_block = 3000, .modelled = true};
    settings.planted_bug = planted_bug;
    return settings;
  }
  NodeId node(NodeKind kind) const { return {kind, kind == NodeKind::kServer ? variant % 4 % 3 : 0}; }

  /// Drops, repeats, moves or delays steps, or hands one datagram to `change_bytes(datagram)`.
  template <typename ChangeBytes>
  void mutate(Random& random, ChangeBytes&& change_bytes) {
    if (steps.empty()) return;
    const auto any = [&] { return steps.begin() + static_cast<std::ptrdiff_t>(random() % steps.size()); };
    auto step = any();
    switch (random() % 16) {
      case 0:
        steps.erase(step, step + std::min<std::ptrdiff_t>(steps.end() - step, 1 << random() % 6));
        return;
      case 1:
        steps.insert(any(), Step{0, step->flags, step->datagram});
        return;
      case 2:
        return step->datagram.swap(any()->datagram);
      case 3:
        step->wait_us = random() % (2U << random() % 12);
        return;
      case 4:
        step->flags ^= 1 << random() % 4;
        return;
      case 5:
        variant ^= 1 << random() % 16;
        return;
      default:
        // Most datagrams are heartbeats, which have little to change.
        for (int tries = 0; tries < 3 && step->datagram.size() < 48; ++tries) step = any();
        change_bytes(step->datagram);
    }
  }

  std::uint16_t variant = 0;
  std::vector<Step> steps;
  /// No part of the bytes.
  protocol::PlantedBug planted_bug = protocol::PlantedBug::kNone;
};

}  // namespace ranpool::fuzz
