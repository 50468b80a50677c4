// H2306
#include "ocudu/carriers.h"

#include <gmock/gmock.h>

#include "api/du.h"

namespace ranpool::connector {
namespace {

TEST(OcuduCarriers, PassOverThoseOfRemovedCells) {
  std::vector<du::Cell> cells(4);
  cells[1].prbs = 25;
  cells[3].prbs = 106;
  EXPECT_THAT(carriers_in_use(cells), testing::ElementsAre(1, 3));
}

}  // namespace
}  // namespace ranpool::connector
