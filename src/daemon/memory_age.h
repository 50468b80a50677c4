#pragma once

#include <atomic>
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

  std::atomic<std::uint64_t>& word() const { return stored().word; }

 private:
  struct Stored {
    std::atomic<std::uint64_t> word;
    std::atomic<std::uint64_t> stamp;  ///< of the file, so that a word which was put back too counts as lost
  };

  Stored& stored() const { return *reinterpret_cast<Stored*>(memory_.bytes().data()); }

  std::string name_;
  live::Descriptor file_;
  live::Mapping memory_;
};

}  // namespace ranpool::daemon
