#include "server/core_budget.h"

#include <algorithm>

namespace ranpool::server {
namespace {

constexpr double kRateSlots = 8;
constexpr double kRatioJobs = 256;
// A job that took this many times its estimate met a stalled core, which says nothing about the next job.
constexpr double kStallRatio = 4;
// A server that is swamped by packets must still admit something, or it would never measure again.
constexpr double kLeastShare = 0.1;
// A stalled core makes one slot late, which costs a tenth of the cores for ten slots.
constexpr double kDistrust = 0.9;
constexpr double kRegained = 0.01;
constexpr double kLeastTrust = 0.3;

}  // namespace

CoreBudget::CoreBudget(const protocol::Context& context, int lanes)
    : context_(context), lanes_(lanes, SlotRing<Bucket>(2 * context.timing.open_slots)) {
  constexpr auto kPrior = static_cast<double>(micros(20));
  ratios_.fill({kPrior, kPrior});
}

Nanos CoreBudget::cost(Work work, Nanos by_table) const {
  const Ratio& ratio = ratios_[static_cast<std::size_t>(work)];
  return static_cast<Nanos>(static_cast<double>(by_table) * ratio.spent / ratio.by_table);
}

void CoreBudget::measured(Work work, Nanos by_table, Nanos spent) {
  const double counted =
      std::min(static_cast<double>(spent), kStallRatio * static_cast<double>(cost(work, by_table) + 1));
  Ratio& ratio = ratios_[static_cast<std::size_t>(work)];
  ratio.spent += counted - ratio.spent / kRatioJobs;
  ratio.by_table += static_cast<double>(by_table + 1) - ratio.by_table / kRatioJobs;
  if (work == Work::kEncode) encoding_ += static_cast<Nanos>(counted);
}

// As measured on the test machine. Where decoding is quicker than its table, as in stretched time, so is
// this.
Nanos CoreBudget::turn_cost(std::int64_t link_bytes) const {
  constexpr Nanos kPerBlock = 700;
  constexpr Nanos kPerDatagram = 1600;
  constexpr std::int64_t kBytesPerNano = 3;
  const protocol::Settings& settings = context_.settings;
  const Nanos turns = kPerBlock + link_bytes / kBytesPerNano + link_bytes * kPerDatagram / settings.mtu;
  // A network core receives and sends one at a time too.
  const Nanos serial = settings.network_core ? 2 * turns : turns;
  return std::min(serial, cost(Work::kFirstTry, serial));
}

Nanos CoreBudget::packet_cost(std::int64_t link_bytes) const {
  return context_.settings.network_core ? 0 : turn_cost(link_bytes) * 3 / 2;
}

void CoreBudget::expect_encoding(Nanos cost) {
  // One carrier's burst is ordinary, and the slack absorbs it.
  encoding_cores_ = std::max(encoding_cores_, 0.8 * static_cast<double>(cost) / kSlotTime);
}

double CoreBudget::cores(int lane) const {
  const int all = context_.settings.job_cores();
  const int lanes = static_cast<int>(lanes_.size());
  const int own = all / lanes + (lane < all % lanes ? 1 : 0);
  if (context_.settings.network_core) return own;
  return own * std::max(1 - overhead_cores_ / all, kLeastShare);
}

double CoreBudget::rate(int lane) const {
  const double counted = std::min(packet_cores_, overhead_cores_);
  return trust_ * std::max(cores(lane) + (counted - encoding_cores_) / static_cast<double>(lanes_.size()),
                           kLeastShare * cores(lane));
}

Nanos CoreBudget::room(int lane, Slot slot, Nanos offset) const {
  const protocol::Timing& timing = context_.timing;
  const double rate = this->rate(lane);
  // Play the admitted slots forward. Each one's samples arrive, on average, half a slot before the last.
  Nanos time = context_.now;
  double backlog = 0;
  for (Slot earlier = slot_at(time - timing.last_result) + 1; earlier <= slot; ++earlier) {
    const Nanos arrival = std::max(time, slot_start(earlier) + timing.samples_due - kSlotTime / 2);
    backlog = std::max(0.0, backlog - rate * static_cast<double>(arrival - time));
    time = arrival;
    const Bucket& bucket = lanes_[lane][earlier];
    if (bucket.slot == earlier) backlog += static_cast<double>(bucket.cost);
  }
  return static_cast<Nanos>(rate * static_cast<double>(slot_start(slot) + offset - time) - backlog);
}

Nanos CoreBudget::encoding_room() const {
  const protocol::Timing& timing = context_.timing;
  const Slot newest = slot_at(context_.now - timing.plan_sent);
  Nanos slack = 0;
  for (int lane = 0; lane < std::ssize(lanes_); ++lane) {
    slack += std::max<Nanos>(room(lane, newest, (timing.hedge + timing.last_result) / 2), 0);
  }
  // The present rate is allowed for. A rise goes on for about this many slots before that work is done.
  constexpr int kSlotsAhead = 4;
  return static_cast<Nanos>(encoding_cores_ * kSlotTime) + slack / kSlotsAhead;
}

void CoreBudget::reserve(int lane, Slot slot, Nanos cost) {
  Bucket& bucket = lanes_[lane][slot];
  if (bucket.slot < slot) bucket = {slot, 0};
  if (bucket.slot == slot) bucket.cost += cost;
}

void CoreBudget::tick() {
  const auto elapsed = static_cast<double>(std::max(context_.now - last_tick_, kSlotTime / 2));
  const Nanos overhead = context_.host.overhead_time();
  const auto cores_of = [&](Nanos spent) {
    return std::min<double>(static_cast<double>(spent) / elapsed, context_.settings.cores_per_server);
  };
  // A partner's surge shows here first, as mirrored samples, so a rise is followed faster than a fall.
  const double change = cores_of(overhead - last_overhead_) - overhead_cores_;
  overhead_cores_ += change / (change > 0 ? kRateSlots / 2 : kRateSlots);
  packet_cores_ += (cores_of(std::exchange(packets_, 0)) - packet_cores_) / kRateSlots;
  encoding_cores_ += (cores_of(encoding_) - encoding_cores_) / kRateSlots;
  trust_ =
      std::clamp(std::exchange(late_, false) ? trust_ * kDistrust : trust_ + kRegained, kLeastTrust, 1.0);
  last_tick_ = context_.now;
  last_overhead_ = overhead;
  encoding_ = 0;
}

}  // namespace ranpool::server
