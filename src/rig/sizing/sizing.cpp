#include "rig/sizing/sizing.h"

#include <boost/math/distributions/binomial.hpp>
#include <cmath>
#include <future>
#include <set>

namespace ranpool::rig::sizing {
namespace {

constexpr double kStride = 1.3;
constexpr double kPrecision = 1.04;
constexpr double kGrowth = 1.06;
constexpr int kMostDoublings = 4;
constexpr int kMostChecks = 12;
constexpr double kLeastGbps = 0.01;
constexpr double kPlentyGbps = 100'000;
constexpr double kPlentySiteGbps = 400;

double to_three_digits(double value) {
  const double scale = std::pow(10, std::max(0.0, 2 - std::floor(std::log10(value))));
  return std::round(value * scale) / scale;
}

class Search {
 public:
  Search(Runs& runs, const Options& options)
      : runs_(runs), options_(options), batch_{0, options.search_runs, options.search_runs / 4} {}

  Answer answer() {
    Answer found;
    found.check = find_plenty();
    if (!found.check.held) return found;
    const Trial sample = runs_.play(plenty_, 0);
    auto link = std::async(std::launch::async, [&] { return least_link(sample); });
    auto site_link = std::async(std::launch::async, [&] { return least_site_link(); });
    found.cores = least_cores(sample);
    found.link = link.get();
    found.site_link = site_link.get();

    const double more = 1 + options_.margin;
    Size size{.gbps = to_three_digits(found.link.least * more), .site_gbps = options_.site_gbps};
    if (found.site_link && found.site_link->least > size.site_gbps)
      size.site_gbps = to_three_digits(found.site_link->least * more);
    size = options_.shapes.keeping(static_cast<int>(std::lround(found.cores.least * more)), size);
    found.check = check(size);
    found.size = found.check.size;
    return found;
  }

 private:
  Verdict judge(std::string_view step, const Size& size, const Batch& batch) {
    Verdict verdict = runs_.judge(size, batch);
    const std::scoped_lock lock(telling_);
    // Steps that round to one size are told once.
    if (options_.on_verdict && told_.emplace(size, batch.first).second) options_.on_verdict(step, verdict);
    return verdict;
  }

  /// Servers of any size up to the type's, so that the margin is not rounded up to whole ones twice.
  Size keeping(double cores, const Size& size) const {
    Shapes shapes = options_.shapes;
    shapes.whole_only = false;
    return shapes.keeping(static_cast<int>(std::ceil(cores)), size);
  }

  Verdict find_plenty() {
    double cores = 8 + options_.carriers / 8.0;
    for (int doublings = 0;; ++doublings, cores *= 2) {
      plenty_ =
          keeping(cores, {.gbps = kPlentyGbps, .site_gbps = std::max(kPlentySiteGbps, options_.site_gbps)});
      Verdict verdict = judge("plenty", plenty_, batch_);
      if (verdict.held || doublings == kMostDoublings) return verdict;
    }
  }

  /// From `guess` in strides, and then by halves. `high` holds.
  Need least(std::string_view step, double floor, double guess, double high,
             const std::function<Size(double)>& size_at) {
    Need need{high};
    double low = 0;
    double value = std::clamp(guess, floor, high);
    for (double stride = kStride; need.least > std::max(floor, low * kPrecision); stride *= 1.1) {
      const Verdict verdict = judge(step, size_at(value), batch_);
      (verdict.held ? need.least : low) = value;
      if (!verdict.held) need.too_small = verdict;
      value =
          low == 0 ? std::max(floor, value / stride) : std::min(low * stride, std::sqrt(low * need.least));
    }
    return need;
  }

  Need least_cores(const Trial& sample) {
    const auto size_at = [&](double cores) { return keeping(cores, plenty_); };
    Need need = least("cores", 1, 1.4 * sample.busy_cores, options_.shapes.surviving_cores(plenty_), size_at);
    need.least = options_.shapes.surviving_cores(size_at(need.least));
    return need;
  }

