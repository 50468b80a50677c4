#pragma once

#include <span>

#include "protocol/spread.h"
#include "upper/boots.h"

namespace ranpool::upper {

/// Which servers can vouch for a site's blocks. Each acknowledged one that the application lacks had holders
/// in two domains of the roll. A server is a *witness* while it is in the roll's boot and has not been
/// replaced. So one of them still has the block, unless the others span two domains.
struct Witnesses {
  /// One that serves greets this node twice in that time.
  static constexpr Slot kUnheard = slot_at(millis(100));
  /// The same for one that this life has heard.
  static constexpr Slot kSilent = slot_at(millis(250));

  /// `heard` is each server's boot, or 0 if it is silent.
  Witnesses(const protocol::Settings& settings, std::span<const BootTag> roll, const Boots& boots,
            std::span<const BootTag> heard)
      : others(settings) {
    for (int server = 0; server < std::ssize(heard); ++server) {
      if (!boots.may_hold(server, roll[server]) ||
          (heard[server] == roll[server] && !boots.is_retired(server)))
        continue;
      (heard[server] == 0 ? silent : restarted).push_back(NodeId::server(server));
      others.add(NodeId::server(server));
    }
  }

  /// By what has been heard lately, with no question.
  static Witnesses by_greetings(const protocol::Settings& settings, std::span<const BootTag> roll,
                                const Boots& boots) {
    std::vector<BootTag> heard(roll.size());
    for (int server = 0; server < std::ssize(heard); ++server) {
      const BootTag boot = boots.of(server);
      const bool is_silent = boots.silence_of(server) > (boot == 0 ? kUnheard : kSilent);
      heard[server] = boot != 0 && boot != roll[server] ? boot : is_silent ? 0 : roll[server];
    }
    return {settings, roll, boots, heard};
  }

  bool are_enough() const { return !others.has_two_domains(); }

  /// For the log.
  std::string describe() const;

  std::vector<NodeId> restarted;  ///< or replaced
  std::vector<NodeId> silent;
  protocol::Spread others;  ///< both of those
};

std::string names_of(const std::vector<NodeId>& nodes);

}  // namespace ranpool::upper
