#pragma once

#include <vector>

#include "protocol/boot_tag.h"
#include "protocol/context.h"
#include "protocol/ledger_messages.h"
#include "upper/lines.h"

namespace ranpool::upper {

/// What an upper node knows of the pool now: the map, and each server's boot. Its ticks are the time of all
/// that waits, so a stall of this node or a step of its clock makes nobody silent.
class Boots {
 public:
  struct Drain {
    BootTag boot = 0;
    BootTag as_drained = 0;
    std::set<node::Heir> heirs = {};
  };

  /// It outlives this.
  explicit Boots(protocol::Context& context)
      : known_(context.host.known_map()), servers_(context.settings.servers) {}

  void grow(int servers) {
    servers_.resize(servers, {.is_idle = true});
    map_changes_ = UINT64_MAX;
    ++changes_;
  }

  static BootTag tag_of(const node::Envelope& from) {
    static_assert(protocol::kFirstBootTag > kUnknownBoot && protocol::kEndOfBootTags <= kDrained);
    return protocol::boot_tag(from.boot, from.life);
  }

  void on_heard(const node::Envelope& from) {
    Server& its = servers_[from.from.index()];
    its.heard = now_;
    if (std::exchange(its.boot, tag_of(from)) == tag_of(from)) return;
    ++changes_;
    restarted_ = now_;
    its.folder = 0;
  }
  /// One that has handed on greets no more, until it is called back.
  void on_greeting(NodeId server) {
    changes_ += std::exchange(servers_[server.index()].is_serving, true) ? 0 : 1;
  }
  /// The present boot's word. Returns whether it was good.
  bool on_handed_on(NodeId server, const protocol::HandedOn& said, Bytes heirs) {
    Server& its = servers_[server.index()];
    Drain drain{its.boot, kDrained | said.called};
    if (!protocol::for_each_entry<node::Heir>(heirs,
                                              [&](const node::Heir& heir) { drain.heirs.insert(heir); }))
      return false;
    its.is_serving = false;
    if (drain.boot == its.drain.boot && drain.as_drained == its.drain.as_drained) return true;
    its.drain = std::move(drain);
    ++changes_;
    return true;
  }
  void set_folder(NodeId server, node::FolderId folder) { servers_[server.index()].folder = folder; }
  /// Once a slot.
  void tick() {
    ++now_;
    if (const std::uint64_t changes = known_.changes(); std::exchange(map_changes_, changes) == changes)
      return;
    members_ = known_.members();
    for (int index = 0; index < std::ssize(servers_); ++index) {
      const node::Members::Term term = members_.of(NodeId::server(index));
      Server& its = servers_[index];
      const bool was_called = std::exchange(its.as_drained, kDrained | term.called) != its.as_drained;
      const bool was_idle = std::exchange(its.is_idle, term.is_idle());
      changes_ += was_idle != its.is_idle || was_called ? 1 : 0;
      if (term.drained.boot == 0 || its.drain.as_drained == its.as_drained) continue;
      its.drain = {term.drained.boot, its.as_drained, term.drained.heirs};
      ++changes_;
    }
  }

  int servers() const { return static_cast<int>(servers_.size()); }
  Slot now() const { return now_; }
  /// Moves with `of` and `is_idle`.
  std::uint64_t changes() const { return changes_; }
  const node::Members& members() const { return members_; }
  /// 0 until this life has heard the server.
  BootTag of(int server) const { return servers_[server].boot; }
  /// Another host has run in its place, and may have held blocks under its name.
  bool is_retired(int server) const {
    return known_.is_retired(NodeId::server(server), servers_[server].folder);
  }
  /// In slots, since any server was first heard in its boot.
  Slot since_a_restart() const { return now_ - restarted_; }
  /// Drained or out, so that it may be stopped at any time.
  bool is_idle(int server) const { return servers_[server].is_idle; }
  /// In slots. A server that serves greets each upper node every 50 ms.
  Slot silence_of(int server) const { return now_ - servers_[server].heard; }
  bool is_serving(int server) const { return servers_[server].is_serving; }
  /// The last that the server has told of.
  const Drain& drain_of(int server) const { return servers_[server].drain; }
  /// What a roll has of a server that has drained since it was last called into service.
  BootTag as_drained(int server) const { return servers_[server].as_drained; }
  /// Whether a block may rest on the server that a roll has with this boot.
  bool may_hold(int server, BootTag boot) const {
    return boot != 0 && !(boot == as_drained(server) && is_idle(server));
  }
  bool has_heard_all() const {
    return std::ranges::all_of(servers_, [](const Server& its) { return its.is_idle || its.boot != 0; });
  }

 private:
  struct Server {
    BootTag boot = 0;
    bool is_idle = false;
    Slot heard = 0;
    node::FolderId folder = 0;
    bool is_serving = false;
    Drain drain = {};
    BootTag as_drained = kDrained;
  };

  const node::KnownMap& known_;
  std::vector<Server> servers_;
  node::Members members_;
  std::uint64_t map_changes_ = UINT64_MAX;
  std::uint64_t changes_ = 0;
  Slot now_ = 0;
  Slot restarted_ = 0;
};

}  // namespace ranpool::upper
