#include "live/environment.h"

#include <sys/prctl.h>

namespace ranpool::live {

void settle_thread(const std::vector<int>& cpus, std::size_t index, const Timebase& timebase) {
  if (!cpus.empty()) return run_on({cpus[index % cpus.size()]});
  // In stretched time the slack grows, and lets the kernel serve many threads with one timer interrupt.
  prctl(PR_SET_TIMERSLACK, timebase.wall_span(micros(5)));
}

}  // namespace ranpool::live
