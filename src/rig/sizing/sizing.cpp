#include "rig/sizing/sizing.h"

#include <boost/math/distributions/binomial.hpp>
#include <cmath>
#include <future>
#include <set>

namespace ranpool::rig::sizing {
namespace {

constexpr double kStride = 1.3;
constexpr double kStrideFromAnEstimate = 1.08;
constexpr double kPrecision = 1.04;
constexpr double kGrowth = 1.06;
constexpr int kMostDoublings = 4;
constexpr int kMostChecks = 12;
constexpr int kFewestRunsOfAnHour = 8;
constexpr double kLeastGbps = 0.01;
constexpr double kPlentyGbps = 100'000;
constexpr double kPlentySiteGbps = 400;
constexpr std::array kPortRates = {10.0, 25.0, 50.0, 100.0, 200.0, 400.0, 800.0, 1600.0};
// So that single runs hold too, and not only their mean.
constexpr double kFinalShareOfLimits = 0.2;

// Any change of size shuffles the runs, and may seem to help. These links are faster than all the traffic, of
// which a port also carries the copies and the deliveries.
bool may_blame_ports(const Size& size) { return size.port_gbps < 4 * size.gbps; }
bool may_blame_site_links(const Size& size) { return size.site_gbps < size.gbps; }

double port_above(double gbps) {
  const auto* next = std::ranges::upper_bound(kPortRates, gbps);
  return next == kPortRates.end() ? 2 * gbps : *next;
}

double to_three_digits(double value) {
  const double scale = std::pow(10, std::max(0.0, 2 - std::floor(std::log10(value))));
  return std::round(value * scale) / scale;
}

double assured(int runs, int held) { return boost::math::binomial::find_lower_bound_on_p(runs, held, 0.05); }
/// A quiet hour has so few blocks that chance spoils many of its runs.
double assured_of_an_hour(const Verdict& hour) { return assured(hour.runs, hour.runs - hour.failures); }

/// A small network spoils a few by chance.
void count_spoilt_runs(Verdict& verdict) {
  if (!verdict.held || 2 * verdict.spoilt <= verdict.runs) return;
  verdict.held = false;
  verdict.note = verdict.why_spoilt;
}

bool has_room_to_spare(const Verdict& verdict) {
  return verdict.held && verdict.failures == 0 && verdict.strain() <= kFinalShareOfLimits;
}

/// Whether `size` has no more of anything.
bool is_within(const Size& size, const Size& other) {
  return size.servers <= other.servers && size.cores() <= other.cores() && size.gbps <= other.gbps &&
         size.site_gbps <= other.site_gbps && size.port_gbps <= other.port_gbps;
}

class Search {
 public:
  Search(Runs& runs, const Options& options)
      : runs_(runs),
        options_(options),
        batch_{0, options.search_runs, options.search_runs / 4},
        best_(options.start) {}

  std::optional<double> cores_alone() {
    if (!find_plenty().held) return std::nullopt;
    return least_cores(runs_.play(plenty_.size, 0)).least;
  }

  Answer answer() {
    Answer found;
    found.check = find_plenty();
    if (!found.check.held) return found;
    const Trial sample = runs_.play(plenty_.size, 0);
    auto link = std::async(std::launch::async, [&] { return least_link(sample); });
    auto site_link = std::async(std::launch::async, [&] { return least_site_link(); });
    found.cores = least_cores(sample);
    found.link = link.get();
    found.site_link = site_link.get();

    const double more = 1 + options_.margin;
    Size size = with_margin({found.cores.least, found.link.least});
    if (!may_blame_site_links(size)) found.site_link.reset();
    if (found.site_link && found.site_link->least > size.site_gbps)
      size.site_gbps = to_three_digits(found.site_link->least * more);
    if (may_blame_ports(size)) found.port = least_port(size);
    if (found.port && found.port->least > size.port_gbps)
      size.port_gbps = port_above(found.port->least * more);
    found.check = check("final", size);
    found.size = found.check.size;
    if (found.check.held) found.without_multicast = check("two copies", with_two_copies(found.check.size));
    return found;
  }

