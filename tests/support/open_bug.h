#pragma once

#include <gtest/gtest-spi.h>

#include <iostream>
#include <optional>
#include <string_view>

namespace ranpool::test {

/// While it lasts, failures are printed and do not count, but there must be one. An exception still fails the
/// test. The bug's fix deletes it from the test.
class OpenBug {
 public:
  explicit OpenBug(std::string_view id) : id_(id) {}
  OpenBug(const OpenBug&) = delete;
  OpenBug& operator=(const OpenBug&) = delete;
  ~OpenBug() {
    reporter_.reset();
    for (int index = 0; index < failures_.size(); ++index) std::cout << failures_.GetTestPartResult(index);
    if (failures_.size() > 0) {
      std::cout << "OPEN BUG " << id_ << ": it showed\n";
    } else {
      ADD_FAILURE() << "OPEN BUG " << id_ << " did not show. If it is mended, take the mark off.";
    }
  }

 private:
  std::string_view id_;
  testing::TestPartResultArray failures_;
  std::optional<testing::ScopedFakeTestPartResultReporter> reporter_{std::in_place, &failures_};
};

}  // namespace ranpool::test
