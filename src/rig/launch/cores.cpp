#include "rig/launch/cores.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <sstream>

namespace ranpool::rig {
namespace {

std::map<int, std::int64_t> idle_ticks() {
  std::map<int, std::int64_t> ticks;
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    int cpu = 0;
    std::int64_t skipped = 0;
    std::int64_t idle = 0;
    std::istringstream(line.substr(3)) >> cpu >> skipped >> skipped >> skipped >> idle;
    ticks[cpu] = idle;
  }
  return ticks;
}

constexpr int kMostlyIdle = 2;

// The CPUs, each after how many whole thirds of a short time it was idle. Among equals the highest comes
// first, since the lowest serve most interrupts.
std::vector<std::pair<std::int64_t, int>> idlest_first(const std::vector<int>& cpus) {
  // A tick is 10 ms, so a shorter look would tell nothing.
  constexpr int kTicks = 10;
  std::map<int, std::int64_t> before = idle_ticks();
  live::sleep_for(kTicks * live::kWallSecond / 100);
  std::map<int, std::int64_t> after = idle_ticks();
  std::vector<std::pair<std::int64_t, int>> ranked;
  ranked.reserve(cpus.size());
  for (const int cpu : cpus) {
    ranked.emplace_back(std::min<std::int64_t>(kMostlyIdle, (after[cpu] - before[cpu]) * 3 / kTicks), cpu);
  }
  std::ranges::sort(ranked, std::greater{});
  return ranked;
}

std::optional<live::Descriptor> claim(int cpu) {
  live::Descriptor name(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{AF_UNIX, {}};
  fmt::format_to(&address.sun_path[1], "ranpool-cpu-{}", cpu);
  if (bind(name.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return {};
  return name;
}

std::optional<double> quota_of(const std::filesystem::path& group) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? std::optional(quota / period) : std::nullopt;
}

}  // namespace

std::optional<double> cpu_quota(const std::filesystem::path& root) {
  std::optional<double> least;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    // Up to the top, which in a container may be where its own group is mounted.
    for (std::filesystem::path group = path;; group = group.parent_path()) {
      const auto quota =
          quota_of(root / "sys/fs/cgroup" / (controllers.empty() ? "" : "cpu") / group.relative_path());
      if (quota) least = std::min(*quota, least.value_or(*quota));
      if (!group.has_relative_path()) break;
    }
  }
  return least;
}

int usable_cores() {
  const auto cores = static_cast<double>(live::allowed_cpus().size());
  return static_cast<int>(std::clamp(cpu_quota().value_or(cores), 1.0, cores));
}

CoreClaim::CoreClaim(int wanted) {
  if (wanted == 0) return;
  for (const auto& [idleness, cpu] : idlest_first(live::allowed_cpus())) {
    if (std::optional<live::Descriptor> name = claim(cpu)) {
      cpus_.push_back(cpu);
      if (idleness == kMostlyIdle) ++idle_;
      names_.emplace(cpu, std::move(*name));
    }
    if (std::ssize(cpus_) == wanted) return;
  }
}

void CoreClaim::keep_idle(std::size_t least) {
  keep({cpus_.begin(),
        cpus_.begin() + static_cast<std::ptrdiff_t>(std::min(cpus_.size(), std::max(idle_, least)))});
}

void CoreClaim::keep(std::vector<int> cpus) {
  cpus_ = std::move(cpus);
  std::erase_if(names_, [this](const auto& name) { return std::ranges::count(cpus_, name.first) == 0; });
}

}  // namespace ranpool::rig
