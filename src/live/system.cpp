#include "live/system.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

namespace ranpool::live {
namespace {

MutableBytes map(std::size_t size, int flags, int file) {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, file, 0);
  checked(start == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<std::uint8_t*>(start), size};
}

}  // namespace

int checked(int result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

void reserve_standard_descriptors() {
  for (int number = 0; number >= 0 && number <= STDERR_FILENO;) {
    number = open("/", O_PATH);
    if (number > STDERR_FILENO) close(number);
  }
}

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

Mapping::Mapping(std::size_t size, bool prefault) : bytes_(map(size, MAP_PRIVATE | MAP_ANONYMOUS, -1)) {
  madvise(bytes_.data(), size, prefault ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  if (prefault) std::ranges::fill(bytes_, 0);
}

Mapping::Mapping(std::size_t size, const Descriptor& file) : bytes_(map(size, MAP_SHARED, file.number())) {}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

std::vector<int> allowed_cpus(pid_t thread) {
  cpu_set_t set;
  const int result = sched_getaffinity(thread, sizeof set, &set);
  if (result < 0 && errno == ESRCH) return {};
  checked(result, "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void run_on(const std::vector<int>& cpus, pid_t thread) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  // A CPU that was taken from us meanwhile costs timing, which the report shows, and nothing else.
  sched_setaffinity(thread, sizeof set, &set);
}

void yield_to_others(int niceness) {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + niceness);
}

void sleep_for(WallNanos span) {
  const timespec time = to_timespec(span);
  if (span > 0) nanosleep(&time, nullptr);
}

void Bell::wait(std::uint32_t rings_seen, WallNanos limit) {
  const timespec time = to_timespec(limit);
  ++sleepers_;
  syscall(SYS_futex, &rings_, FUTEX_WAIT_PRIVATE, rings_seen, &time, nullptr, 0);
  --sleepers_;
}

void Bell::ring(int sleepers_to_wake) {
  ++rings_;
  if (sleepers_ > 0) syscall(SYS_futex, &rings_, FUTEX_WAKE_PRIVATE, sleepers_to_wake, nullptr, nullptr, 0);
}

}  // namespace ranpool::live