  /// Of the loads that were not searched, the one that a size which `held` falls most short of.
  std::optional<int> missed_load(const Verdict& held, std::optional<Verdict>* least_sure = nullptr) {
    if (!held.held) return std::nullopt;
    Batch all = final_batch();
    // A crash refuses a little at any size, so the searched loads too may have had no room to spare.
    all.share_of_limits = std::clamp(2 * held.strain(), kFinalShareOfLimits, 1.0);
    all.may_fail = std::max(all.may_fail, held.failures);
    all.may_be_unsound = held.unsound;
    // Most hours are far from the limits, which a third of the runs show.
    Batch few{all.first, std::min(all.count, std::max(all.count / 3, kFewestRunsOfAnHour)), 0,
              all.share_of_limits / 2, 0};
    std::optional<int> missed;
    double most = -1;
    for (const int load : runs_.unsearched_loads()) {
      few.load = all.load = load;
      Verdict verdict = runs_.judge(held.size, few);
      if (!verdict.held) verdict = judge("other hour", held.size, all);
      if (least_sure != nullptr &&
          (!*least_sure || assured_of_an_hour(verdict) < assured_of_an_hour(**least_sure)))
        *least_sure = verdict;
      if (verdict.held || verdict.strain() <= most) continue;
      most = verdict.strain();
      missed = load;
    }
    return missed;
  }

 private:
  Batch final_batch() const {
    Batch batch{options_.search_runs, options_.final_runs, 0, kFinalShareOfLimits};
    // The failures may all be among the crashes within a peak, of which 19 of 20 must hold too.
    batch.may_fail = (options_.has_peaks ? batch.count * kRunsInPeaks / kRunsInTurn : batch.count) / 20;
    return batch;
  }

  Verdict judge(std::string_view step, const Size& size, const Batch& batch) {
    Verdict verdict = runs_.judge(size, batch);
    const std::scoped_lock lock(telling_);
    // Steps that round to one size are told once.
    if (options_.on_verdict && told_.emplace(size, batch.first, batch.share_of_limits, batch.load).second)
      options_.on_verdict(step, verdict);
    return verdict;
  }

  Size with_margin(const Start& least) const {
    const double more = 1 + options_.margin;
    return options_.shapes.keeping(static_cast<int>(std::lround(least.cores * more)),
                                   {.gbps = to_three_digits(least.gbps * more),
                                    .site_gbps = options_.site_gbps,
                                    .port_gbps = options_.port_gbps});
  }

  /// The least of one resource is now known to lie between these.
  void narrow(double Start::*resource, double low, double high) {
    const std::scoped_lock lock(telling_);
    if (!options_.on_best || resource == nullptr || options_.start.gbps == 0) return;
    const Size before = with_margin(best_);
    best_.*resource = std::min(std::max(options_.start.*resource, low * kPrecision), high);
    if (const Size now = with_margin(best_); now != before) options_.on_best(now);
  }

  /// Servers of any size up to the type's, so that the margin is not rounded up to whole ones twice.
  Size keeping(double cores, const Size& size) const {
    Shapes shapes = options_.shapes;
    shapes.whole_only = false;
    return shapes.keeping(static_cast<int>(std::ceil(cores)), size);
  }

  /// The pool on which the links are searched. More servers can refuse more, so fewer are tried too, unless
  /// it has room to spare.
  Verdict find_plenty() {
    const auto judge_with = [&](double cores) {
      return judge("plenty",
                   keeping(cores, {.gbps = kPlentyGbps,
                                   .site_gbps = std::max(kPlentySiteGbps, options_.site_gbps),
                                   .port_gbps = std::max(kPortRates.back(), options_.port_gbps)}),
                   batch_);
    };
    double first = 8 + options_.carriers / 8.0;
    const double most = first * (1 << kMostDoublings);
    while (first < options_.start.cores && first < most) first *= 2;
    plenty_ = judge_with(first);
    for (double cores = 2 * first; !plenty_.held && cores <= most; cores *= 2) plenty_ = judge_with(cores);
    for (double cores = first / kStride; !has_room_to_spare(plenty_); cores /= kStride) {
      const Verdict fewer = judge_with(cores);
      if (fewer.held && (!plenty_.held || fewer.strain() < plenty_.strain())) plenty_ = fewer;
      if (fewer.size.servers == keeping(1, {}).servers) break;
    }
    return plenty_;
  }

