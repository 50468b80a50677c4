// The reference application's cursors on a disk that loses power in the middle of any write.
#include <gmock/gmock.h>

#include "rig/application/application.h"
#include "rig/sim/modelled_disk.h"
#include "sim/watch.h"
#include "support/fake_host.h"

namespace ranpool::rig {
namespace {

using Image = std::vector<std::uint8_t>;

/// One file, and every way in which a power cut could have left it: any one page of a write, or all but one.
class TearingDisk final : public node::Disk {
 public:
  explicit TearingDisk(Image first = {}) : image(std::move(first)) {}

  std::int64_t epoch() const override { return 0; }
  std::map<FileNumber, std::size_t> files() override { return {}; }
  std::optional<Contents> read(FileNumber /*file*/) override { return Contents{image}; }
  void wait() override {}
  State state() override { return State::kDone; }
  void start(const Order& order) override {
    image.resize(std::max(image.size(), order.bytes.size()));
    const Image before = image;
    std::ranges::copy(order.bytes, image.begin());
    for (std::size_t at = 0; at < order.bytes.size(); at += kPageBytes) {
      std::copy_n(&image[at], kPageBytes, &torn.emplace_back(before)[at]);
      std::copy_n(&before[at], kPageBytes, &torn.emplace_back(image)[at]);
    }
  }

  Image image;
  std::vector<Image> torn;
};

/// One life on a host that has just booted.
struct Booted {
  explicit Booted(node::Disk& disk, const std::string& change = "seed=1")
      // A page of cursors for each row.
      : scenario(sim::one_site("", {"carrier.users=256", change})),
        memory(ReferenceApplication::surviving_bytes(scenario, 0) / sizeof(Line) + 1),
        application(scenario, 0, host.history(),
                    {reinterpret_cast<std::uint8_t*>(memory.data()), memory.size() * sizeof(Line)}, disk,
                    host.counters()) {}
  void sync() {
    while (application.unsynced(now += millis(1)) > 0) continue;
  }

