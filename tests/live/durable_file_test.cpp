#include "live/durable_file.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "support/temp_dir.h"

namespace {

/// While it is set, this thread's syncs ask it for their errno.
thread_local std::function<int(const std::filesystem::path&)> on_sync;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's are reserved
extern "C" int fdatasync(int file) {
  if (!on_sync) return static_cast<int>(syscall(SYS_fdatasync, file));
  errno = on_sync(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file)));
  return errno == 0 ? 0 : -1;
}

namespace ranpool::live {
namespace {

namespace fs = std::filesystem;

class DurableFile : public testing::Test {
 protected:
  void TearDown() override { on_sync = nullptr; }
  static std::string text_of(const fs::path& path) {
    std::string word;
    std::ifstream(path) >> word;
    return word;
  }
  static void fail_syncs(bool of_folders, int error) {
    on_sync = [=](const fs::path& path) { return is_directory(path) == of_folders ? error : 0; };
  }

  TempDir folder;
  fs::path file = folder.write("name.json", "old");
};

TEST_F(DurableFile, SyncsTheDraftBeforeItHasTheNameAndTheFolderAfter) {
  std::vector<std::string> syncs;
  on_sync = [&](const fs::path& path) {
    syncs.push_back((equivalent(path, folder.path()) ? "folder" : text_of(path)) + " " + text_of(file));
    return 0;
  };
  replace_file(file, "new");
  replace_file(file, "newer", "site-1");
  EXPECT_THAT(syncs, testing::ElementsAre("new old", "folder new", "newer new", "folder newer"));
}

TEST_F(DurableFile, AFailedDraftLeavesTheOldTextAndNothingElse) {
  fail_syncs(false, EIO);
  EXPECT_THROW(replace_file(file, "new"), std::system_error);
  EXPECT_EQ(text_of(file), "old");
  EXPECT_EQ(std::distance(fs::directory_iterator(folder.path()), {}), 1);
}

TEST_F(DurableFile, AFolderThatFailsToSyncIsAnErrorUnlessItHasNoSuchCall) {
  fail_syncs(true, EIO);
  EXPECT_THROW(replace_file(file, "new"), std::system_error);
  fail_syncs(true, EINVAL);
  replace_file(file, "newer");
  EXPECT_EQ(text_of(file), "newer");
}

}  // namespace
}  // namespace ranpool::live
