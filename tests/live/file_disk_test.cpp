#include "live/file_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <future>

#include "base/error.h"
#include "support/temp_dir.h"

namespace ranpool::live {
namespace {

using State = node::Disk::State;
using testing::ElementsAre;
using testing::Pair;

constexpr std::size_t kPage = node::Disk::kPageBytes;
alignas(kPage) constexpr std::array<std::uint8_t, kPage> kBytes = {1, 2};

State carry_out(FileDisk& disk, const node::Disk::Order& order) {
  disk.start(order);
  disk.wait();
  return disk.state();
}

TEST(FileDisk, AppendsRemovesAndListsOnlyItsOwnFiles) {
  const TempDir folder;
  folder.write("3.spool.bak", "text");
  FileDisk disk({folder.path()});
  EXPECT_EQ(carry_out(disk, {{}, 9, 0, kBytes}), State::kDone);
  EXPECT_EQ(carry_out(disk, {{}, 10, 0, kBytes}), State::kDone);
  EXPECT_EQ(carry_out(disk, {9, 10, kPage, kBytes}), State::kDone);
  FileDisk next_life({folder.path()});
  EXPECT_THAT(next_life.files(), ElementsAre(Pair(10, 2 * kPage)));
  std::vector<std::uint8_t> twice(kBytes.begin(), kBytes.end());
  twice.insert(twice.end(), kBytes.begin(), kBytes.end());
  EXPECT_EQ(next_life.read(10).value().bytes, twice);
  EXPECT_FALSE(next_life.read(9));
}

// To most devices these are what pages of 4 kB are to one with larger sectors.
TEST(FileDisk, WritesWhatIsNotAlignedToItsDevicesSectors) {
  const TempDir folder;
  FileDisk disk({folder.path()});
  const Bytes few = Bytes(kBytes).first(100);
  EXPECT_EQ(carry_out(disk, {{}, 0, 0, few}), State::kDone);
  EXPECT_EQ(carry_out(disk, {{}, 0, few.size(), few}), State::kDone);
  EXPECT_EQ(disk.read(0).value().bytes.at(few.size()), kBytes[0]);
}

TEST(FileDisk, OverwritesARemovedFileIfItRecyclesThem) {
  const TempDir folder;
  folder.write("0.spool", std::string(3 * kPage, 'x'));
  FileDisk disk({.folder = folder.path(), .recycles_files = true});
  ASSERT_TRUE(disk.read(0));
  EXPECT_EQ(carry_out(disk, {0, 1, 0, kBytes}), State::kDone);
  EXPECT_EQ(carry_out(disk, {{}, 1, kPage, kBytes}), State::kDone);
  EXPECT_THAT(disk.files(), ElementsAre(Pair(1, 3 * kPage)));
  EXPECT_EQ(disk.read(1).value().bytes.at(kPage), kBytes[0]);
  std::filesystem::resize_file(FileDisk::path_of(folder.path(), 1), kPage);
  EXPECT_EQ(carry_out(disk, {{}, 1, 2 * kPage, kBytes}), State::kFailed);
}

TEST(FileDisk, GivesARemovedFilesRoomBackInSteps) {
  const TempDir folder;
  const std::string text(8 * FileDisk::kFreedAtOnce, 'x');
  const std::string path = folder.write("0.spool", text);
  const std::string linked = folder.write("1.spool", text);
  std::filesystem::create_hard_link(linked, folder.path() / "backup");
  const Descriptor watched(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  FileDisk disk({folder.path()});
  for (const unsigned file : {1, 0}) {
    ASSERT_TRUE(disk.read(file));
    ASSERT_EQ(carry_out(disk, {.remove = file}), State::kDone);
  }
  EXPECT_THAT(disk.files(), testing::IsEmpty());
  // Removed at once, it would keep its size for as long as it is open here.
  for (int tries = 0; tries < 20'000 && lseek(watched.number(), 0, SEEK_END) > 0; ++tries)
    sleep_for(kWallSecond / 1000);
  EXPECT_EQ(lseek(watched.number(), 0, SEEK_END), 0);
  EXPECT_EQ(std::filesystem::file_size(folder.path() / "backup"), text.size());
}

TEST(FileDisk, ASyncThatHangsHoldsUpNoCall) {
  const TempDir folder;
  std::promise<void> go_on;
  const std::future<void> told = go_on.get_future();
  FileDisk disk({.folder = folder.path(), .before_sync = [&] { told.wait(); }});
  disk.start({{}, 0, 0, kBytes});
  EXPECT_EQ(disk.state(), State::kBusy);
  go_on.set_value();
  disk.wait();
  EXPECT_EQ(disk.state(), State::kDone);
}

TEST(FileDisk, ReportsAFullDiskAndCarriesOn) {
  const TempDir folder;
  FileDisk disk({folder.path()});
  ASSERT_EQ(carry_out(disk, {{}, 0, 0, kBytes}), State::kDone);
  std::filesystem::remove(FileDisk::path_of(folder.path(), 0));
  std::filesystem::create_symlink("/dev/full", FileDisk::path_of(folder.path(), 0));
  EXPECT_EQ(carry_out(disk, {{}, 0, 0, kBytes}), State::kFailed);
  EXPECT_EQ(carry_out(disk, {0, 1, 0, kBytes}), State::kDone);
}

TEST(FileDisk, RefusesAFolderThatItCannotMake) {
  const TempDir folder;
  EXPECT_THROW(FileDisk({std::filesystem::path(folder.write("file", "")) / "spool"}), InputError);
}

TEST(FileDisk, DoesNotWriteOnInAFileThatWasDeletedOrCut) {
  const TempDir folder;
  FileDisk disk({folder.path()});
  for (const int file : {1, 2}) ASSERT_EQ(carry_out(disk, {{}, 0U + file, 0, kBytes}), State::kDone);
  std::filesystem::remove(FileDisk::path_of(folder.path(), 1));
  std::filesystem::resize_file(FileDisk::path_of(folder.path(), 2), 0);
  for (const int file : {1, 2}) EXPECT_EQ(carry_out(disk, {{}, 0U + file, kPage, kBytes}), State::kFailed);
}

TEST(FileDisk, TellsALostFileFromAFailedSync) {
  const TempDir folder;
  const auto fail = [] { throw std::system_error(ENOSPC, std::generic_category()); };
  FileDisk disk({.folder = folder.path(), .before_sync = fail});
  EXPECT_EQ(carry_out(disk, {{}, 0, 0, kBytes}), State::kFailed);
  EXPECT_EQ(disk.intact_from(), 0);
  std::filesystem::remove(FileDisk::path_of(folder.path(), 0));
  EXPECT_EQ(carry_out(disk, {{}, 0, kPage, kBytes}), State::kFailed);
  EXPECT_EQ(disk.intact_from(), 1);
  EXPECT_EQ(carry_out(disk, {{}, 1, 0, kBytes}), State::kFailed);
  EXPECT_EQ(disk.intact_from(), 1);
}

TEST(FileDisk, NoticesWithNoOrderThatAFileIsDeletedCutOrReplaced) {
  const TempDir folder;
  folder.write("0.spool", "of an earlier life");
  FileDisk disk({folder.path()});
  const auto reaches = [&](FileDisk::FileNumber file) {
    for (int tries = 0; tries < 20'000 && disk.intact_from() < file; ++tries) sleep_for(kWallSecond / 1000);
    return disk.intact_from();
  };
  ASSERT_TRUE(disk.read(0));
  std::filesystem::remove(FileDisk::path_of(folder.path(), 0));
  EXPECT_EQ(reaches(1), 1);
  for (const unsigned file : {1, 2, 3, 4}) ASSERT_EQ(carry_out(disk, {{}, file, 0, kBytes}), State::kDone);
  ASSERT_EQ(carry_out(disk, {.remove = 4}), State::kDone);
  std::filesystem::resize_file(FileDisk::path_of(folder.path(), 1), 1);
  EXPECT_EQ(reaches(2), 2);
  std::filesystem::rename(folder.write("other", std::string(kPage, 'x')),
                          FileDisk::path_of(folder.path(), 2));
  EXPECT_EQ(reaches(3), 3);
}

TEST(FileDisk, NeitherOverwritesNorRemovesAFileThatItHasNotRead) {
  const TempDir folder;
  FileDisk disk({folder.path()});
  const std::string late = folder.write("0.spool", "blocks");
  EXPECT_EQ(carry_out(disk, {{}, 0, 0, kBytes}), State::kFailed);
  EXPECT_EQ(carry_out(disk, {0, 1, 0, kBytes}), State::kDone);
  EXPECT_EQ(std::filesystem::file_size(late), 6);
  EXPECT_EQ(std::filesystem::status(FileDisk::path_of(folder.path(), 1)).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

TEST(FileDisk, WritesNothingUntilItsDiskIsMounted) {
  const TempDir folder;
  std::atomic<bool> mounted = false;
  FileDisk disk({.folder = folder.path() / "server-0", .is_mounted = [&] { return mounted.load(); }});
  EXPECT_EQ(carry_out(disk, {{}, 0, 0, kBytes}), State::kFailed);
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
  mounted = true;
  EXPECT_EQ(carry_out(disk, {{}, 1, 0, kBytes}), State::kDone);
}

TEST(FileDisk, TellsAFileThatItCannotReadFromNone) {
  const TempDir folder;
  std::filesystem::create_directory(FileDisk::path_of(folder.path(), 4));
  EXPECT_FALSE(FileDisk({folder.path()}).read(4).value().is_whole);
}

}  // namespace
}  // namespace ranpool::live
