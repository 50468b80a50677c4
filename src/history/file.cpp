#include "history/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>
#include <utility>

#include "history/syncer.h"

namespace ranpool::history {
namespace {

int flags_of(File::Mode mode) {
  if (mode == File::Mode::kRead) return O_RDONLY;
  return O_RDWR | O_CREAT | (mode == File::Mode::kReplace ? O_TRUNC : 0);
}

[[noreturn]] void fail(const char* verb, const std::string& name) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), std::string("cannot ") + verb + " " + name);
}

// Direct writes must be aligned to the device's sectors, whatever their size. The cache takes any.
bool stop_bypassing(int descriptor) {
  const int flags = ::fcntl(descriptor, F_GETFL);
  return flags >= 0 && (flags & O_DIRECT) != 0 && ::fcntl(descriptor, F_SETFL, flags & ~O_DIRECT) == 0;
}

}  // namespace

std::filesystem::path folder_of(const std::filesystem::path& run_dir) { return run_dir / "history"; }

File::File(int descriptor, std::string name) : descriptor_(descriptor), name_(std::move(name)) {
  if (descriptor_ < 0) fail("open", name_);
}

File::File(const std::filesystem::path& path, Mode mode)
    : File(::open(path.c_str(), flags_of(mode) | O_CLOEXEC, 0644), path.string()) {}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)), name_(std::move(other.name_)) {}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

File File::of_node(const std::filesystem::path& run_dir, NodeId node, Mode mode) {
  std::filesystem::create_directories(folder_of(run_dir));
  return {folder_of(run_dir) / node.name(), mode};
}

File File::temporary() {
  std::string name = std::filesystem::temp_directory_path() / "ranpool-XXXXXX";
  const int descriptor = ::mkostemp(name.data(), O_CLOEXEC);
  if (descriptor >= 0) ::unlink(name.c_str());
  return {descriptor, name};
}

std::size_t File::read(std::uint64_t offset, MutableBytes out) const {
  std::size_t done = 0;
  while (done < out.size()) {
    const ssize_t got =
        ::pread(descriptor_, &out[done], out.size() - done, static_cast<off_t>(offset + done));
    if (got == 0) break;
    if (got < 0 && errno != EINTR) fail("read", name_);
    if (got > 0) done += got;
  }
  return done;
}

void File::write(std::uint64_t offset, Bytes bytes) const {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t put =
        ::pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (put < 0 && errno != EINTR && !(errno == EINVAL && stop_bypassing(descriptor_))) fail("write", name_);
    if (put > 0) done += put;
  }
}

void File::sync() const {
  if (Syncer::sync(descriptor_) != 0) fail("sync", name_);
}

void File::bypass_cache() const { ::fcntl(descriptor_, F_SETFL, O_DIRECT); }

void File::drop_cache() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

}  // namespace ranpool::history
