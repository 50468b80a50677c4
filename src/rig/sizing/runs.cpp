#include "rig/sizing/runs.h"

#include <atomic>
#include <memory>

#include "base/error.h"
#include "rig/check/parallel.h"

namespace ranpool::rig::sizing {

Trial Runs::play(const Size& size, int run) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto known = trials_.find({size, run}); known != trials_.end()) return known->second;
  }
  Trial trial;
  try {
    trial = player_(size, run);
  } catch (const InputError& impossible) {
    trial.note = impossible.what();
  }
  const std::scoped_lock lock(mutex_);
  return trials_[{size, run}] = trial;
}

void Runs::for_each(int count, const std::function<bool(int)>& work) {
  std::atomic<int> end = count;
  parallel_for(count, jobs_, [&](int index, int /*thread*/) {
    if (index >= end) return;
    free_.acquire();
    const std::unique_ptr<Runs, void (*)(Runs*)> job(this, [](Runs* runs) { runs->free_.release(); });
    if (index < end && !work(index)) end = index;
  });
}

Verdict Runs::judge(const Size& size, const Batch& batch) {
  std::atomic<int> failures = 0;
  for_each(batch.count,
           [&](int index) { return play(size, batch.first + index).held || ++failures <= batch.may_fail; });
  Verdict verdict{.size = size};
  for (; verdict.runs < batch.count && verdict.failures <= batch.may_fail; ++verdict.runs) {
    const Trial trial = play(size, batch.first + verdict.runs);
    if (trial.held || verdict.failures++ > 0) continue;
    verdict.first_failure = batch.first + verdict.runs;
    verdict.note = trial.note;
  }
  verdict.held = verdict.failures <= batch.may_fail;
  return verdict;
}

}  // namespace ranpool::rig::sizing
