#include "upper/played_pool.h"

namespace ranpool::upper {
namespace {

TEST_F(PlayedPool, ASiteThatMarksNothingLeavesRoomForAnothersCopies) {
  constexpr std::size_t kBytes = 50'000;
  constexpr UserId kNeighbour = 24;
  stage.logging = false;
  for (Seq seq = 0; counter(Counter::out_of_memory) == 0; ++seq)
    release({run, kUser, seq}, fake::block_of(kUser, seq, kBytes));
  release({run, kNeighbour, 0}, fake::block_of(kNeighbour, 0, kBytes));
  mark(1, kNeighbour);
  EXPECT_EQ(stage.application.delivered.size(), 1);
}

}  // namespace
}  // namespace ranpool::upper
