// One server acknowledges nothing, but must still decode what only the site has.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

class LastServer : public WholePool, public testing::WithParamInterface<int> {};

TEST_P(LastServer, DecodesTheThirdCopiesWhateverThePairWas) {
  stage.logging = false;
  stage.kill(kUpper);
  send(3);
  for (int index = 0; index < stage.settings.servers; ++index) stage.kill(NodeId::server(index));
  stage.run_for(millis(20));
  stage.start(NodeId::server(GetParam()));
  stage.start(kUpper);
  stage.run_for(millis(300));
  EXPECT_THAT(delivered(), testing::ElementsAre(0, 1, 2));
  stage.start(NodeId::server((GetParam() + 1) % stage.settings.servers));
  stage.run_for(millis(50));
  send(1);
}

INSTANTIATE_TEST_SUITE_P(OfThree, LastServer, testing::Range(0, 3));

}  // namespace
}  // namespace ranpool::custody
