#pragma once

#include <gtest/gtest-spi.h>

#include <iostream>
#include <string_view>

namespace ranpool::test {

/// While it lasts, failures are printed and do not count. The bug's fix deletes it from the test.
class OpenBug {
 public:
  explicit OpenBug(std::string_view id) : id_(id) {}
  OpenBug(const OpenBug&) = delete;
  OpenBug& operator=(const OpenBug&) = delete;
  ~OpenBug() {
    for (int index = 0; index < failures_.size(); ++index) std::cout << failures_.GetTestPartResult(index);
    std::cout << "OPEN BUG " << id_ << (failures_.size() > 0 ? ": it showed\n" : ": it did not show\n");
  }

 private:
  std::string_view id_;
  testing::TestPartResultArray failures_;
  testing::ScopedFakeTestPartResultReporter reporter_{&failures_};
};

}  // namespace ranpool::test
