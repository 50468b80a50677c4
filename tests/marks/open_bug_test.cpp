#include "support/open_bug.h"

namespace ranpool {
namespace {

TEST(OpenBug, ExcusesAFailure) {
  const test::OpenBug open_bug("X1");
  ADD_FAILURE() << "the bug shows";
}

TEST(OpenBug, FailsIfTheBugDoesNotShow) {
  EXPECT_NONFATAL_FAILURE({ const test::OpenBug open_bug("X1"); }, "X1 did not show");
}

}  // namespace
}  // namespace ranpool
