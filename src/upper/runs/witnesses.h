#pragma once

#include <set>
#include <span>

#include "upper/boots.h"

namespace ranpool::upper {

/// The one judge of whether enough servers can vouch for a site's blocks. Each acknowledged one that the
/// application lacks had holders in two domains of the roll. A server is a *witness* while it is in the
/// roll's boot and has not been replaced. So one of them still has the block, unless the others span two
/// domains.
class Witnesses {
 public:
  using Servers = std::vector<NodeId>;

  /// All are.
  explicit Witnesses(const protocol::Context& context) : context_(&context) {}
  /// By the answers to a question. `heard` is each server's boot, or 0 if it is silent.
  Witnesses(const protocol::Context& context, std::span<const BootTag> roll, const Boots& boots,
            std::span<const BootTag> heard);
  /// By what has been heard lately, with no question.
  Witnesses(const protocol::Context& context, std::span<const BootTag> roll, const Boots& boots);

  /// Even if those are left out.
  bool are_enough(const Servers& without = {}) const {
    return !span_two_domains({&silent_, &restarted_, &without});
  }
  /// Whether they would be if all that are silent answered from the roll's boots.
  bool may_become_enough() const { return !span_two_domains({&restarted_}); }
  bool has_silent() const { return !silent_.empty(); }
  bool has_restarted() const { return !restarted_.empty(); }
  /// Whether an ACK could rest on silent servers alone, beyond a cut. With `former_hosts`, also on those
  /// whose place a new host has taken.
  bool may_miss_acks(bool former_hosts) const;
  /// As node::Turn::unheard. A ledger that `is_behind` may have taken its roll from the new hosts, and
  /// `at_start` are as an inquiry without proof found them.
  static std::set<int> most_unheard(const protocol::Context& context, std::span<const BootTag> roll,
                                    const Boots& boots, bool is_behind, const Witnesses& at_start);

  /// For the log.
  std::string describe() const;

 private:
  void add(int server, BootTag rolled, BootTag heard, const Boots& boots);
  bool span_two_domains(std::initializer_list<const Servers*> lists) const;
  bool had_another_host(NodeId server) const {
    return !context_->host.known_map().retired_of(server).empty();
  }

  const protocol::Context* context_;
  Servers restarted_;  ///< or replaced
  Servers silent_;
};

std::string names_of(const Witnesses::Servers& servers);

}  // namespace ranpool::upper
