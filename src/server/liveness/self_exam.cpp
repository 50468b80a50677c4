#include "server/liveness/self_exam.h"

#include <algorithm>
#include <utility>

namespace ranpool::server {
namespace {

using protocol::Presence;

// More Hellos in a row are a cut or a silence, which has its own rule.
constexpr int kLongestGap = 3;
// A link is bad if it loses this many more than a multiple of what the peer's best other link does.
constexpr int kMargin = 12;
constexpr int kMultiple = 3;
// No load delays the heartbeats this long, since every core prefers them to all else.
constexpr Nanos kShortestStall = micros(350);
// One stall counts for no more, however long it is.
constexpr Nanos kLongestStall = millis(2);
constexpr int kTimePerStalledTime = 3;
constexpr Nanos kSickArrears = millis(5);

}  // namespace

void SelfExam::on_turn(Nanos now, Nanos due) {
  const Nanos late = now - due >= kShortestStall ? now - due : 0;
  const Nanos ran = std::clamp<Nanos>(now - late - std::exchange(last_turn_, now), 0, kLongestStall);
  const Nanos stalled = std::min(late, kLongestStall);
  arrears_ =
      std::clamp<Nanos>(arrears_ + stalled - (ran + stalled) / kTimePerStalledTime, 0, 2 * kSickArrears);
}

void SelfExam::on_hello(NodeId from, const protocol::Hello& hello) {
  Link& link = links_[from.index()];
  const int ahead = static_cast<std::uint8_t>(hello.number - link.newest.value_or(hello.number - 1));
  if (const int behind = (UINT8_MAX + 1 - ahead) % (UINT8_MAX + 1); behind < 4 * kLongestGap) {
    link.missing.reset(behind);
    return;
  }
  const int skipped = ahead - 1 <= kLongestGap ? ahead - 1 : 0;
  link.missing <<= skipped + 1;
  for (int back = 1; back <= skipped; ++back) link.missing.set(back);
  link.newest = hello.number;
  link.told = hello;
}

void SelfExam::fill(NodeId to, protocol::Hello& hello) {
  Link& link = links_[to.index()];
  hello.number = ++link.sent;
  hello.lost = static_cast<std::uint8_t>(link.missing.count());
  hello.usually_lost = static_cast<std::uint8_t>(to == best_ ? next_least_lost_ : least_lost_);
  hello.stalls = arrears_ > 0;
}

std::uint8_t SelfExam::judge(std::span<const NodeId> peers) {
  least_lost_ = next_least_lost_ = UINT8_MAX;
  std::size_t bad_links = 0;
  std::size_t steady_peers = 0;
  for (const NodeId peer : peers) {
    const Link& link = links_[peer.index()];
    const int lost = link.lost();
    next_least_lost_ = std::clamp(lost, least_lost_, next_least_lost_);
    if (lost < least_lost_) std::tie(best_, least_lost_) = std::pair(peer, lost);
    bad_links += lost >= kMargin + kMultiple * link.told.usually_lost ? 1 : 0;
    steady_peers += link.told.stalls ? 0 : 1;
  }
  // One bad link does not say at which end the fault is.
  const bool loses = bad_links > std::max<std::size_t>(peers.size() / 2, 1);
  const bool stalls = arrears_ >= kSickArrears && steady_peers > peers.size() / 2;
  return (loses ? Presence::kLosesPackets : 0) | (stalls ? Presence::kStalls : 0);
}

}  // namespace ranpool::server
