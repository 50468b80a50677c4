#include "rig/gather/clock_offsets.h"

#include <algorithm>
#include <set>

#include "protocol/clock_check.h"
#include "rig/network/network.h"

namespace ranpool::rig {

ClockOffsets::ClockOffsets(std::span<const ProcessFacts> processes, Nanos fibre_delay) {
  // Histories are dated by the hosts' own clocks, so corrections are taken back out of the delays.
  std::map<Clock, Nanos> corrections;
  for (const ProcessFacts& process : processes) {
    corrections[{process.nodes.front(), process.life}] = process.correction.most;
    for (const NodeId node : process.nodes) first_of_process_[node] = process.nodes.front();
  }
  if (!first_of_process_.contains(NodeId::the_switch())) fibre_delay = 0;
  Delays delays;
  for (const ProcessFacts& process : processes) {
    for (const live::Senders::Heard& heard : process.heard) {
      const auto sender = first_of_process_.find(heard.sender);
      if (sender == first_of_process_.end()) continue;
      auto& by_sender = delays[{process.nodes.front(), process.life}];
      Nanos& least = by_sender.try_emplace({sender->second, heard.life}, kNever).first->second;
      const Nanos known = crosses_fronthaul(heard.sender, process.nodes.front()) ? fibre_delay : 0;
      least = std::min(least, heard.least_delay + corrections[{sender->second, heard.life}] - known);
    }
  }

  // Lives that never overlapped, as after a trial start or a power cut, form groups that heard nothing of
  // each other. The largest gives the run's clock.
  std::vector<Offsets> groups;
  for (const auto& [clock, heard] : delays) {
    if (std::ranges::none_of(groups,
                             [&clock = clock](const Offsets& group) { return group.contains(clock); }))
      groups.push_back(relative_to(clock, delays));
  }
  std::ranges::stable_sort(groups, std::greater{}, &Offsets::size);
  for (const Offsets& group : groups) join(group);
  // That clock's host may have started far from the pool's time, by which the slots are numbered.
  for (const ProcessFacts& process : processes) {
    const auto own = offsets_.find({process.nodes.front(), process.life});
    if (own == offsets_.end() || own->second.offset != 0 || own->second.doubt != 0) continue;
    if (std::abs(process.correction.last) > protocol::ClockCheck::kNear) {
      for (auto& [clock, found] : offsets_) found.offset -= process.correction.last;
    }
    break;
  }
  keep_arrivals_after_sending(NodeKind::kServer, NodeKind::kSite, processes, delays);
  keep_arrivals_after_sending(NodeKind::kSite, NodeKind::kUpper, processes, delays);
}

void ClockOffsets::keep_arrivals_after_sending(NodeKind from, NodeKind to,
                                               std::span<const ProcessFacts> processes,
                                               const Delays& delays) {
  const auto delay = [&](const ProcessFacts& sender, const ProcessFacts& receiver) -> std::optional<Nanos> {
    const auto heard = delays.find({receiver.nodes.front(), receiver.life});
    if (heard == delays.end()) return std::nullopt;
    const auto least = heard->second.find({sender.nodes.front(), sender.life});
    return least == heard->second.end() ? std::nullopt : std::optional(least->second);
  };
  for (const ProcessFacts& receiver : processes) {
    const NodeId node = receiver.nodes.front();
    const std::optional<ClockOffset> own = of(node, receiver.life);
    if (node.kind() != to || !own) continue;
    Nanos most = own->offset;
    for (const ProcessFacts& sender : processes) {
      if (sender.nodes.front().kind() != from) continue;
      const std::optional<ClockOffset> its = of(sender.nodes.front(), sender.life);
      const std::optional<Nanos> inward = delay(sender, receiver);
      if (!its || !inward) continue;
      // A life that began later may have heard the sender only after its steps back, but no round trip is
      // negative.
      Nanos step = receiver.started > std::max<Nanos>(sender.started, 0)
                       ? sender.correction.most - sender.correction.last
                       : 0;
      if (const std::optional<Nanos> outward = delay(receiver, sender))
        step = std::min(step, *inward + *outward);
      most = std::min(most, its->offset + *inward - std::max<Nanos>(step, 0));
    }
    if (most < own->offset) offsets_[{node, receiver.life}] = {node, receiver.life, most, own->doubt};
  }
}

// Dijkstra's search, for the chains of round trips that leave the least doubt.
ClockOffsets::Offsets ClockOffsets::relative_to(Clock reference, const Delays& delays) {
  Offsets offsets = {{reference, {reference.first, reference.second, 0, 0}}};
  std::set<std::pair<Nanos, Clock>> frontier = {{0, reference}};
  while (!frontier.empty()) {
    const Clock here = frontier.extract(frontier.begin()).value().second;
    const ClockOffset known = offsets.at(here);
    for (const auto& [there, inward] : delays.at(here)) {
      if (!delays.contains(there) || !delays.at(there).contains(here)) continue;
      const Nanos outward = delays.at(there).at(here);
      // A round trip below zero means that the clocks drifted by that much during the run.
      const ClockOffset found{there.first, there.second, known.offset + (outward - inward) / 2,
                              known.doubt + std::abs(outward + inward) / 2};
      const auto [entry, is_new] = offsets.try_emplace(there, found);
      if (!is_new && entry->second.doubt <= found.doubt) continue;
      entry->second = found;
      frontier.emplace(found.doubt, there);
    }
  }
  return offsets;
}

// Through a process that is known from another of its lives, whose host's clock is taken to have stayed.
void ClockOffsets::join(const Offsets& group) {
  std::optional<ClockOffset> shift;
  if (offsets_.empty()) shift.emplace();
  for (const auto& [clock, within] : group) {
    if (const std::optional<ClockOffset> known = of(clock.first, clock.second); known && !shift)
      shift = {.offset = known->offset - within.offset, .doubt = known->doubt + within.doubt};
  }
  if (!shift) return;
  for (const auto& [clock, within] : group)
    offsets_[clock] = {within.node, within.life, within.offset + shift->offset, within.doubt + shift->doubt};
}

std::optional<ClockOffset> ClockOffsets::of(NodeId node, Life life) const {
  const auto process = first_of_process_.find(node);
  if (process == first_of_process_.end()) return std::nullopt;
  const auto later = offsets_.lower_bound({process->second, life});
  if (later != offsets_.end() && later->second.node == process->second) return later->second;
  if (later != offsets_.begin() && std::prev(later)->second.node == process->second) {
    return std::prev(later)->second;
  }
  return std::nullopt;
}

std::vector<ClockOffset> ClockOffsets::all() const {
  std::vector<ClockOffset> list;
  for (const auto& entry : offsets_) list.push_back(entry.second);
  return list;
}

}  // namespace ranpool::rig
