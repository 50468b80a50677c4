#include "ops/network_watch.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/fingerprint.h"

namespace ranpool::ops {
namespace {

using live::PathProbe;
using node::Counter;
using spdlog::level::err;
using spdlog::level::info;

/// Such as "from site-0, site-1 and to server-2".
std::string ends_of(const std::vector<PathProbe::Path>& paths, PathProbe::Fault fault) {
  constexpr std::size_t kMostNames = 4;
  std::vector<std::string> parts;
  for (const auto& [word, way] : {std::pair{"from", &PathProbe::Path::from}, {"to", &PathProbe::Path::to}}) {
    std::vector<std::string> names;
    for (const PathProbe::Path& path : paths) {
      if ((path.*way & fault) != 0) names.push_back(path.peer.name());
    }
    if (const std::size_t count = names.size(); count > kMostNames) {
      names.resize(kMostNames);
      names.back() = fmt::format("{} more", count - kMostNames + 1);
    }
    if (!names.empty()) parts.push_back(fmt::format("{} {}", word, fmt::join(names, ", ")));
  }
  return fmt::to_string(fmt::join(parts, " and "));
}

std::optional<live::Card::Reading> first_reading(live::Card* card) try {
  return card != nullptr ? card->read() : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;  // the first look tells of it
}

}  // namespace

NetworkWatch::NetworkWatch(Subject subject)
    : subject_(std::move(subject)),
      card_(first_reading(subject_.card)),
      heard_(total(Counter::fresh_datagrams)),
      unusable_(total(Counter::rejected_datagrams) + total(Counter::other_vlan_frames)) {
  for (const Counter gauge :
       {Counter::link_down, Counter::narrow_paths, Counter::multicast_gaps, Counter::hears_nobody})
    subject_.counters->set(gauge, 0);
}

std::vector<Notice> NetworkWatch::look(bool running) {
  if (subject_.card != nullptr) look_at_card();
  look_at_sockets();
  rejoin_groups();
  if (subject_.probe != nullptr) {
    look_at_paths();
    look_at_strangers();
  }
  if (subject_.senders != nullptr) look_at_claims();
  listen(running);
  return std::exchange(notices_, {});
}

void NetworkWatch::look_at_card() {
  if (const std::string text = subject_.card->describe(); std::exchange(card_text_, text) != text)
    tell(info, "uses " + text);
  std::optional<live::Card::Reading> now;
  try {
    now = subject_.card->read();
    told_of_card_ = false;
  } catch (const std::system_error& error) {
    // That says nothing of the link. One that goes meanwhile shows as silence.
    if (!std::exchange(told_of_card_, true)) tell(err, error.what());
    return;
  }
  const bool down = !now || !now->has_link;
  if (change(Counter::link_down, down ? 1 : 0))
    tell(down ? err : info, down ? "its network card has no link" : "its network card has a link again");
  if (!now) return;
  // A card that was reset counts from 0 again.
  const auto rise = [](std::uint32_t from, std::uint32_t to) {
    return std::max(static_cast<std::int32_t>(to - from), 0);
  };
  if (card_) {
    subject_.counters->add_shared(Counter::card_drops, rise(card_->drops, now->drops));
    subject_.counters->add_shared(Counter::card_errors, rise(card_->errors, now->errors));
  }
  card_ = now;
}

void NetworkWatch::look_at_sockets() {
  std::int64_t overflows = 0;
  for (const live::Socket* socket : subject_.sockets)
    overflows += static_cast<std::int64_t>(socket->overflows());
  subject_.counters->add_shared(Counter::queue_overflows,
                                std::max<std::int64_t>(overflows - std::exchange(overflows_, overflows), 0));
}

void NetworkWatch::rejoin_groups() {
  try {
    bool has_joined = false;
    for (live::Socket& socket : subject_.group_sockets) has_joined |= socket.follow_interface();
    if (has_joined) tell(info, "has joined its multicast groups again, on a new interface");
    told_of_groups_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(told_of_groups_, true)) tell(err, error.what());
  }
}

void NetworkWatch::look_at_paths() {
  const std::vector<PathProbe::Path> paths = subject_.probe->faulty_paths();
  const bool may_tell = ++looks_since_paths_ >= kPatience;
  for (const PathProbe::Fault fault : {PathProbe::kNarrow, PathProbe::kNoMulticast, PathProbe::kCongested}) {
    const std::size_t count =
        std::ranges::count_if(paths, [&](const auto& path) { return ((path.from | path.to) & fault) != 0; });
    if (fault != PathProbe::kCongested)
      change(fault == PathProbe::kNarrow ? Counter::narrow_paths : Counter::multicast_gaps,
             static_cast<std::int64_t>(count));
    // Again only when their number has doubled, or all are gone.
    std::size_t& told = paths_told_[fault];
    if (!may_tell || (count == 0 ? told == 0 : count < 2 * told)) continue;
    told = count;
    looks_since_paths_ = 0;
    tell_of_paths(fault, ends_of(paths, fault));
  }
}

