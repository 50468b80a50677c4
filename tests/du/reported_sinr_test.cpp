// W3501
#include "ocudu/reported_sinr.h"

#include <gtest/gtest.h>

#include <cmath>

#include "api/du.h"

namespace ranpool::connector {
namespace {

using du::Status;

constexpr std::array kUnserved = {Status::kRefused, Status::kMissed, Status::kLate, Status::kInvalid};

float reported(Status status, bool is_msg3, float measured = NAN) {
  du::PuschResult result;
  result.pdu.is_msg3 = is_msg3;
  result.status = status;
  result.sinr_db = measured;
  return sinr_to_report(result);
}

TEST(OcuduSinr, IsOneThatTheOuterLoopSkipsUnlessThePoolHasDecoded) {
  for (const bool is_msg3 : {false, true}) {
    for (const Status status : kUnserved) {
      EXPECT_TRUE(std::isinf(reported(status, is_msg3)));
      // The measurement may have come, and the verdict not.
      EXPECT_TRUE(std::isinf(reported(status, is_msg3, 20)));
    }
    for (const Status status : {Status::kOk, Status::kCrcFailed}) {
      EXPECT_EQ(reported(status, is_msg3, 7), 7);
      EXPECT_TRUE(std::isnan(reported(status, is_msg3)));
    }
  }
}

TEST(OcuduSinr, DoesNotMakeAnUnservedMsg3SeemUnsent) {
  for (const Status status : kUnserved) EXPECT_GT(reported(status, true), 0);
}

// W8407
TEST(OcuduSinr, IsSkippedTooForTheLaterFailuresOfABlockThatWasNotServed) {
  UnservedBlocks blocks;
  const auto counts = [&](int process, bool new_data, Status status) {
    du::PuschResult result{.status = status, .sinr_db = 20};
    result.pdu.harq_process_id = process;
    result.pdu.new_data = new_data;
    blocks.excuse(result);
    return std::isfinite(sinr_to_report(result));
  };
  for (const Status status : kUnserved) {
    EXPECT_FALSE(counts(0, true, status));
    EXPECT_TRUE(counts(1, false, Status::kCrcFailed));
    for (int again = 0; again < 3; ++again) EXPECT_FALSE(counts(0, false, Status::kCrcFailed));
    EXPECT_TRUE(counts(0, true, Status::kCrcFailed));
    EXPECT_TRUE(counts(0, false, Status::kCrcFailed));
  }
}

}  // namespace
}  // namespace ranpool::connector
