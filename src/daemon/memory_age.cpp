#include "daemon/memory_age.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/random.h"

namespace ranpool::daemon {
namespace {

struct stat status_of(const live::Descriptor& file) {
  struct stat status {};
  live::checked(fstat(file.number(), &status), "fstat");
  return status;
}

// Nothing can put a file's change time back.
std::uint64_t stamp_of(const live::Descriptor& file) {
  const struct stat status = status_of(file);
  return mix(status.st_ino, mix(status.st_ctim.tv_sec, status.st_ctim.tv_nsec));
}

live::Descriptor open_own(const std::string& name, off_t size) {
  const std::string path = "/dev/shm" + name;
  live::Descriptor file(live::checked(shm_open(name.c_str(), O_RDWR | O_CREAT, 0600), "cannot open " + path));
  const struct stat status = status_of(file);
  // Anybody may make files there.
  if (status.st_uid != geteuid())
    throw std::system_error(EPERM, std::generic_category(), "another user has " + path);
  if (status.st_size < size)
    live::checked(fallocate(file.number(), 0, 0, size), "cannot make room in " + path);
  return file;
}

}  // namespace

MemoryAge::MemoryAge(std::uint64_t state, NodeId site)
    : name_(fmt::format("/ranpool-{}-{:016x}.age", site.name(), state)),
      file_(open_own(name_, sizeof(Stored))),
      memory_(sizeof(Stored), file_) {
  if (stored().stamp != stamp_of(file_)) word() = 0;
  // The first write through a mapping may move that time, and no later one does.
  stored().stamp = 0;
  stored().stamp = stamp_of(file_);
}

MemoryAge::~MemoryAge() {
  if (word() == 0) shm_unlink(name_.c_str());
}

}  // namespace ranpool::daemon
