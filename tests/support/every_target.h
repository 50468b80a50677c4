#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "nr/simd/vector_target.h"

namespace ranpool {

/// Runs each TEST_P of a suite once for each vector target that this processor has.
class EveryTarget : public testing::TestWithParam<std::string> {
 protected:
  EveryTarget() { nr::use_vector_target(GetParam()); }
  ~EveryTarget() override { nr::use_vector_target("auto"); }
};

inline std::string target_test_name(const testing::TestParamInfo<std::string>& info) {
  std::string name = info.param;
  std::ranges::replace(name, '-', '_');
  return name;
}

}  // namespace ranpool

/// Declares a suite for TEST_P.
#define RANPOOL_EVERY_TARGET_SUITE(Suite)                                                    \
  class Suite : public ranpool::EveryTarget {};                                              \
  INSTANTIATE_TEST_SUITE_P(Targets, Suite, testing::ValuesIn(ranpool::nr::vector_targets()), \
                           ranpool::target_test_name)
