#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <span>
#include <utility>

#include "protocol/settings.h"

namespace ranpool::upper {

/// In which order a site's groups have its own link for a downlink slot. It is that in which a server takes a
/// whole site's carriers: those that have waited longest, and then the smallest.
class GroupOrder {
 public:
  static constexpr int kMost = protocol::Settings::kMaxCarriersPerSite;
  struct Turn {
    int group = 0;
    int carriers = 0;  ///< with data
    std::int64_t bytes = 0;
    std::int64_t ahead = 0;  ///< those of the groups before it, and after it
    std::int64_t behind = 0;
  };

  /// `link_bytes` is by carrier.
  boost::container::static_vector<Turn, kMost> of(const protocol::Settings& settings, int site,
                                                  std::span<const std::int64_t> link_bytes) {
    boost::container::static_vector<Turn, kMost> turns;
    for (int group = 0; group < settings.groups_of(site); ++group) turns.push_back({group});
    std::int64_t behind = 0;
    for (int index = 0; index < settings.cells_of(site); ++index) {
      Turn& turn = turns[settings.group_of(site, index)];
      turn.carriers += link_bytes[index] > 0 ? 1 : 0;
      turn.bytes += link_bytes[index];
      behind += link_bytes[index];
    }
    std::ranges::sort(turns, {}, [&](const Turn& turn) {
      return std::tuple(-waited_[turn.group], turn.bytes / std::max(turn.carriers, 1), turn.group);
    });
    std::int64_t ahead = 0;
    for (Turn& turn : turns) {
      turn.ahead = std::exchange(ahead, ahead + turn.bytes);
      turn.behind = behind -= turn.bytes;
      const bool fits = turn.ahead == 0 || 8.0 * static_cast<double>(ahead) <= settings.site_gbps * kSlotTime;
      if (turn.bytes > 0) waited_[turn.group] = fits ? 0 : waited_[turn.group] + 1;
    }
    return turns;
  }

 private:
  std::array<int, kMost> waited_{};  ///< slots in a row that the link had no room for
};

}  // namespace ranpool::upper
