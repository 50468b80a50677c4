#include <gtest/gtest.h>
#include <sys/resource.h>

#include <functional>

#include "base/error.h"
#include "config/reading.h"
#include "daemon/folder.h"
#include "membership/etcd_config.h"
#include "ops/key_file.h"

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

}  // namespace
}  // namespace ranpool::daemon
