#include "server/admission/core_meter.h"

namespace ranpool::server {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// A plan that waits longer than this shows that its shard is behind.
constexpr Nanos kUsualWait = micros(90);
// A host that is swamped by packets must still admit something, or its sites would never be served.
constexpr double kLeastUse = 0.125;
// Heartbeats and polling grow by up to this many cores, and this many times, when a quiet host gets work.
constexpr double kWakingCores = 0.4;
constexpr double kWakingGrowth = 4;
// After a crash, repair and new partners can double what is unbooked, by up to this many cores.
constexpr double kCrashCores = 0.2;

double real(Nanos time) { return static_cast<double>(time); }

}  // namespace

void CoreMeter::Unbooked::measure(double elapsed, Nanos spent_so_far, double booked_cores) {
  const double more = real(spent_so_far - std::exchange(spent, spent_so_far));
  cores += (std::clamp(more / elapsed, 0.0, 1.0) - std::min(booked_cores, 2.0) - cores) / kLoadSlots;
}

void CoreMeter::tick(Nanos now, const Measurements& measured, Nanos packets, Nanos all) {
  const auto news = [](std::atomic<Nanos>& sum, double own, Nanos& seen) {
    const Nanos total = sum.fetch_add(static_cast<Nanos>(own), kRelaxed) + static_cast<Nanos>(own);
    return real(total - std::exchange(seen, total));
  };
  scale_.add({news(books_.spent, measured.jobs.spent, spent_seen_),
              news(books_.by_table, measured.jobs.by_table, by_table_seen_)});
  scale_.tick();

  // A poll loop that is behind is wanted for longer than it runs. A stall shows in one slot only.
  const Nanos wait = measured.shortest_wait == kNever ? 0 : measured.shortest_wait;
  behind_ = std::max<Nanos>(std::min(wait, std::exchange(last_wait_, wait)) - kUsualWait, 0);
  const double wanted = std::min(real(behind_) / kSlotTime, 1.0) / 2;
  const double elapsed = real(std::max(now - std::exchange(ticked_, now), kSlotTime / 2));
  shard_.measure(elapsed, measured.overhead, scale() * real(packets) / kSlotTime - wanted);
  heartbeats_.measure(elapsed, books_.heartbeats.load(kRelaxed), 0);
  unbooked_.set(static_cast<Nanos>(shard_.cores * kSlotTime));

  const auto rate_of = [&](double cores, double unbooked) {
    return std::max(cores - unbooked, cores * kLeastUse) / scale();
  };
  shard_rate_ = rate_of(kShardUse, shard_.cores);
  double unbooked = real(books_.unbooked.load(kRelaxed)) / kSlotTime + heartbeats_.cores;
  busy_cores_ += (scale() * real(all) / kSlotTime - busy_cores_) / kLoadSlots;
  // A quiet host has yet to show what its polling costs when it has work.
  unbooked += std::max(std::min(kWakingCores, kWakingGrowth * unbooked) - busy_cores_, 0.0);
  host_rate_ = rate_of(kCoreUse * cores_, unbooked);
  crash_rate_ =
      std::max(rate_of(kCoreUse * cores_, unbooked + std::clamp(unbooked, 0.0, kCrashCores)), host_rate_ / 2);
}

}  // namespace ranpool::server