  /// A pool that only just holds fails by chance at any rate, and that says nothing of its links.
  bool is_fast_enough(const Verdict& verdict) const {
    return verdict.held || (verdict.refused_for == "cores" && !has_room_to_spare(plenty_));
  }

  /// From `guess` in strides, and then by halves. `high` holds. An estimate of the `resource` is a better
  /// guess.
  Need least(std::string_view step, double floor, double guess, double high,
             const std::function<Size(double)>& size_at, double Start::*resource = nullptr) {
    const bool is_estimated = resource != nullptr && options_.start.*resource > 0;
    Need need{high};
    double low = 0;
    double value = std::clamp(is_estimated ? options_.start.*resource : guess, floor, high);
    for (double stride = is_estimated ? kStrideFromAnEstimate : kStride;
         need.least > std::max(floor, low * kPrecision); stride *= 1.1) {
      const Verdict verdict = judge(step, size_at(value), batch_);
      const bool is_enough = resource == &Start::cores ? verdict.held : is_fast_enough(verdict);
      (is_enough ? need.least : low) = value;
      if (!is_enough) need.too_small = verdict;
      narrow(resource, low, need.least);
      value =
          low == 0 ? std::max(floor, value / stride) : std::min(low * stride, std::sqrt(low * need.least));
    }
    return need;
  }

  Need least_cores(const Trial& sample) {
    const auto size_at = [&](double cores) { return keeping(cores, plenty_.size); };
    Need need = least("cores", 1, 1.4 * sample.busy_cores, options_.shapes.surviving_cores(plenty_.size),
                      size_at, &Start::cores);
    need.least = options_.shapes.surviving_cores(size_at(need.least));
    return need;
  }

  Need least_rate(std::string_view step, double Size::*rate, double guess, const Size& otherwise) {
    const auto size_at = [&](double gbps) {
      Size size = otherwise;
      size.*rate = to_three_digits(gbps);
      return size;
    };
    Need need = least(step, kLeastGbps, guess, plenty_.size.*rate, size_at,
                      rate == &Size::gbps ? &Start::gbps : nullptr);
    need.least = to_three_digits(need.least);
    return need;
  }

  /// Bursts add to the mean of the uplink's slots as the square root of it.
  Need least_link(const Trial& sample) {
    const double mean = sample.gbps / options_.uplink_share;
    return least_rate("shared link", &Size::gbps, mean + 2 * std::sqrt(mean), plenty_.size);
  }

  std::optional<Need> least_site_link() {
    Size size = plenty_.size;
    size.site_gbps = to_three_digits(options_.site_gbps / (1 + options_.margin));
    if (is_fast_enough(judge("site link", size, batch_))) return std::nullopt;
    return least_rate("site link", &Size::site_gbps, options_.site_gbps, plenty_.size);
  }

  /// A port carries its server's share, so it is judged with the servers that are to be bought.
  std::optional<Need> least_port(Size size) {
    size.gbps = plenty_.size.gbps;
    size.site_gbps = plenty_.size.site_gbps;
    size.port_gbps = to_three_digits(options_.port_gbps / (1 + options_.margin));
    if (judge("port", size, batch_).held) return std::nullopt;
    size.port_gbps = plenty_.size.port_gbps;
    if (!judge("port", size, batch_).held) return std::nullopt;
    return least_rate("port", &Size::port_gbps, options_.port_gbps, size);
  }

  Size with_more_cores(const Size& size, double factor) const {
    const double kept = std::ceil(options_.shapes.surviving_cores(size) * factor);
    return options_.shapes.keeping(static_cast<int>(kept), size);
  }

