#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>
#include <functional>

#include "base/error.h"
#include "config/reading.h"
#include "daemon/applied.h"
#include "daemon/dealing.h"
#include "daemon/folder.h"
#include "daemon/later_start.h"
#include "daemon/lead_keeper.h"
#include "daemon/spool_places.h"
#include "daemon/state_file.h"
#include "history/archive.h"
#include "live/file_disk.h"
#include "membership/etcd_config.h"
#include "membership/file_store.h"
#include "membership/known_folders.h"
#include "ops/key_file.h"
#include "support/temp_dir.h"

namespace ranpool::daemon {
namespace {

std::exception_ptr thrown_without_descriptors(const std::function<void()>& read) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  std::exception_ptr thrown;
  try {
    read();
  } catch (...) {
    thrown = std::current_exception();
  }
  setrlimit(RLIMIT_NOFILE, &usual);
  return thrown;
}

TEST(Shortage, AFileThatGetsNoDescriptorIsNotWrongInput) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
  // Any file will do, since none opens.
  const std::filesystem::path file = "/proc/self/exe";
  const std::vector<std::function<void()>> readers = {
      [&] { config::read_file(file, "configuration"); }, [&] { membership::read_etcd_config(file); },
      [&] { live::read_address_book(file); }, [&] { ops::KeyFile::read(file); },
      [&] {
        read_keys({&file, 1}, {}, 1);
      }};
  for (const auto& read : readers) {
    const std::exception_ptr thrown = thrown_without_descriptors(read);
    ASSERT_TRUE(thrown);
    try {
      std::rethrow_exception(thrown);
    } catch (const InputError& error) {
      ADD_FAILURE() << error.what();
    } catch (const std::runtime_error& error) {
      EXPECT_TRUE(std::string_view(error.what()).ends_with("Too many open files")) << error.what();
    }
  }
}

TEST(Shortage, AFileThatGetsNoDescriptorIsNotAbsent) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
  const TempDir temp;
  const std::filesystem::path& folder = temp.path();
  const NodeId node = NodeId::server(0);
  NodeOptions options{.folder = folder, .node = node};
  options.spool = folder;
  std::filesystem::create_directory(folder / "history");
  std::ofstream(folder / kAppliedFile) << "{}";
  const auto store = std::make_shared<membership::FileStore>(folder / "store");
  const std::map<std::string, std::function<void()>> readers = {
      {"state", [&] { open_if_there(folder / kStateFile); }},
      {"epoch", [&] { live::read_epoch(folder / kAddressBookFile); }},
      {"configuration", [&] { try_applied(folder); }},
      {"dealing", [&] { read_dealing(folder, 1); }},
      {"lead", [&] { LeadKeeper(folder, node, 1).read(); }},
      {"life", [&] { LaterStart::has_followed(options, node); }},
      {"spool's places", [&] { require_usual_spool_place(options, 1); }},
      {"spool's lock", [&] { live::FileDisk::is_in_use(folder); }},
      {"history", [&] { history::Archive(folder, node, {}).bytes(); }},
      {"store", [&] { store->read({}); }},
      {"known folders", [&] { membership::KnownFolders({}, store).are({}); }}};
  for (const auto& [name, read] : readers) {
    SCOPED_TRACE(name);
    const std::exception_ptr thrown = thrown_without_descriptors(read);
    EXPECT_THROW(thrown ? std::rethrow_exception(thrown) : void(), std::system_error);
  }
}

}  // namespace
}  // namespace ranpool::daemon
