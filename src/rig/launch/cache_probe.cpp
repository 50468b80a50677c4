#include "rig/launch/cache_probe.h"

#include <algorithm>
#include <numeric>

#include "base/random.h"
#include "live/system.h"

namespace ranpool::rig {
namespace {

// A line may have left the cache for other reasons, but never comes from another one quickly.
constexpr int kTours = 2;
constexpr std::size_t kLinesPerPair = 6;
// If most pairs are quicker than this, all share one cache.
constexpr std::int64_t kQuickestFar = 70 * kLinesPerPair;
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

/// Two cache lines, since processors fetch them in pairs.
struct alignas(128) Line {
  const Line* volatile next = nullptr;
};

class Probe {
 public:
  explicit Probe(std::size_t cpus)
      : cpus_(cpus),
        memory_((kLinesPerPair * cpus * cpus * sizeof(Line) / kHugePageBytes + 1) * kHugePageBytes, true),
        lines_(reinterpret_cast<Line*>(memory_.bytes().data()), kLinesPerPair * cpus * cpus),
        order_(lines_.size()),
        times_(cpus, std::vector<std::int64_t>(cpus, kNever)) {
    // In any regular order a prefetcher would bring them early.
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::shuffle(order_, Random(cpus));
  }

  void visit(std::size_t here) {
    for (std::size_t earlier = 0; earlier < here; ++earlier) {
      const Line* next = &line(earlier, here, 0);
      const live::WallNanos start = live::wall_now();
      while (next != nullptr) next = next->next;
      const std::int64_t time = std::min(times_[earlier][here], live::wall_now() - start);
      times_[earlier][here] = times_[here][earlier] = time;
    }
    for (std::size_t later = here + 1; later < cpus_; ++later) {
      for (std::size_t step = 0; step < kLinesPerPair; ++step)
        line(here, later, step).next = step + 1 < kLinesPerPair ? &line(here, later, step + 1) : nullptr;
    }
  }

  Distances result() const {
    std::vector<std::int64_t> all;
    for (std::size_t row = 0; row < cpus_; ++row)
      all.insert(all.end(), times_[row].begin(), times_[row].begin() + static_cast<std::ptrdiff_t>(row));
    std::ranges::sort(all);
    const std::int64_t far = all[all.size() * 3 / 4];
    Distances distances = times_;
    for (auto& row : distances) {
      for (std::int64_t& time : row) time = far > kQuickestFar && time > far * 6 / 10 ? 1 : 0;
    }
    return distances;
  }

 private:
  Line& line(std::size_t writer, std::size_t reader, std::size_t step) {
    return lines_[order_[(writer * cpus_ + reader) * kLinesPerPair + step]];
  }

  std::size_t cpus_;
  live::Mapping memory_;  ///< in huge pages, or page walks would be timed too
  std::span<Line> lines_;
  std::vector<std::uint32_t> order_;
  Distances times_;
};

}  // namespace

Distances probe_caches(const std::vector<int>& cpus) {
  Probe probe(cpus.size());
  const std::vector<int> home = live::allowed_cpus();
  for (std::size_t visit = 0; visit < kTours * cpus.size(); ++visit) {
    live::run_on({cpus[visit % cpus.size()]});
    probe.visit(visit % cpus.size());
  }
  live::run_on(home);
  return probe.result();
}

}  // namespace ranpool::rig