  /// A step more of the first thing with much more of which the worst run is relieved and the batch holds.
  /// Nothing if there is no such thing. The size that held so joins `ample`.
  std::optional<Size> grown(const Verdict& failed, const Batch& batch, std::vector<Size>& ample) {
    const Size& size = failed.size;
    const auto with = [&](double cores, double gbps, double site_gbps = 1) {
      Size larger = size;
      if (gbps != 1) larger.gbps = to_three_digits(size.gbps * gbps);
      if (site_gbps != 1) larger.site_gbps = to_three_digits(size.site_gbps * site_gbps);
      return cores == 1 ? larger : with_more_cores(larger, cores);
    };
    const auto with_ports = [&](double gbps) {
      Size larger = size;
      larger.port_gbps = gbps;
      return larger;
    };
    // Ports come before cores, since more servers bring more ports too.
    std::vector<std::pair<Size, Size>> much_and_step = {{with(1, 1.5), with(1, kGrowth)}};
    if (failed.refused_for != "cores") much_and_step.emplace_back(with(1, 4), with(1, kStride));
    if (may_blame_ports(size))
      much_and_step.emplace_back(with_ports(4 * size.port_gbps), with_ports(port_above(size.port_gbps)));
    much_and_step.emplace_back(with(2, 1), with(kGrowth, 1));
    much_and_step.emplace_back(with(2, 4), with(kGrowth, kGrowth));
    if (may_blame_site_links(size)) much_and_step.emplace_back(with(2, 4, 4), with(1, 1, kGrowth));
    const double relieved = std::min(1.0, runs_.play(size, failed.worst).strain() / 4);
    const auto helps = [&](int index) {
      return runs_.play(much_and_step[index].first, failed.worst).strain() <= relieved;
    };
    runs_.for_each(static_cast<int>(much_and_step.size()), [&](int index) { return !helps(index); });
    for (int index = 0; index < std::ssize(much_and_step); ++index) {
      const auto& [much, step] = much_and_step[index];
      if (!helps(index) || !judge("much more", much, batch).held) continue;
      ample.push_back(much);
      return step;
    }
    return std::nullopt;
  }

  /// Another shortage can hide that more of a thing helps, and so can the luck of one larger size, since each
  /// size pairs the servers anew. But the refusals name the thing.
  std::optional<Size> grown_by_cause(const Verdict& failed) {
    Size larger = failed.size;
    if (failed.refused_for == "link") {
      larger.gbps = to_three_digits(larger.gbps * kStride);
      return larger;
    }
    // One site that is too much for a server is refused for cores too, however many there are.
    const auto strain_at = [&](const Size& size) { return runs_.play(size, failed.worst).strain(); };
    if (failed.refused_for != "cores" || strain_at(with_more_cores(larger, 2)) >= strain_at(larger) / 4)
      return std::nullopt;
    return with_more_cores(larger, kGrowth);
  }

  /// The sites' links stay as they are if they have the margin to spare.
  Size with_two_copies(Size size) {
    size.uplink_copies = 2;
    size.gbps = to_three_digits(2 * size.gbps);
    Size spare = size;
    spare.site_gbps = to_three_digits(size.site_gbps / (1 + options_.margin));
    if (may_blame_site_links(size) && !judge("site link", spare, batch_).held)
      size.site_gbps = to_three_digits(2 * size.site_gbps);
    return size;
  }

  /// Growth, and the fresh runs that it has left.
  struct Growth {
    std::string_view step;
    Batch batch;
    std::vector<Size> failed = {};
    std::vector<Size> ample = {};

    void take_fresh_runs() { batch.first += batch.count; }
    Batch to_the_limits() const { return {batch.first, batch.count, batch.count / 20}; }
  };

  Verdict grow(Size size, Growth& growth) {
    for (int round = 1; round < kMostChecks; ++round, growth.take_fresh_runs()) {
      if (options_.on_best && size.uplink_copies == 1 && size != with_margin(best_)) options_.on_best(size);
      Verdict verdict = judge(growth.step, size, growth.batch);
      if (verdict.held) return verdict;
      growth.failed.push_back(size);
      std::optional<Size> larger = grown(verdict, growth.batch, growth.ample);
      if (!larger) {
        // A crash refuses a little at any size, so there may be none with room to spare.
        verdict = judge("no reserve", size, growth.to_the_limits());
        if (!verdict.held) larger = grown(verdict, growth.to_the_limits(), growth.ample);
        if (!larger && !verdict.held) larger = grown_by_cause(verdict);
        if (!larger) return verdict;
      }
      size = *larger;
    }
    return judge(growth.step, size, growth.to_the_limits());
  }

