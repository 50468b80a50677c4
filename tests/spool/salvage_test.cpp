#include "daemon/salvage.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "spool/format.h"
#include "support/stage.h"
#include "support/temp_dir.h"

namespace ranpool::spool {
namespace {

namespace fs = std::filesystem;
using live::FileDisk;
using Blocks = std::set<std::pair<UserId, Seq>>;

/// Spools of version 1, as a release left them.
class ReleasedSpools : public testing::TestWithParam<const char*> {
 protected:
  ReleasedSpools() {
    fs::copy(released / "spool", folder.path() / "dead", fs::copy_options::recursive);
    heir.folder = folder.path();
    heir.node = NodeId::server(2);
    // The owner follows a preamble of 20 bytes in every version.
    WireReader(Bytes(bytes_of(dead / "0.spool")).subspan(20)).get(owner);
    settings.sites = 4;
    settings.carriers_per_site = 1;
    settings.users_per_carrier = static_cast<int>(owner.users_per_site);
  }

  static std::vector<std::uint8_t> bytes_of(const fs::path& file) {
    std::ifstream stream(file, std::ios::binary);
    return {std::istreambuf_iterator<char>(stream), {}};
  }
  Blocks blocks_of_the_dead() const {
    Blocks blocks;
    const Reading reading =
        Format(owner).read(bytes_of(dead / "0.spool"), [&](const auto& copy, Bytes block) {
          EXPECT_EQ(copy.block.run, 0);
          EXPECT_EQ(copy.origin, protocol::Origin{});
          EXPECT_TRUE(protocol::block_check_passes(copy.block.user, copy.block.seq, block));
          blocks.emplace(copy.block.user, copy.block.seq);
        });
    EXPECT_EQ(reading, Reading::kWhole);
    return blocks;
  }
  daemon::Salvage salvage() const { return daemon::salvage(dead, heir, settings, owner.epoch); }

  const fs::path released = fs::path(RANPOOL_SOURCE_DIR "/tests/released") / GetParam() / "by-hand";
  TempDir folder;
  const fs::path dead = folder.path() / "dead/server-0";
  daemon::NodeOptions heir;
  Owner owner;
  protocol::Settings settings = fake::small_pool();
};

TEST_P(ReleasedSpools, AreReadWholeAsOfRunZero) { EXPECT_GT(blocks_of_the_dead().size(), 3); }

TEST_P(ReleasedSpools, ReachTheApplicationOnceThroughAnotherServerHoweverOftenTheyAreSalvaged) {
  for (int times = 0; times < 2; ++times) {
    const daemon::Salvage result = salvage();
    EXPECT_GE(result.blocks, blocks_of_the_dead().size());
    EXPECT_TRUE(result.troubles.empty());
  }
  EXPECT_EQ(bytes_of(dead / "0.spool"), bytes_of(released / "spool/server-0/0.spool"));

  FileDisk disk({daemon::spool_folder(heir), owner.epoch});
  fake::Stage stage(settings);
  for (const NodeId node : {NodeId::server(0), NodeId::server(1), NodeId::upper(0)}) stage.start(node);
  stage.start(heir.node, &disk);
  stage.run_for(millis(5));
  for (int site = 0; site < settings.sites; ++site) stage.start(NodeId::site(site));
  stage.run_for(millis(500));
  std::multiset<std::pair<UserId, Seq>> taken;
  for (const auto& block : stage.application.delivered) taken.emplace(block.user, block.seq);
  for (const auto& late : stage.application.late) taken.emplace(late.block.user, late.block.seq);
  EXPECT_TRUE(std::ranges::equal(taken, blocks_of_the_dead()));
  EXPECT_EQ(stage.counter(heir.node, node::Counter::held_blocks), 0);
}

TEST_P(ReleasedSpools, AreNotSalvagedIntoARunningServer) {
  const FileDisk running({daemon::spool_folder(heir), owner.epoch});
  EXPECT_THROW(salvage(), InputError);
  EXPECT_TRUE(FileDisk::files_in(daemon::spool_folder(heir)).empty());
}

TEST_P(ReleasedSpools, AreNamedIfTheyAreOfAnotherPoolOrTorn) {
  const daemon::Salvage foreign = daemon::salvage(dead, heir, settings, owner.epoch + 1);
  EXPECT_EQ(foreign.blocks, 0);
  EXPECT_EQ(foreign.troubles, std::vector{(dead / "0.spool").string() + " is of another pool"});
  fs::resize_file(dead / "0.spool", Format::kHeaderBytes + 5);
  EXPECT_EQ(salvage().troubles.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedSpools, testing::Values("0.1.0", "0.3.0", "0.6.0"));

TEST(Salvage, BringsTheLargestBlockToTheApplication) {
  const protocol::Settings settings = fake::small_pool();
  const fake::Block block = fake::block_of(1, 0, nr::kMaxTransportBlockBits / 8 + protocol::kBlockCheckBytes);
  std::vector<std::uint8_t> write(2 * block.size());
  const Format format(owner_of(settings, NodeId::server(0), 1));
  const Bytes file = Format::pad(write.data(), format.append(write.data(), 0, {.block = {5, 1, 0}}, block));
  const TempDir folder;
  fs::create_directory(folder.path() / "dead");
  std::ofstream(folder.path() / "dead/0.spool", std::ios::binary)
      .write(reinterpret_cast<const char*>(file.data()), std::ssize(file));
  daemon::NodeOptions heir;
  heir.folder = folder.path();
  heir.node = NodeId::server(2);
  ASSERT_EQ(daemon::salvage(folder.path() / "dead", heir, settings, 1).blocks, 1);

  FileDisk disk({daemon::spool_folder(heir), 1});
  fake::Stage stage(settings);
  stage.start_all();
  stage.start(heir.node, &disk);
  stage.run_for(millis(500));
  std::vector<fake::Block> taken;
  for (const auto& one : stage.application.delivered) taken.push_back(one.bytes);
  for (const auto& late : stage.application.late) taken.push_back(late.block.bytes);
  EXPECT_EQ(taken, std::vector<fake::Block>{block});
}

}  // namespace
}  // namespace ranpool::spool
