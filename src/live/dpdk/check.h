#pragma once

#include <fmt/core.h>
#include <rte_errno.h>

#include <algorithm>

#include "base/error.h"

namespace ranpool::live {

/// Throws InputError if DPDK's `result` is a failure.
inline void check(int result, const std::string& what) {
  if (result < 0) throw InputError(fmt::format("DPDK: {}: {}", what, rte_strerror(-result)));
}

template <typename T>
T* check(T* result, const std::string& what) {
  if (result == nullptr) check(-std::max(rte_errno, 1), what);
  return result;
}

}  // namespace ranpool::live
