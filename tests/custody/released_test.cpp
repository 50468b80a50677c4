// What 0.7.0 left, with no warrants and no ages. tests/released/README.md says how.
#include <fstream>

#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using Release070 = WholePool;

TEST_F(Release070, ItsLedgerAndItsSitesMemoryCarryOnWithTheirUsers) {
  const std::string folder = RANPOOL_SOURCE_DIR "/tests/released/0.7.0/custody/";
  for (const NodeId node : {kSite, kUpper}) stage.kill(node);
  cell.forget();
  std::ifstream(folder + "kept-memory", std::ios::binary)
      .read(reinterpret_cast<char*>(cell.kept.data()), std::ssize(cell.kept));
  const Seq first = first_seq(1);
  for (UserId user = 0; user < places; ++user) cell.marks[user] = first + (user == kUser ? 4 : 0);
  application.ledgers = {};
  std::ifstream ledger(folder + "ledger", std::ios::binary);
  for (upper::Entry entry; ledger.read(reinterpret_cast<char*>(&entry), sizeof entry);)
    application.ledgers[0][entry.key] = entry;
  stage.turns = {};

  stage.start_all();
  stage.run_for(millis(50));
  send(1);
  EXPECT_THAT(delivered(), testing::ElementsAre(first + 2, first + 3, first + 4));
  EXPECT_THAT(application.ends, testing::IsEmpty());
  EXPECT_THAT(application.gaps, testing::IsEmpty());
  EXPECT_EQ(at_upper(Counter::ledgers_behind), 0);
}

}  // namespace
}  // namespace ranpool::custody
