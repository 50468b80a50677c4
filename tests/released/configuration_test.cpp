#include "membership/configuration.h"

#include <gtest/gtest.h>

#include "config/reading.h"
#include "released/released.h"

namespace ranpool::membership {
namespace {

TEST(ReleasedConfiguration, OpensWholeAndCanBeFollowed) {
  const auto folder = std::filesystem::path(RANPOOL_SOURCE_DIR) / "tests/released/0.7.0/applied";
  const auto stored = Configuration::parse(config::read_file(folder / "applied.json", "copy"), 0);
  EXPECT_EQ(configuration_named({config::read_file(folder / kMapFile, "map")}, stored.epoch),
            stored.revision());
  EXPECT_EQ(Configuration::parse(stored.json(), 0), stored);
  config::Deployment deployment = config::read_deployment(folder);
  EXPECT_EQ(shape_of(stored.founding()), shape_of(deployment));
  stored.lay_over(deployment);
  EXPECT_EQ(deployment.settings.version, 1);
  EXPECT_EQ(deployment.settings.servers, 4);
  EXPECT_EQ(deployment.settings.carriers_per_site, 2);
  EXPECT_EQ(deployment.settings.prbs_of(1), 24);
  EXPECT_EQ(deployment.cell_name(1), "east");
}

}  // namespace
}  // namespace ranpool::membership
