#pragma once

#include <spdlog/common.h>

#include <string>
#include <vector>

#include "ops/watched.h"
#include "protocol/settings.h"

namespace ranpool::ops {

struct Notice {
  spdlog::level::level_enum level;
  std::string text;
};

/// Turns counters that rise into log lines. A kind of trouble is told at the first look that finds it. While
/// it lasts, the looks between two lines double, up to kLongestWait, and each line sums all nodes since the
/// last. So nothing goes uncounted, and the rate of lines depends on neither the traffic nor the node count.
class Notices {
 public:
  static constexpr int kLongestWait = 64;

  /// `settings` outlives it.
  Notices(const protocol::Settings& settings, std::vector<Watched> nodes);

  /// Call it once a second. The last look also tells what was being held back.
  std::vector<Notice> look(bool last = false);

 private:
  struct Topic {
    node::Counter counter;
    spdlog::level::level_enum level;
    std::string_view what;
    std::vector<std::int64_t> told = {};  ///< by node
    int wait = 1;
    int waited = 1;
  };

  std::string describe(Topic& topic);

  const protocol::Settings* settings_;
  std::vector<Watched> nodes_;
  std::vector<Topic> topics_;
};

}  // namespace ranpool::ops
