#include "base/error.h"
#include "live/dpdk/dpdk.h"

namespace ranpool::live {

#ifdef RANPOOL_DPDK

void require_dpdk() {}

#else

void require_dpdk() {
  throw InputError("fronthaul.transport is dpdk, and this program lacks it: run `scripts/build --dpdk`");
}

void require_zero_copy_memif() { require_dpdk(); }

int dpdk_megabytes(const DpdkOptions& /*options*/) { return 0; }

std::vector<std::unique_ptr<Port> > open_dpdk_ports(const DpdkOptions& /*options*/,
                                                    node::Counters& /*counters*/,
                                                    std::unique_ptr<Card>* /*card*/) {
  require_dpdk();
  return {};
}

#endif

}  // namespace ranpool::live
