#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/ids.h"
#include "live/system.h"

namespace ranpool::daemon {

/// A site's node::Host::memory_age, in POSIX shared memory, which a backup of the state's folder does not
/// have.
class MemoryAge {
 public:
  /// `state` is node::Host::memory_id. Throws std::system_error.
  MemoryAge(std::uint64_t state, NodeId site);
  /// It is removed if it is 0, as after a seal.
  ~MemoryAge();
  MemoryAge(const MemoryAge&) = delete;
  MemoryAge& operator=(const MemoryAge&) = delete;

  std::atomic<std::uint64_t>& word() const {
    return *reinterpret_cast<std::atomic<std::uint64_t>*>(memory_.bytes().data());
  }

 private:
  std::string name_;
  live::Mapping memory_;
};

}  // namespace ranpool::daemon
