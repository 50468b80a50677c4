#include "daemon/memory_age.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace ranpool::daemon {
namespace {

live::Descriptor open_own(const std::string& name) {
  const std::string path = "/dev/shm" + name;
  live::Descriptor file(live::checked(shm_open(name.c_str(), O_RDWR | O_CREAT, 0600), "cannot open " + path));
  struct stat status {};
  live::checked(fstat(file.number(), &status), "cannot read " + path);
  // Anybody may make files there.
  if (status.st_uid != geteuid())
    throw std::system_error(EPERM, std::generic_category(), "another user has " + path);
  live::checked(fallocate(file.number(), 0, 0, sizeof(std::uint64_t)), "cannot make room in " + path);
  return file;
}

}  // namespace

MemoryAge::MemoryAge(std::uint64_t state, NodeId site)
    : name_(fmt::format("/ranpool-{}-{:016x}.age", site.name(), state)),
      memory_(sizeof(std::uint64_t), open_own(name_)) {}

MemoryAge::~MemoryAge() {
  if (word() == 0) shm_unlink(name_.c_str());
}

}  // namespace ranpool::daemon