  Need least_rate(std::string_view step, double Size::*rate, double guess) {
    Need need = least(step, kLeastGbps, guess, plenty_.*rate, [&](double gbps) {
      Size size = plenty_;
      size.*rate = to_three_digits(gbps);
      return size;
    });
    need.least = to_three_digits(need.least);
    return need;
  }

  /// Bursts add to the mean as the square root of it.
  Need least_link(const Trial& sample) {
    return least_rate("shared link", &Size::gbps, sample.gbps + 2 * std::sqrt(sample.gbps));
  }

  std::optional<Need> least_site_link() {
    Size size = plenty_;
    size.site_gbps = to_three_digits(options_.site_gbps / (1 + options_.margin));
    if (judge("site link", size, batch_).held) return std::nullopt;
    return least_rate("site link", &Size::site_gbps, options_.site_gbps);
  }

  /// A step more of whatever lets the failed run hold when there is plenty of it. Nothing if nothing does.
  std::optional<Size> grown(const Verdict& failed) {
    const Size& size = failed.size;
    const int cores = options_.shapes.surviving_cores(size);
    const auto with = [&](int kept, double gbps, double site_gbps) {
      return options_.shapes.keeping(kept, {0, 0, to_three_digits(gbps), to_three_digits(site_gbps)});
    };
    const int next = static_cast<int>(std::ceil(cores * kGrowth));
    const std::array<std::pair<Size, Size>, 4> plenty_and_step = {
        {{with(cores, plenty_.gbps, size.site_gbps), with(cores, size.gbps * kGrowth, size.site_gbps)},
         {with(2 * cores, size.gbps, size.site_gbps), with(next, size.gbps, size.site_gbps)},
         {with(2 * cores, plenty_.gbps, size.site_gbps), with(next, size.gbps * kGrowth, size.site_gbps)},
         {with(2 * cores, plenty_.gbps, plenty_.site_gbps),
          with(cores, size.gbps, size.site_gbps * kGrowth)}}};
    const auto helps = [&](int index) {
      return runs_.play(plenty_and_step[index].first, failed.first_failure).held;
    };
    runs_.for_each(plenty_and_step.size(), [&](int index) { return !helps(index); });
    for (int index = 0; index < std::ssize(plenty_and_step); ++index) {
      if (helps(index)) return plenty_and_step[index].second;
    }
    return std::nullopt;
  }

  Verdict check(Size size) {
    Batch batch{options_.search_runs, options_.final_runs, 0};
    for (int round = 1; round < kMostChecks; ++round, batch.first += batch.count) {
      Verdict verdict = judge("final", size, batch);
      if (verdict.held) return verdict;
      const std::optional<Size> larger = grown(verdict);
      if (!larger) break;
      size = *larger;
    }
    // More would not help, so all that is left is to say how often it fails.
    batch.may_fail = batch.count;
    Verdict verdict = judge("final", size, batch);
    verdict.held = verdict.failures <= batch.count / 20;
    return verdict;
  }

  Runs& runs_;
  const Options& options_;
  Batch batch_;
  Size plenty_;
  std::mutex telling_;
  std::set<std::pair<Size, int>> told_;
};

}  // namespace

double Answer::assured_share() const {
  return boost::math::binomial::find_lower_bound_on_p(check.runs, check.runs - check.failures, 0.05);
}

Answer find_size(Runs& runs, const Options& options) { return Search(runs, options).answer(); }

std::vector<int> size_boxes(Runs& runs, int sites, int count,
                            const std::function<Trial(int site, int cores, int run)>& play_box) {
  const int may_fail = count / 4;
  constexpr int kMostCores = 64;
  std::vector<int> boxes(sites);
  runs.for_each(sites, [&](int site) {
    for (int cores = 1; cores <= kMostCores && boxes[site] == 0; cores += 1 + cores / 8) {
      int failures = 0;
      for (int run = 0; run < count && failures <= may_fail; ++run)
        failures += play_box(site, cores, run).held ? 0 : 1;
      if (failures <= may_fail) boxes[site] = cores;
    }
    return true;
  });
  return boxes;
}

}  // namespace ranpool::rig::sizing
