#include "server/core_budget.h"

#include <algorithm>

#include "node/rounds.h"

namespace ranpool::server {
namespace {

constexpr double kRateSlots = 8;
// A few large blocks make up most of the time. Over fewer jobs, their luck would pass for a cheaper machine.
constexpr double kRatioJobs = 1024;
// Fetching a job from another core's cache. Without it, slots of many small blocks would be underestimated.
constexpr Nanos kPerJob = 500;
// A job that took this many times its estimate met a stalled core, which says nothing about the next job.
constexpr double kStallRatio = 4;
// A server that is swamped by packets must still admit something, or it would never measure again.
constexpr double kLeastShare = 0.1;
// A stalled core makes one slot late, which costs a tenth of the cores for ten slots.
constexpr double kDistrust = 0.9;
constexpr double kRegained = 0.01;
constexpr double kLeastTrust = 0.3;

}  // namespace

CoreBudget::CoreBudget(const protocol::Context& context, const PacketBudget& packets, int lanes)
    : context_(context),
      packets_(packets),
      lanes_(lanes, SlotRing<Bucket>(2 * context.timing.open_slots)),
      trust_(kLeastTrust, 1) {
  constexpr auto kPrior = static_cast<double>(micros(20));
  ratios_.fill({kPrior, kPrior});
}

Nanos CoreBudget::cost(Work work, Nanos by_table) const {
  const auto ratio = [&](Work of) {
    return ratios_[static_cast<std::size_t>(of)].spent / ratios_[static_cast<std::size_t>(of)].by_table;
  };
  // A retry skips the code blocks that passed before, but there may be none, or they may be on the partner.
  const double least = work == Work::kRetry ? ratio(Work::kFirstTry) : 0;
  return static_cast<Nanos>(static_cast<double>(by_table + kPerJob) * std::max(ratio(work), least));
}

void CoreBudget::measured(Work work, Nanos by_table, Nanos spent) {
  const double counted =
      std::min(static_cast<double>(spent), kStallRatio * static_cast<double>(cost(work, by_table) + 1));
  Ratio& ratio = ratios_[static_cast<std::size_t>(work)];
  ratio.spent += counted - ratio.spent / kRatioJobs;
  ratio.by_table += static_cast<double>(by_table + kPerJob) - ratio.by_table / kRatioJobs;
  if (work == Work::kEncode) encoding_ += static_cast<Nanos>(counted);
}

Nanos CoreBudget::packet_cost(PacketBudget::Work packets) const { return packets_.core_time(packets); }

void CoreBudget::expect_encoding(Nanos cost) {
  // One carrier's burst is ordinary, and the slack absorbs it.
  encoding_cores_ = std::max(encoding_cores_, 0.8 * static_cast<double>(cost) / kSlotTime);
}

double CoreBudget::cores_beside(int lane, double busy_cores) const {
  const int all = context_.settings.cores_per_server;
  const int lanes = static_cast<int>(lanes_.size());
  const int own = all / lanes + (lane < all % lanes ? 1 : 0);
  return own * std::max(1 - busy_cores / all, kLeastShare);
}

double CoreBudget::cores(int lane) const { return cores_beside(lane, packets_.recent_cores()); }

double CoreBudget::rate(int lane, double packet_cores) const {
  return trust_.value() * cores_beside(lane, packet_cores + encoding_cores_);
}

Nanos CoreBudget::time_alone(int lane, Nanos cost, PacketBudget::Work packets) const {
  const double packet_cores = packets_.idle_cores() + static_cast<double>(packet_cost(packets)) / kSlotTime;
  return static_cast<Nanos>(static_cast<double>(cost) / rate(lane, packet_cores));
}

// Plays the admitted slots forward. A block is whole, on average, half a slot before the last sample. But a
// site's samples are spread over the slot, so cores may stand idle until its one large block is.
const CoreBudget::Ahead& CoreBudget::ahead_of(int lane, Slot slot) const {
  const protocol::Timing& timing = context_.timing;
  if (ahead_.as_of == context_.now && ahead_.lane == lane && ahead_.slot == slot) return ahead_;
  ahead_ = {.as_of = context_.now, .lane = lane, .slot = slot, .time = context_.now};
  for (Slot earlier = slot_at(context_.now - timing.last_result) + 1; earlier <= slot; ++earlier) {
    const double free = rate(lane, packets_.cores_in(earlier));
    const auto arrive = [&](Nanos cost, Nanos offset) {
      const Nanos wait = std::max<Nanos>(slot_start(earlier) + timing.samples_due + offset - ahead_.time, 0);
      ahead_.backlog =
          std::max(0.0, ahead_.backlog - free * static_cast<double>(wait)) + static_cast<double>(cost);
      ahead_.time += wait;
    };
    const Bucket bucket = earlier < slot ? bucket_of(lane, earlier) : Bucket{};
    const Nanos last = std::min(bucket.last, bucket.cost);
    arrive(bucket.cost - last, -kSlotTime / 2);
    if (last > 0) arrive(last, node::kRoundInterval);
  }
  return ahead_;
}

Nanos CoreBudget::room(int lane, Slot slot, Nanos offset, PacketBudget::Work packets) const {
  const Ahead& ahead = ahead_of(lane, slot);
  // The next slot's packets come while this one is decoded, and are most likely to be like its own.
  const double packet_cores = packets_.cores_in(slot) + static_cast<double>(packet_cost(packets)) / kSlotTime;
  const auto time =
      static_cast<double>(slot_start(slot) + offset - packets_.delay_in(slot, packets) - ahead.time);
  return static_cast<Nanos>(rate(lane, packet_cores) * time - ahead.backlog) - bucket_of(lane, slot).cost;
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
  return static_cast<Nanos>(encoding_cores_ * kSlotTime) + packet_cost(packets_.recent_downlink()) +
         slack / kSlotsAhead;
}

void CoreBudget::reserve(int lane, Slot slot, Nanos cost, Nanos last) {
  Bucket& bucket = lanes_[lane][slot];
  if (bucket.slot < slot) bucket = {.slot = slot};
  if (bucket.slot != slot) return;
  if (slot != ahead_.slot) ahead_ = {};
  bucket.cost += cost;
  bucket.last += last;
}

void CoreBudget::tick() {
  const auto elapsed = static_cast<double>(std::max(context_.now - last_tick_, kSlotTime / 2));
  const double encoding =
      std::min<double>(static_cast<double>(encoding_) / elapsed, context_.settings.cores_per_server);
  encoding_cores_ += (encoding - encoding_cores_) / kRateSlots;
  if (std::exchange(late_, false)) {
    trust_.cut(kDistrust);
  } else {
    trust_.recover(kRegained);
  }
  last_tick_ = context_.now;
  encoding_ = 0;
}

}  // namespace ranpool::server
