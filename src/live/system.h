#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/spin_lock.h"
#include "live/clock.h"

/// Thin wrappers around Linux.
namespace ranpool::live {

/// Returns `result`, or throws std::system_error from errno if it is negative.
int checked(int result, const std::string& what);

/// If 0, 1 or 2 is closed, the next file would get that number, and the log with it. Reading and writing them
/// fails as before.
void reserve_standard_descriptors();

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int number() const { return number_; }

 private:
  int number_;
};

/// Page-aligned memory that costs nothing until it is touched.
class Mapping {
 public:
  /// Private and zeroed. With `prefault` it is touched now, in huge pages where they are allowed.
  Mapping(std::size_t size, bool prefault);
  /// Shared with whoever else maps the file.
  Mapping(std::size_t size, const Descriptor& file);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  MutableBytes bytes() const { return bytes_; }

 private:
  MutableBytes bytes_;
};

/// The CPUs that a thread may run on; none if it has ended. Thread 0 is the calling one.
std::vector<int> allowed_cpus(pid_t thread = 0);
/// Confines a thread, and those it starts later.
void run_on(const std::vector<int>& cpus, pid_t thread = 0);
/// Lowers the calling thread's priority for good.
void yield_to_others(int niceness);
void sleep_for(WallNanos span);

/// Lets threads sleep until there may be work. Read `rings`, look for work, then `wait`.
class Bell {
 public:
  std::uint32_t rings() const { return rings_.load(); }
  void wait(std::uint32_t rings_seen, WallNanos limit);
  void ring(int sleepers_to_wake);

 private:
  std::atomic<std::uint32_t> rings_ = 0;
  std::atomic<int> sleepers_ = 0;
};

}  // namespace ranpool::live
