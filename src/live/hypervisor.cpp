#include "live/hypervisor.h"

#if defined(__x86_64__)
#include <cpuid.h>
#endif

#include <algorithm>

namespace ranpool::live {
namespace {

bool may_be_virtual() {
#if defined(__x86_64__)
  constexpr unsigned kHypervisor = 1U << 31;
  unsigned unused = 0;
  unsigned features = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) == 0 || (features & kHypervisor) != 0;
#else
  return true;
#endif
}

}  // namespace

bool may_be_paused_alone(const AddressBook& book) {
  return may_be_virtual() &&
         std::ranges::none_of(book.nodes, [](const auto& node) { return node.second.is_loopback(); });
}

}  // namespace ranpool::live
