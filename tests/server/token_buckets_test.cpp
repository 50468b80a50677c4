#include "server/admission/token_buckets.h"

#include <gtest/gtest.h>

namespace ranpool::server {
namespace {

TEST(TokenBuckets, ASiteLosesItsTokensByWhatItWantsAndNotByBeingRefused) {
  TokenBuckets buckets({1});
  buckets.set_rate({1000, 1000});
  const auto tokens = [&](Slot slot, int waiting) {
    Request request{.place = {.slot = slot, .partner = {}}, .work = {10'000}, .bytes = 10'000};
    buckets.rank({.place = request.place, .waiting = waiting}, {&request, 1});
    return request.tokens;
  };
  for (Slot slot = 0; slot < 200; ++slot) ASSERT_EQ(tokens(slot, 0), 1) << slot;
  EXPECT_LT(tokens(200, 15), 0.5);
}

}  // namespace
}  // namespace ranpool::server
