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

std::vector<int> idlest_first(std::vector<int> cpus, bool idle_only) {
  // A tick is 10 ms, so a shorter look would tell nothing.
  constexpr int kTicks = 10;
  std::map<int, std::int64_t> before = idle_ticks();
  live::sleep_for(kTicks * live::kWallSecond / 100);
  std::map<int, std::int64_t> after = idle_ticks();
  // Coarse, so that a tick's rounding does not scatter a server's cores.
  const auto idle_thirds = [&](int cpu) {
    return std::min<std::int64_t>(2, (after[cpu] - before[cpu]) * 3 / kTicks);
  };
  if (idle_only) std::erase_if(cpus, [&](int cpu) { return idle_thirds(cpu) < 2; });
  // Among equals the highest, since the lowest serve most interrupts.
  std::ranges::sort(cpus, std::greater{}, [&](int cpu) { return std::pair(idle_thirds(cpu), cpu); });
  return cpus;
}

std::optional<live::Descriptor> claim(int cpu) {
  live::Descriptor name(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{AF_UNIX, {}};
  fmt::format_to(&address.sun_path[1], "ranpool-cpu-{}", cpu);
  if (bind(name.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return {};
  return name;
}

}  // namespace

int usable_cores() {
  const auto cores = static_cast<int>(live::allowed_cpus().size());
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (!(std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) || period <= 0) return cores;
  return static_cast<int>(std::clamp<std::int64_t>(quota / period, 1, cores));
}

CoreClaim::CoreClaim(int wanted, bool idle_only) {
  if (wanted == 0) return;
  for (const int cpu : idlest_first(live::allowed_cpus(), idle_only)) {
    if (std::optional<live::Descriptor> name = claim(cpu)) {
      cpus_.push_back(cpu);
      names_.push_back(std::move(*name));
    }
  }
  keep(wanted);
}

void CoreClaim::keep(std::size_t count) {
  cpus_.resize(std::min(count, cpus_.size()));
  names_.resize(cpus_.size());
}

}  // namespace ranpool::rig