void NetworkWatch::tell_of_paths(PathProbe::Fault fault, const std::string& ends) {
  switch (fault) {
    case PathProbe::kNarrow:
      if (ends.empty()) return tell(info, "no path drops full packets any more");
      return tell(err, fmt::format("full packets are lost {}, and small ones arrive: a host or switch on the "
                                   "way has an MTU below fronthaul.mtu, which is {}",
                                   ends, subject_.settings->mtu));
    case PathProbe::kNoMulticast:
      if (ends.empty()) return tell(info, "no path drops multicast any more");
      return tell(
          err,
          fmt::format("multicast is lost {}, and unicast arrives: {}, or configure without --multicast", ends,
                      subject_.is_dpdk ? "let the switch pass the groups 03:..., and trust a virtual function"
                                       : "a switch with IGMP snooping needs an IGMP querier. Turn one on"));
    case PathProbe::kCongested:
      if (ends.empty()) return tell(info, "no path is congested any more");
      return tell(
          spdlog::level::warn,
          fmt::format("packets of all sizes are lost {}: a link on the way is congested or lossy", ends));
  }
}

void NetworkWatch::look_at_strangers() {
  const std::optional<PathProbe::Stranger> stranger = subject_.probe->take_stranger();
  if (!stranger) return;
  const std::string text = protocol::explain_values(*subject_.settings, stranger->settings);
  // To the odd one out, all its peers differ in the same way.
  if (std::ranges::any_of(differences_told_, [&](const auto& told) { return told.second == text; })) return;
  differences_told_[stranger->peer] = text;
  tell(err, fmt::format("{} has other settings: {}", stranger->peer.name(), text));
}

// It names no sender, since anybody can write any name.
void NetworkWatch::look_at_claims() {
  const std::uint32_t fingerprint = subject_.senders->take_claim();
  looks_until_claim_ = std::max(looks_until_claim_ - 1, 0);
  if (fingerprint == 0 || looks_until_claim_ > 0) return;
  looks_until_claim_ = Notices::kLongestWait;
  tell(spdlog::level::warn,
       "datagrams under another key claim to be from a node with other settings. If that is true, " +
           protocol::explain_fingerprint(*subject_.settings, fingerprint));
}

void NetworkWatch::listen(bool running) {
  const std::int64_t heard =
      total(Counter::fresh_datagrams) + (subject_.probe != nullptr ? subject_.probe->probes_heard() : 0);
  if (std::exchange(heard_, heard) != heard) {
    silent_looks_ = 0;
    unusable_ = total(Counter::rejected_datagrams) + total(Counter::other_vlan_frames);
    if (change(Counter::hears_nobody, 0)) tell(info, "hears other nodes again");
    return;
  }
  silent_looks_ = running ? silent_looks_ + 1 : 0;
  if (silent_looks_ < kPatience || (silent_looks_ - kPatience) % Notices::kLongestWait != 0) return;
  change(Counter::hears_nobody, 1);
  tell(err, fmt::format("hears nobody, for {} s now: {}", silent_looks_, causes_of_silence()));
}

std::string NetworkWatch::causes_of_silence() const {
  if (subject_.counters->get(Counter::link_down) != 0) return "its network card has no link";
  if (total(Counter::rejected_datagrams) + total(Counter::other_vlan_frames) > unusable_)
    return "packets arrive, but under other keys or on another VLAN";
  const std::string vlan = subject_.vlan == 0 ? "" : fmt::format(" and pass VLAN {}", subject_.vlan);
  return "are the others running? " +
         (subject_.is_dpdk
              ? fmt::format("Is --dpdk's device on their Ethernet segment{}? A virtual function needs "
                            "`trust on` and `spoofchk off`",
                            subject_.vlan == 0 ? "" : fmt::format(", with VLAN {}", subject_.vlan))
              : fmt::format("Do they have the same network.yaml? Do firewalls, routes and switches let UDP "
                            "through{}?",
                            vlan));
}

std::int64_t NetworkWatch::total(Counter counter) const {
  std::int64_t sum = 0;
  for (const node::Counters* counters : subject_.all_counters) sum += counters->get(counter);
  return sum;
}

bool NetworkWatch::change(Counter gauge, std::int64_t value) const {
  const bool differs = subject_.counters->get(gauge) != value;
  subject_.counters->set(gauge, value);
  return differs;
}

void NetworkWatch::tell(spdlog::level::level_enum level, std::string_view text) {
  notices_.push_back({level, fmt::format("{}: {}", subject_.first.name(), text)});
}

}  // namespace ranpool::ops
