#pragma once

#include <vector>

#include "live/system.h"

namespace ranpool::rig {

/// How many cores this process can use at once: its affinity set, or its cgroup's quota if that is less.
int usable_cores();

/// CPUs that no other run on this machine polls on, for as long as this lives. A claim is a name in the
/// kernel's abstract socket space, so it goes with its process, however that ends, and leaves no file.
class CoreClaim {
 public:
  /// Up to `wanted` CPUs of the affinity set, the idlest first. With `idle_only`, none that is busy now.
  explicit CoreClaim(int wanted, bool idle_only = false);

  const std::vector<int>& cpus() const { return cpus_; }
  /// Gives back all but the first `count`.
  void keep(std::size_t count);

 private:
  std::vector<int> cpus_;
  std::vector<live::Descriptor> names_;
};

}  // namespace ranpool::rig
