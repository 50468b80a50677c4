#pragma once

#include <vector>

#include "base/random.h"
#include "protocol/context.h"
#include "upper/lines.h"

namespace ranpool::upper {

/// What an upper node knows of the pool now: the map, and each server's boot. Its ticks are the time of all
/// that waits, so a stall of this node or a step of its clock makes nobody silent.
class Boots {
 public:
  /// It outlives this.
  explicit Boots(protocol::Context& context)
      : known_(context.host.known_map()), servers_(context.settings.servers) {}

  void grow(int servers) {
    servers_.resize(servers, {.is_idle = true});
    map_changes_ = UINT64_MAX;
    ++changes_;
  }

  /// A server takes a new life whenever another may have had its address, which is as bad as a restart.
  static BootTag tag_of(const node::Envelope& from) {
    return static_cast<BootTag>(kUnknownBoot + 1 + mix(from.boot, from.life) % (kDrained - kUnknownBoot - 1));
  }

  void on_heard(const node::Envelope& from) {
    Server& its = servers_[from.from.index()];
    const bool is_in_touch = now_ - std::exchange(its.heard, now_) <= kInTouch;
    const BootTag last = std::exchange(its.boot, tag_of(from));
    if (last == its.boot) return;
    ++changes_;
    its.forebear = std::exchange(its.has_handed_on, false) && is_in_touch ? last : 0;
  }
  /// By the present boot's own word. One that greets is serving again.
  void set_handed_on(NodeId server, bool has) { servers_[server.index()].has_handed_on = has; }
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
      if (was_idle == its.is_idle && !was_called) continue;
      ++changes_;
      its.drained = term.is_drained && silence_of(index) <= kInTouch ? its.boot : 0;
      if (was_idle && !its.is_idle) its.called = now_;
    }
  }

  int servers() const { return static_cast<int>(servers_.size()); }
  Slot now() const { return now_; }
  /// Moves with `of` and `is_idle`.
  std::uint64_t changes() const { return changes_; }
  const node::Members& members() const { return members_; }
  /// 0 until this life has heard the server.
  BootTag of(int server) const { return servers_[server].boot; }
  /// Drained or out, so that it may be stopped at any time.
  bool is_idle(int server) const { return servers_[server].is_idle; }
  /// In slots. A server that serves greets each upper node every 50 ms.
  Slot silence_of(int server) const { return now_ - servers_[server].heard; }
  /// The boot that the map's word on its drain is about, or 0 if this node cannot tell.
  BootTag drained_in(int server) const { return servers_[server].drained; }
  /// The boot before the present one, if it had handed on all that it held, and otherwise 0.
  BootTag forebear_of(int server) const { return servers_[server].forebear; }
  /// What a roll has of a server that has drained since it was last called into service.
  BootTag as_drained(int server) const { return servers_[server].as_drained; }
  /// Of a server that has been called back: its boot, kUnknownBoot, or 0 while it may yet be heard in time.
  BootTag returned_in(int server) const {
    const Server& its = servers_[server];
    if (now_ - its.called > kInTouch) return kUnknownBoot;
    return its.heard >= its.called ? its.boot : 0;
  }
  /// Whether a block may rest on the server that a roll has with this boot.
  bool may_hold(int server, BootTag boot) const {
    return boot != 0 && !(boot == as_drained(server) && is_idle(server));
  }
  bool has_heard_all() const {
    return std::ranges::all_of(servers_, [](const Server& its) { return its.is_idle || its.boot != 0; });
  }

 private:
  /// Too short for a server to restart, serve and drain or restart again unheard.
  static constexpr Slot kInTouch = slot_at(millis(500));
  struct Server {
    BootTag boot = 0;
    bool is_idle = false;
    Slot heard = 0;
    bool has_handed_on = false;
    BootTag forebear = 0;
    BootTag drained = 0;
    BootTag as_drained = kDrained;
    Slot called = slot_at(kLongAgo);
  };

  const node::KnownMap& known_;
  std::vector<Server> servers_;
  node::Members members_;
  std::uint64_t map_changes_ = UINT64_MAX;
  std::uint64_t changes_ = 0;
  Slot now_ = 0;
};

}  // namespace ranpool::upper
