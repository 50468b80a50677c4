#include "cores/meter.h"

#include <cmath>

namespace ranpool::cores {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// The share of the cores that is handed out. The rest makes errors of estimate die away.
constexpr double kHostUse = 0.86;
// The same of one shard's core, for packets. A fuller poll loop delays every hop of every block.
constexpr double kShardUse = 0.68;
// A host that is swamped by packets must still admit something, or its sites would never be served.
constexpr double kLeastUse = 0.125;
// A plan that waits longer than this shows that its shard is behind.
constexpr Nanos kUsualWait = micros(90);
// Heartbeats and polling grow by up to this many cores, and this many times, when a quiet host gets work.
constexpr double kWakingCores = 0.4;
constexpr double kWakingGrowth = 4;
// No more than this share of the cores is kept for that, or a host of one would have under half to hand out.
constexpr double kMostWaking = 0.31;
// After a crash, repair and new partners can double what is unbooked, by up to this many cores.
constexpr double kCrashCores = 0.2;
// Each slot with a close call takes the caution this part of the way to its most. It fades over this many
// slots.
constexpr double kCautionStep = 0.2;
constexpr double kMostCaution = 0.3;
constexpr double kCautionSlots = 256;
// The share of its rates that a host hands out until jobs have shown its speed. Four slots are granted before
// the first job ends, and a cold host can take four times as long as the tables say.
constexpr double kUnmeasuredUse = 0.25;
// The packets' price remembers this many slots. It starts at the table's, which weighs as much as this in
// each.
constexpr double kPriceSlots = 128;
constexpr double kPricePrior = micros(4);

}  // namespace

void Meter::Unbooked::measure(double elapsed, Nanos spent_so_far, double booked_cores) {
  const double more = real(spent_so_far - std::exchange(spent, spent_so_far));
  cores += (std::clamp(more / elapsed, 0.0, most) - std::min(booked_cores, 2 * most) - cores) / kLoadSlots;
}

double Meter::unsold_rate() const { return host_rate_ * (1 - kHostUse) / kHostUse; }

// Rounds have a fixed cost too, so all of their time over their packets is the most that one more can cost.
// Where that is above the table it says nothing, and the rest counts as unbooked.
void Meter::price_packets(double spent, Nanos booked) {
  rounds_.spent += (spent / scale() - rounds_.spent) / kPriceSlots;
  rounds_.by_table += (real(booked) / packet_price_ - rounds_.by_table) / kPriceSlots;
  packet_price_ =
      std::min((rounds_.spent + kPricePrior) / (std::max(rounds_.by_table, 0.0) + kPricePrior), 1.0);
}

void Meter::tick(Nanos now, const Measurements& measured, Nanos packets, Nanos reading, Nanos all) {
  const auto news = [](std::atomic<Nanos>& sum, double own, Nanos& seen) {
    const Nanos total = sum.fetch_add(static_cast<Nanos>(own), kRelaxed) + static_cast<Nanos>(own);
    return real(total - std::exchange(seen, total));
  };
  const bool is_close = close_calls_.is_for_load(measured.latest_result, measured.jobs, scale());
  scale_.add({news(books_.spent, measured.jobs.spent, spent_seen_),
              news(books_.by_table, measured.jobs.by_table, by_table_seen_)});
  scale_.tick();
  caution_ -= caution_ / kCautionSlots;
  if (news(books_.close_calls, is_close ? 1 : 0, close_calls_seen_) > 0)
    caution_ += (kMostCaution - caution_) * kCautionStep;

  // A poll loop that is behind is wanted for longer than it runs. A stall shows in one slot only.
  const Nanos wait = measured.shortest_wait == kNever ? 0 : measured.shortest_wait;
  behind_ = std::max<Nanos>(std::min(wait, std::exchange(last_wait_, wait)) - kUsualWait, 0);
  const double wanted = std::min(real(behind_) / kSlotTime, 1.0) / 2;
  const double elapsed = real(std::max(now - std::exchange(ticked_, now), kSlotTime / 2));
  const double spent = real(measured.overhead - shard_.spent + measured.readers - readers_.spent);
  price_packets(std::clamp(spent, 0.0, elapsed * cores_), packets + reading);
  shard_.measure(elapsed, measured.overhead, scale() * real(packets) / kSlotTime - wanted);
  // A shard that is not flooded reads for itself. That is then unbooked on its core, but not on the host.
  readers_.measure(elapsed, measured.readers, scale() * real(reading) / kSlotTime);
  heartbeats_.measure(elapsed, books_.heartbeats.load(kRelaxed), 0);
  unbooked_.set(static_cast<Nanos>((shard_.cores + readers_.cores) * kSlotTime));

  const double trust = measured.may_be_slower ? std::lerp(kUnmeasuredUse, 1.0, scale_.evidence()) : 1;
  const auto rate_of = [&](double cores, double unbooked) {
    return std::max(cores - unbooked, cores * kLeastUse) / scale() * (1 - caution_) * trust;
  };
  shard_rate_ = rate_of(kShardUse, shard_.cores);
  double unbooked = real(books_.unbooked.load(kRelaxed)) / kSlotTime + heartbeats_.cores;
  busy_cores_ += (scale() * real(all) / kSlotTime - busy_cores_) / kLoadSlots;
  // A quiet host has yet to show what its polling costs when it has work.
  const double waking = std::min({kWakingCores, kMostWaking * cores_, kWakingGrowth * unbooked});
  unbooked += std::max(waking - busy_cores_, 0.0);
  host_rate_ = rate_of(kHostUse * cores_, unbooked);
  crash_rate_ =
      std::max(rate_of(kHostUse * cores_, unbooked + std::clamp(unbooked, 0.0, kCrashCores)), host_rate_ / 2);
}

}  // namespace ranpool::cores
