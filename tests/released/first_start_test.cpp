#include "released/released.h"

namespace ranpool::rig {
namespace {

class ReleasedFirstStart : public Released {
 protected:
  ReleasedFirstStart() : Released("0.7.1/first-start") {}
};

TEST_F(ReleasedFirstStart, APoolThatHasServedOpensAndIsNotNew) {
  const std::string turns = text("pool-turns.json");
  ASSERT_THAT(turns, testing::HasSubstr("follows_wipe"));
  ASSERT_THAT(text("network.yaml"), testing::HasSubstr("new_until_ns"));
  ASSERT_EQ(run({"ranpool", "pool", "init", folder.path(), "--wait", "0"}), 0) << text();
  EXPECT_THAT(text(), testing::HasSubstr("Not new, and left as they are: upper-0 (sites 0-1)"));
  EXPECT_EQ(text("pool-turns.json"), turns);
}

}  // namespace
}  // namespace ranpool::rig
