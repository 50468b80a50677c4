#include "daemon/lead_keeper.h"

#include <fmt/core.h>

#include <fstream>

#include "base/shortage.h"
#include "live/durable_file.h"
#include "protocol/clock_check.h"

namespace ranpool::daemon {
namespace {

// For how long a node may run on after its last save, if its disk is slow.
constexpr live::WallNanos kMargin = 5 * live::kWallSecond;

}  // namespace

LeadKeeper::LeadKeeper(const std::filesystem::path& folder, NodeId node, live::WallNanos epoch)
    : file_(folder / (node.name() + ".lead")), epoch_(epoch) {}

std::optional<node::LastLead> LeadKeeper::read() const {
  std::ifstream in(file_);
  if (!in) throw_if_shortage(file_.native());
  node::LastLead saved;
  live::WallNanos epoch = 0;
  const auto is_time = [](Nanos time) { return time > kLongAgo && time < kNever; };
  if (in >> saved.lead >> saved.until >> epoch && epoch == epoch_ && is_time(saved.lead) &&
      is_time(saved.until))
    return saved;
  return std::nullopt;
}

void LeadKeeper::save(const node::AirClock& clock, const live::Timebase& timebase) const {
  const live::Instant now = live::read_clocks();
  const Nanos time = clock.at(timebase.steady(now));
  if (!node::AirClock::is_set(time)) return;
  const auto saved = protocol::ClockCheck::lead_to_save(time - timebase.at(now.wall) - timebase.host_lead(),
                                                        time + timebase.steady({.monotonic = kMargin}));
  if (saved) {
    live::replace_file(file_, fmt::format("{} {} {}\n", saved->lead, saved->until, epoch_));
  } else if (std::error_code unknown; exists(file_, unknown)) {
    remove(file_);
  }
}

}  // namespace ranpool::daemon