  /// Growth may end at a size that fails, or that holds only on the whole, though a larger one did better.
  Verdict best_of(Verdict last, Growth& growth) {
    const auto is_sure = [&](const Verdict& one) {
      return one.held && one.failures <= growth.batch.may_fail;
    };
    std::ranges::sort(growth.ample, {}, [](const Size& size) { return std::pair(size.cores(), size); });
    for (const Size& size : growth.ample) {
      if (is_sure(last)) break;
      growth.take_fresh_runs();
      const Verdict verdict = judge(growth.step, size, growth.to_the_limits());
      if (is_sure(verdict) || (verdict.held && !last.held)) last = verdict;
    }
    return last;
  }

  /// Growth may have bought one thing while another was short. So it gives back cores, and then link, a
  /// server or a fifth at a time, and no more than it added to `least`.
  Verdict trimmed(Verdict held, const Size& least, Growth& growth) {
    constexpr double kKept = 0.8;
    const Shapes& shapes = options_.shapes;
    const auto holds = [&](const Size& size) {
      const auto covers = [&](const Size& failed) { return is_within(size, failed); };
      if (size == held.size || std::ranges::any_of(growth.failed, covers)) return false;
      growth.take_fresh_runs();
      Verdict verdict = judge("less", size, growth.batch);
      if (verdict.held) held = verdict;
      return verdict.held;
    };
    const auto with_fewer_cores = [&] {
      const int kept = shapes.surviving_cores(held.size);
      const int fewer =
          std::min(static_cast<int>(kKept * kept), kept - (shapes.whole_only ? shapes.most_cores : 1));
      const Size size = shapes.keeping(std::max(fewer, shapes.surviving_cores(least)), held.size);
      return size.cores() < held.size.cores() ? size : held.size;
    };
    const auto with_less_link = [&] {
      Size size = held.size;
      size.gbps = std::max(least.gbps, to_three_digits(kKept * size.gbps));
      return size;
    };
    while (holds(with_fewer_cores())) {
    }
    while (holds(with_less_link())) {
    }
    return held;
  }

  Verdict check(std::string_view step, const Size& size) {
    Growth growth{step, final_batch()};
    const Verdict verdict = best_of(grow(size, growth), growth);
    return verdict.held ? trimmed(verdict, size, growth) : verdict;
  }

  Runs& runs_;
  const Options& options_;
  Batch batch_;
  Start best_;
  Verdict plenty_;
  std::mutex telling_;
  std::set<std::tuple<Size, int, double, std::optional<int>>> told_;
};

}  // namespace

double Answer::assured_share() const { return assured(check.runs, check.runs_held()); }

double Answer::assured_share_in_every_hour() const {
  return std::min(assured_share(), other_hour ? assured_of_an_hour(*other_hour) : 1);
}

Answer find_size(Runs& runs, const Options& options) {
  while (true) {
    Search search(runs, options);
    Answer found = search.answer();
    std::optional<int> missed = search.missed_load(found.check, &found.other_hour);
    if (!missed && found.without_multicast) missed = search.missed_load(*found.without_multicast);
    if (!missed) {
      count_spoilt_runs(found.check);
      if (found.without_multicast) count_spoilt_runs(*found.without_multicast);
      return found;
    }
    runs.search_too(*missed);
  }
}

std::optional<double> least_cores(Runs& runs, const Options& options) {
  return Search(runs, options).cores_alone();
}

std::vector<int> size_boxes(Runs& runs, int sites, int count,
                            const std::function<Trial(int site, int cores, int run)>& play_box) {
  const int may_fail = count / 4;
  constexpr int kMostCores = 64;
  std::vector<int> boxes(sites);
  runs.for_each(sites, [&](int site) {
    for (int cores = 1; cores <= kMostCores && boxes[site] == 0; cores += 1 + cores / 8) {
      int failures = 0;
      for (int run = 0; run < count && failures <= may_fail; ++run)
        failures += play_box(site, cores, run).strain() <= 1 ? 0 : 1;
      if (failures <= may_fail) boxes[site] = cores;
    }
    return true;
  });
  return boxes;
}

}  // namespace ranpool::rig::sizing