  struct alignas(64) Line {
    std::array<std::uint8_t, 64> bytes{};
  };
  Scenario scenario;
  fake::Host host;
  std::vector<Line> memory;
  ReferenceApplication application;
  Nanos now = 0;
};

TEST(CursorFile, NeverMovesAPlaceOnWithoutTheUserThatWasSetAside) {
  TearingDisk disk;
  Booted first(disk);
  first.application.gap(1, 0, 5, 0);
  first.sync();
  disk.torn.clear();
  first.application.set_aside(1, 5, first_seq(1), 0);
  first.sync();
  int moved_on = 0;
  for (const Image& image : disk.torn) {
    TearingDisk left(image);
    Booted next(left);
    if (next.application.cursor(1) == first_seq(1)) {
      ++moved_on;
      EXPECT_THAT(next.application.cursors_aside(1), testing::ElementsAre(5));
      continue;
    }
    EXPECT_EQ(next.application.cursor(1), 5);
    EXPECT_THAT(next.application.cursors_aside(1), testing::IsEmpty());
    // This time it ends in its place, and must not come back.
    next.application.end(1, first_seq(1), 0);
    next.sync();
    EXPECT_THAT(Booted(left).application.cursors_aside(1), testing::IsEmpty());
  }
  EXPECT_GT(moved_on, 0);
  EXPECT_LT(moved_on, disk.torn.size());
}

TEST(CursorFile, KeepsEachUsersOwnCursorUntilItsEnd) {
  TearingDisk disk;
  Booted first(disk);
  first.application.set_aside(1, 0, first_seq(1), 0);
  first.application.set_aside(1, first_seq(1), first_seq(2), 0);
  first.application.gap(1, first_seq(1), first_seq(1) + 3, 0);
  first.application.end(1, first_seq(1), 0);
  first.sync();
  const Booted next(disk);
  EXPECT_EQ(next.application.cursor(1), first_seq(2));
  EXPECT_THAT(next.application.cursors_aside(1), testing::ElementsAre(first_seq(1) + 3));
}

TEST(CursorFile, IsPutRightWithinASecondIfAnOlderCopyIsWrittenOverIt) {
  TearingDisk disk;
  Booted first(disk);
  first.application.gap(1, 0, 5, 0);
  first.sync();
  const Image older = disk.image;
  first.application.set_aside(1, 5, first_seq(1), 0);
  first.sync();
  const Image newest = std::exchange(disk.image, older);
  first.now += millis(1000);
  first.sync();
  EXPECT_EQ(disk.image, newest);
}

Image map_of(upper::Application& application) {
  const Bytes record = application.synced_map();
  return {record.begin(), record.end()};
}

TEST(CursorFile, HasAWholeRecordOfTheMapThatIsNoOlderThanItsCursors) {
  TearingDisk disk;
  Booted first(disk);
  Image older;
  for (const std::uint8_t version : {1, 2, 3}) {
    disk.torn.clear();
    const Image newer(100 + version, version);
    first.application.save_map(newer);
    first.application.gap(1, version - 1, version, 0);
    EXPECT_EQ(map_of(first.application), older);
    first.sync();
    EXPECT_EQ(map_of(first.application), newer);
    for (const Image& image : disk.torn) {
      TearingDisk left(image);
      Booted next(left);
      EXPECT_THAT(map_of(next.application),
                  testing::AnyOf(newer, next.application.cursor(1) == version ? newer : older));
    }
    older = newer;
  }
}

TEST(SavedMap, OutlivesACrashAndIfItWasSyncedAReboot) {
  const Scenario scenario = sim::one_site("");
  fake::Host host;
  const live::Mapping memory(ReferenceApplication::surviving_bytes(scenario, 0), false);
  std::optional<ReferenceApplication> application;
  const auto restart = [&] {
    return map_of(application.emplace(scenario, 0, host.history(), memory.bytes()));
  };
  restart();
  application->unsynced(0);
  application->save_map(Image{1});
  EXPECT_EQ(restart(), Image{1});
  application->save_map(Image{2});
  for (Nanos now = 0; now <= ReferenceApplication::kSyncTime; now += kSlotTime) application->unsynced(now);
  application->save_map(Image{3});
  ReferenceApplication::after_reboot(scenario, 0, memory.bytes());
  EXPECT_EQ(restart(), Image{2});
  EXPECT_EQ(restart(), Image{2});
}

TEST(CursorFile, OfRelease020HasOnlyThePlacesAndOpensWhole) {
  Image image(node::Disk::kPageBytes);
  image[sizeof(Seq)] = 9;
  TearingDisk disk(image);
  const Booted next(disk);
  EXPECT_EQ(next.application.cursor(1), 9);
  EXPECT_THAT(next.application.cursors_aside(1), testing::IsEmpty());
}

class SavedCursors : public testing::Test {
 protected:
  SavedCursors() {
    Booted first(disk, "sites=2");
    first.application.save_map(Image{7});
    first.application.gap(1, 0, 5, 0);
    first.application.set_aside(1, 5, first_seq(1), 0);
    first.sync();
  }
  static void expect_all(Booted& life) {
    EXPECT_EQ(life.application.cursor(1), first_seq(1));
    EXPECT_THAT(life.application.cursors_aside(1), testing::ElementsAre(5));
    EXPECT_EQ(map_of(life.application), Image{7});
  }

  Nanos now = 0;
  sim::ModelledDisk disk{[this] { return now += millis(1000); }, {}, 1};
};

TEST_F(SavedCursors, OutliveGrowthAndAWrongCount) {
  for (const char* count : {"sites=3", "sites=30", "sites=4"}) {
    Booted grown(disk, count);
    expect_all(grown);
    EXPECT_EQ(grown.application.cursor(2 * grown.scenario.settings.users_per_site() + 1), 0);
    const Seq next = grown.application.cursor(2);
    grown.application.gap(2, next, next + 1, 0);
    grown.sync();
  }
  Booted last(disk, "sites=4");
  EXPECT_EQ(last.application.cursor(2), 3);
  last.application.end(1, first_seq(1), 0);
  last.sync();
  EXPECT_THAT(Booted(disk, "sites=5").application.cursors_aside(1), testing::IsEmpty());
}

TEST_F(SavedCursors, ThatCannotBeReadAreNotTakenForNone) {
  disk.spoil(disk.files().begin()->first, 0);
  EXPECT_THROW(Booted(disk, "sites=2"), std::runtime_error);
  Booted next(disk, "sites=2");
  expect_all(next);
}

}  // namespace
}  // namespace ranpool::rig
