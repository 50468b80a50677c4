#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "live/system.h"

namespace ranpool::rig {

/// In cores: the least quota of this process's cgroups, version 1 or 2, and of those above them.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");
/// How many cores this process can use at once: its affinity set, or its cgroup's quota if that is less.
int usable_cores();

/// CPUs that no other run on this machine polls on, for as long as this lives. A claim is a name in the
/// kernel's abstract socket space, so it goes with its process, however that ends, and leaves no file.
class CoreClaim {
 public:
  /// Up to `wanted` CPUs of the affinity set, the idlest first.
  explicit CoreClaim(int wanted);

  const std::vector<int>& cpus() const { return cpus_; }
  /// Gives back all others.
  void keep(std::vector<int> cpus);
  /// Gives back those that other programs were using, as far as `least` are left.
  void keep_idle(std::size_t least);

 private:
  std::vector<int> cpus_;
  std::size_t idle_ = 0;
  std::map<int, live::Descriptor> names_;
};

}  // namespace ranpool::rig
