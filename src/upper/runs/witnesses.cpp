#include "upper/runs/witnesses.h"

#include <fmt/format.h>

#include "protocol/spread.h"

namespace ranpool::upper {
namespace {

bool is_silent(const Boots& boots, int server) {
  return boots.silence_of(server) >
         (boots.of(server) == 0 ? protocol::Silence::kServer : protocol::Silence::kWitness);
}

}  // namespace

Witnesses::Witnesses(const protocol::Context& context, std::span<const BootTag> roll, const Boots& boots,
                     std::span<const BootTag> heard)
    : context_(&context) {
  for (int server = 0; server < std::ssize(heard); ++server) add(server, roll[server], heard[server], boots);
}

Witnesses::Witnesses(const protocol::Context& context, std::span<const BootTag> roll, const Boots& boots)
    : context_(&context) {
  for (int server = 0; server < std::ssize(roll); ++server) {
    const BootTag boot = boots.of(server);
    const bool has_restarted = boot != 0 && boot != roll[server];
    add(server, roll[server], has_restarted ? boot : is_silent(boots, server) ? 0 : roll[server], boots);
  }
}

void Witnesses::add(int server, BootTag rolled, BootTag heard, const Boots& boots) {
  if (boots.may_hold(server, rolled) && (heard != rolled || boots.is_retired(server)))
    (heard == 0 ? silent_ : restarted_).push_back(NodeId::server(server));
}

bool Witnesses::span_two_domains(std::initializer_list<const Servers*> lists) const {
  protocol::Spread spread(context_->settings);
  for (const Servers* servers : lists) {
    for (const NodeId server : *servers) spread.add(server);
  }
  return spread.has_two_domains();
}

bool Witnesses::may_miss_acks(bool former_hosts) const {
  Servers replaced = restarted_;
  std::erase_if(replaced, [&](NodeId server) { return !former_hosts || !had_another_host(server); });
  return span_two_domains({&silent_, &replaced});
}

// An old upper node counts by an old map, so only a server that every map has had in service is counted
// against the unheard.
std::set<int> Witnesses::most_unheard(const protocol::Context& context, std::span<const BootTag> roll,
                                      const Boots& boots, bool is_behind, const Witnesses& at_start) {
  Witnesses found(context);
  std::set<int> unheard;
  int others = 0;
  for (int index = 0; index < boots.servers(); ++index) {
    const NodeId server = NodeId::server(index);
    // Boots has no map before its first tick.
    if ((boots.is_idle(index) || boots.now() == 0) && !boots.may_hold(index, roll[index])) continue;
    const bool is_replaced = (is_behind || boots.of(index) != roll[index]) && found.had_another_host(server);
    const bool was_silent = boots.of(index) == 0 && std::ranges::count(at_start.silent_, server) > 0;
    if (is_replaced || was_silent || is_silent(boots, index)) {
      unheard.insert(index);
      found.silent_.push_back(server);
    } else if (boots.members().of(server) == node::Members::Term{}) {
      ++others;
    }
  }
  return !found.are_enough() && std::ssize(unheard) > others ? unheard : std::set<int>{};
}

std::string Witnesses::describe() const {
  return fmt::format("Awaited: {}. Restarted: {}.", names_of(silent_), names_of(restarted_));
}

std::string names_of(const Witnesses::Servers& servers) {
  std::vector<std::string> names;
  std::ranges::transform(servers, std::back_inserter(names), &NodeId::name);
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace ranpool::upper
