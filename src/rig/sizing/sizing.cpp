#include "rig/sizing/sizing.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <vector>

namespace ranpool::rig::sizing {
namespace {

// Two copies have to be possible after the loss.
constexpr int kFewestServers = 3;
constexpr int kMostDoublings = 8;
constexpr int kManyCores = 16;
constexpr double kLinkStep = 1.02;
constexpr int kLinkSteps = 350;  // a thousandth of the rate that held

using Trier = std::function<Trial(const Size&)>;

/// The size for the least value from `low` to `high` that holds, given that `high` does.
Size least(int low, int high, const std::function<Size(int)>& size_at, const Trier& trial,
           const Options& options) {
  while (low < high) {
    const int count = std::min(options.threads, high - low);
    std::vector<std::pair<int, std::future<Trial>>> running;
    for (int i = 1; i <= count; ++i) {
      const int value = low - 1 + (high - low + 1) * i / (count + 1);
      running.emplace_back(value, std::async(std::launch::async, trial, size_at(value)));
    }
    for (auto& [value, future] : running) {
      const Trial result = future.get();
      if (options.on_trial) options.on_trial(result);
      if (value >= high) continue;
      if (result.held) {
        high = value;
      } else {
        low = value + 1;
      }
    }
  }
  return size_at(high);
}

std::optional<Size> grown(Size size, const Trier& trial, const Options& options) {
  for (int i = 0; i <= kMostDoublings; ++i) {
    const Trial result = trial(size);
    if (options.on_trial) options.on_trial(result);
    if (result.held) return size;
    if (result.short_of_link) {
      size.gbps *= 2;
    } else if (options.keep_servers || size.cores_per_server < kManyCores) {
      size.cores_per_server *= 2;
    } else {
      // A server's turns are taken one at a time, and no number of cores makes up for too few of them.
      size.servers *= 2;
    }
  }
  return std::nullopt;
}

double to_three_digits(double value) {
  const double scale = std::pow(10, std::max(0.0, 2 - std::floor(std::log10(value))));
  return std::round(value * scale) / scale;
}

}  // namespace

std::optional<Size> smallest_size(const Size& start, const Trier& trial, const Options& options) {
  const auto holding =
      grown({std::max(start.servers, kFewestServers), start.cores_per_server, start.gbps}, trial, options);
  if (!holding) return std::nullopt;
  Size size = *holding;
  size = least(
      1, size.cores_per_server,
      [size](int cores) {
        return Size{size.servers, cores, size.gbps};
      },
      trial, options);
  if (!options.keep_servers) {
    size = least(
        kFewestServers, size.servers,
        [size](int servers) {
          return Size{servers, size.cores_per_server, size.gbps};
        },
        trial, options);
  }
  const auto at_step = [size](int step) {
    const double gbps = step == 0 ? size.gbps : to_three_digits(size.gbps * std::pow(kLinkStep, step));
    return Size{size.servers, size.cores_per_server, gbps};
  };
  return least(-kLinkSteps, 0, at_step, trial, options);
}

}  // namespace ranpool::rig::sizing
