#include "rig/scenario/trace.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

#include "base/error.h"

/// A trace is refused with a message, or else has only rows that the network can play.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ranpool;
  static const int file = memfd_create("trace", 0);
  if (ftruncate(file, 0) != 0 || pwrite(file, data, size, 0) != static_cast<ssize_t>(size)) std::abort();
  protocol::Settings settings;
  settings.sites = 3;
  settings.users_per_carrier = 4;
  rig::TraceGuide guide{.headings = {}, .ignored = {"note"}};
  if (size % 2 == 1) guide.headings.back() = "rank";
  try {
    const rig::Trace trace("/proc/self/fd/" + std::to_string(file), settings, guide);
    for (int site = 0; site < settings.sites; ++site) {
      for (rig::TraceCursor rows = trace.rows(site); const rig::TraceRow* row = rows.peek(); rows.pop()) {
        if (row->site != site || row->carrier >= settings.carriers_per_site ||
            row->user >= settings.users_per_carrier || row->prbs == 0 || row->prbs > settings.prbs ||
            row->mcs > phy::kMaxMcs)
          std::abort();
      }
    }
  } catch (const InputError&) {
    return 0;
  }
  return 0;
}
