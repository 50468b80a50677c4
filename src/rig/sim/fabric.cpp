#include "rig/sim/fabric.h"

#include <algorithm>

#include "fronthaul/ecpri.h"
#include "protocol/planted.h"
#include "protocol/recovery_messages.h"

namespace ranpool::rig::sim {
namespace {

constexpr std::uint64_t kNetworkSeed = 0x6E6574;

void add_interval(FronthaulFacts& facts, const NetworkStats& stats) {
  facts.uplink_bytes += stats.uplink_bytes;
  facts.downlink_bytes += stats.downlink_bytes;
  facts.peak_queue_bytes = std::max(facts.peak_queue_bytes, stats.peak_queue_bytes);
  facts.dropped += stats.dropped;
  facts.uplink_bytes_by_interval.push_back(stats.uplink_bytes);
  facts.peak_queue_bytes_by_interval.push_back(stats.peak_queue_bytes);
  facts.dropped_by_interval.push_back(stats.dropped);
}

// The third copy would hide the bugs that cost a server's copy, so with those a site never gets to supply it.
bool withholds(const Scenario& scenario, const Packet& packet) {
  using enum protocol::PlantedBug;
  const protocol::PlantedBug bug = scenario.settings.planted_bug;
  return (bug == kNoThirdCopy || bug == kTrustDeadLife || bug == kNoRepair || bug == kLeaveAtOnce) &&
         !fronthaul::for_each_message(packet.messages, [](std::uint8_t type, Bytes /*payload*/) {
           return type != protocol::Recall::kType && type != protocol::Secure::kType;
         });
}

}  // namespace

Fabric::Fabric(const Scenario& scenario, const std::filesystem::path& run_dir, Agenda& agenda,
               Receiver receiver)
    : scenario_(scenario),
      agenda_(agenda),
      receiver_(std::move(receiver)),
      links_(scenario.settings),
      router_(scenario, links_, mix(scenario.seed, kNetworkSeed)),
      damager_(scenario.settings.sites) {
  protocol::require_plantable(scenario.settings, true);
  if (!LossLog::is_needed(scenario)) return;
  recorder_.emplace(run_dir.empty() ? history::BufferRecorder(NodeId::the_switch())
                                    : history::BufferRecorder(NodeId::the_switch(), run_dir));
  recorder_->begin_life(1);
  losses_.emplace(scenario, *recorder_);
}

void Fabric::send(const PacketRef& packet) {
  if (withholds(scenario_, *packet)) return;
  if (!crosses_fronthaul(packet->envelope.from, packet->envelope.to) || (alive_ && !paused_)) {
    route(packet);
  } else if (alive_) {
    while_paused_.push({packet});
  }
}

void Fabric::route(const PacketRef& packet) {
  close_intervals();
  if (capture_ && capture_->wants(packet->envelope, agenda_.now()))
    capture_->add(unsealed(*packet), agenda_.now());
  for (Delivery delivery : router_.route(packet->envelope, packet->size(), agenda_.now())) {
    if (tap_) tap_(*packet, delivery);
    if (delivery.at == kNever) continue;
    const bool authentic = delivery.damage == 0;
    agenda_.add({delivery.at, &receiver_(delivery.to), authentic ? 0 : kDamaged,
                 authentic ? packet : damager_.damage(packet, delivery.damage)});
  }
  if (losses_ && router_.harmed()) losses_->note(packet->envelope, packet->messages);
}

void Fabric::close_intervals() {
  while (agenda_.now() >= (std::ssize(closed_.dropped_by_interval) + 1) * FronthaulFacts::kInterval)
    add_interval(closed_, router_.take_stats());
}

FronthaulFacts Fabric::facts() const {
  FronthaulFacts facts = closed_;
  add_interval(facts, router_.stats());
  return facts;
}

std::optional<history::Stream> Fabric::finish_history() {
  if (!recorder_) return std::nullopt;
  return recorder_->finish();
}

void Fabric::start() { alive_ = true; }

void Fabric::kill() {
  alive_ = paused_ = false;
  while_paused_ = {};
}

void Fabric::resume() {
  paused_ = false;
  while (!while_paused_.empty()) route(while_paused_.pop().packet);
}

}  // namespace ranpool::rig::sim
