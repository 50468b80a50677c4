#include "rig/sizing/runs.h"

#include <fmt/core.h>

#include <atomic>
#include <memory>

#include "base/error.h"
#include "rig/check/parallel.h"

namespace ranpool::rig::sizing {
namespace {

// No one run counts for more than this many times a limit, or the search would follow the rarest burst.
constexpr double kMostWeight = 4;

class Tally {
 public:
  explicit Tally(const Batch& batch) : batch_(batch) {}

  void add(int run, const Trial& trial) {
    ++verdict_.runs;
    verdict_.failures += trial.strain() > 1 ? 1 : 0;
    if (!trial.sound && verdict_.unsound++ == 0) verdict_.note = trial.note;
    if (trial.strain() <= 1 && !trial.at_any_size.empty() && verdict_.spoilt++ == 0)
      verdict_.why_spoilt = trial.at_any_size;
    verdict_.refused += trial.refused;
    verdict_.blank += trial.blank;
    refused_ += std::min(trial.refused / kMostRefused, kMostWeight);
    blank_ += std::min(trial.blank / kMostBlank, kMostWeight);
    for (const auto& [cause, count] : trial.refused_for) causes_[cause] += count;
    if (trial.strain() <= worst_) return;
    worst_ = trial.strain();
    verdict_.worst = run;
  }

  bool may_hold() const {
    return verdict_.unsound <= batch_.may_be_unsound && verdict_.failures <= batch_.may_fail &&
           std::max(refused_, blank_) <= allowed();
  }

  Verdict verdict(const Size& size) const {
    Verdict verdict = verdict_;
    verdict.size = size;
    verdict.held = may_hold();
    verdict.refused /= verdict.runs;
    verdict.blank /= verdict.runs;
    if (verdict.unsound > batch_.may_be_unsound) return verdict;
    if (refused_ > allowed()) {
      verdict.refused_for = main_cause(causes_);
      verdict.note = fmt::format("{:.2g}% of PRBs were refused", 100 * verdict.refused);
      if (!verdict.refused_for.empty())
        verdict.note += ", mostly for the cause `" + verdict.refused_for + "`";
    } else if (blank_ > allowed()) {
      verdict.note = fmt::format("{:.2g}% of downlink slots were blank", 100 * verdict.blank);
    } else if (verdict.failures > batch_.may_fail) {
      verdict.note = fmt::format("{} of {} runs were not held", verdict.failures, verdict.runs);
    }
    return verdict;
  }

 private:
  double allowed() const { return batch_.share_of_limits * batch_.count; }

  const Batch& batch_;
  Verdict verdict_;
  double refused_ = 0;
  double blank_ = 0;
  double worst_ = -1;
  std::map<std::string, std::int64_t> causes_;
};

}  // namespace

std::vector<int> Runs::unsearched_loads() const {
  std::vector<int> loads;
  for (int load = 0; load < std::ssize(players_); ++load) {
    if (std::ranges::count(searched_, load) == 0) loads.push_back(load);
  }
  return loads;
}

Trial Runs::play(const Size& size, int run) {
  std::vector<Trial> trials;
  trials.reserve(searched_.size());
  for (const int load : searched_) trials.push_back(play(size, run, load));
  Trial worst = *std::ranges::max_element(trials, {}, &Trial::strain);
  for (const Trial& trial : trials) {
    if (worst.at_any_size.empty()) worst.at_any_size = trial.at_any_size;
  }
  return worst;
}

Trial Runs::play(const Size& size, int run, int load) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto known = trials_.find({size, run, load}); known != trials_.end()) return known->second;
  }
  Trial trial;
  try {
    trial = players_.at(load)(size, run);
  } catch (const InputError& impossible) {
    trial.note = impossible.what();
  }
  const std::scoped_lock lock(mutex_);
  trial.load = load;
  return trials_[{size, run, load}] = trial;
}

void Runs::take_job() {
  std::unique_lock lock(mutex_);
  freed_.wait(lock, [this] { return free_ > 0; });
  --free_;
}

void Runs::end_job() {
  const std::scoped_lock lock(mutex_);
  ++free_;
  freed_.notify_one();
}

void Runs::for_each(int count, const std::function<bool(int)>& work) {
  std::atomic<int> end = count;
  parallel_for(count, jobs_, [&](int index, int /*thread*/) {
    if (index >= end) return;
    take_job();
    const std::unique_ptr<Runs, void (*)(Runs*)> job(this, [](Runs* runs) { runs->end_job(); });
    if (index < end && !work(index)) end = index;
  });
}

Verdict Runs::judge(const Size& size, const Batch& batch) {
  const auto of_batch = [&](int run) { return batch.load ? play(size, run, *batch.load) : play(size, run); };
  // In the order in which they end, this only spares work. The verdict takes them in the order of their
  // numbers.
  Tally so_far(batch);
  std::mutex tallying;
  for_each(batch.count, [&](int index) {
    const Trial trial = of_batch(batch.first + index);
    const std::scoped_lock lock(tallying);
    so_far.add(index, trial);
    return so_far.may_hold();
  });
  Tally tally(batch);
  for (int run = batch.first; run < batch.first + batch.count && tally.may_hold(); ++run)
    tally.add(run, of_batch(run));
  return tally.verdict(size);
}

}  // namespace ranpool::rig::sizing
