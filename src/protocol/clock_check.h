#pragma once

#include <optional>
#include <vector>

#include "protocol/outbox.h"

namespace ranpool::protocol {

/// Keeps this node's clock at the pool's time, and answers when others ask for it.
///
/// The pool's time never goes back, so the host's clock is only an adviser. A node follows a step of it that
/// is small or ends near the node's own time, and runs on through any other. A node that starts with its
/// clock unset takes the time of peers that have one. If none has, a site takes the median of the hosts'.
///
/// Only sites are tied to the air. So a server or an upper node follows its sites, while a site keeps to its
/// host's clock whenever that is near its servers' time. One round trip gives two bounds on the offset that
/// hold whatever the delays, and a step needs most of the bounds to exclude 0: a queue, a replay or one wrong
/// site moves nothing.
///
/// Going back means standing still, so among clocks that are far apart the later one wins. A server or an
/// upper node is believed alone, since it has the master key. A site is not, and `is_upheld` is the one vote
/// that its word must pass. A site that is far ahead with nobody's support stands still until the pool is
/// there.
///
/// A pool that runs far from its hosts' time has that on each node's disk, as a node::LastLead. After a
/// reboot this bounds what one site may say, and keeps the hosts from advising a time that the pool has had.
class ClockCheck {
 public:
  /// Between two rounds, but for those of a site that is at ease.
  static constexpr Nanos kPeriod = millis(20);
  /// Clocks that differ by no more than this are *near*. It is also the longest step back, since the node
  /// stands still for as long, and notices no silence meanwhile.
  static constexpr Nanos kNear = millis(20);
  /// No one host's steps take a node this far from its peers, and it can stand still for as long in good
  /// time.
  static constexpr Nanos kFar = 3 * kNear;
  /// How long most hosts must agree on a later time before the pool jumps to it, which cannot be undone.
  static constexpr Nanos kPatience = millis(1000);

  static std::optional<node::LastLead> lead_to_save(Nanos lead, Nanos until) {
    return std::abs(lead) <= kNear ? std::nullopt : std::optional(node::LastLead{lead, until});
  }

  /// An upper node that `may_serve_any` site asks the others too while its own are silent.
  explicit ClockCheck(Context& context, bool may_serve_any = false);
  void grow(bool may_serve_any = false);

  /// Once a slot. Of a server's shards, only the first.
  void tick();
  /// Whether it was a good datagram of pings or pongs, which travel alone.
  bool on_datagram(const node::Datagram& datagram);
  /// For any datagram from a node that is seldom asked, or never. It may be a replay, so its sender is only
  /// asked.
  void overhear(const node::Datagram& datagram) {
    if (has_no_say(datagram.envelope.from)) return;
    if (wants_second_ && datagram.envelope.from.kind() != NodeKind::kSite) [[unlikely]]
      consider_as_second(datagram.envelope.from);
    const Nanos sent = datagram.envelope.sent;
    if (std::abs(sent - datagram.arrived) > kNear && node::AirClock::is_set(sent)) [[unlikely]]
      (datagram.envelope.from.kind() == NodeKind::kSite ? strange_site_ : stranger_) = datagram.envelope.from;
  }
  /// How late it may be at this instant. A host's clock that is stepped ahead may be making up for a pause
  /// that no other clock of its machine saw, so it is believed until peers have said otherwise.
  Nanos latest_time() const;

 private:
  static constexpr std::size_t kWitnesses = 5;
  static constexpr int kRoundsUntilAbsent = 4;
  struct Witness {
    NodeId id;
    /// How far its clock is ahead of this node's, at least and at most.
    Nanos least = kLongAgo;
    Nanos most = kNever;
    bool is_set = false;
    Pong said = {};
    int rounds_silent = 0;  ///< in which neither it nor any before it in this place had the time

    /// One lost answer must not leave the decision to a wrong clock, but a spare or a dead node has no say.
    bool has_vote() const { return is_set || rounds_silent < kRoundsUntilAbsent; }
    bool has_answered() const { return most != kNever; }
    Nanos doubt() const { return most - least; }
    Nanos lead() const { return least + doubt() / 2; }
    Nanos host_lead() const { return lead() + said.host_lead; }
  };

  /// A DU has its site's vote, and no second one.
  bool has_no_say(NodeId node) const { return context_.settings.is_in_du(node) && !is_site_; }
  bool is_set() const;
  Slot period() const;
  template <typename Entry>
  void send(NodeId to, const Entry& entry);
  void add_other_sites();
  void ask();
  void call_other_sites();
  void on_pong(const node::Datagram& datagram, const Pong& pong);
  void note(const Witness& answer);
  bool has_long_been_unset() const { return rounds_unset_ * slot_start(wait_ticks_) >= kPatience; }
  bool is_asking_about_pause() const;
  void rule_out_pause();

  // These return whether they moved the clock.
  bool watch_host();
  bool take_the_time();
  bool return_to_host();
  bool follow_majority();
  Nanos lead_of_all_hosts() const;
  bool join(Nanos lead);
  bool step(Nanos by);

  /// Over the witnesses that have the time.
  template <typename Value>
  std::optional<Nanos> median_of_set(Value value) const;
  std::size_t voters() const;
  bool hosts_agree() const;
  /// Whether this node may move that far on what its witnesses have said in this round.
  bool is_upheld(Nanos lead) const;
  bool is_only_site(NodeId site) const;
  /// How far ahead of this node's clock its host's is, or the time that it advises while the clock is unset.
  Nanos advised_lead();
  /// For a server or an upper node that has no time.
  std::optional<Nanos> lead_by_sites();
  /// For a site, while nobody has the time.
  std::optional<Nanos> lead_by_hosts();
  void consider_as_second(NodeId node);

  Context& context_;
  bool is_site_;
  std::vector<NodeId> peers_;
  std::size_t own_peers_;  ///< which come first
  std::vector<Witness> witnesses_;
  // Whose clocks seemed not near, to be asked in the next round. No site can displace the first.
  NodeId stranger_;
  NodeId strange_site_;
  std::optional<Nanos> office_lead_;  ///< what another server or upper node has told this one, while unset
  /// Another server or upper node, which is asked while the sites' word does not pass the vote.
  Witness second_;
  NodeId next_second_;
  bool wants_second_ = false;
  std::size_t next_peer_ = 0;
  std::size_t next_called_ = 0;
  Outbox outbox_;
  Slot wait_ticks_;
  Slot ticks_;
  Nanos asked_ = kNever;
  Nanos host_lead_ = kNever;  ///< as of the last look or step
  Nanos maybe_paused_ = 0;    ///< the host's steps ahead that were neither followed nor ruled out
  Nanos stepped_at_ = kLongAgo;
  Nanos stepped_by_ = 0;         ///< then, which the clock shows only in the next turn
  Nanos last_lead_ = 0;          ///< of the majority, in the last round that had one
  bool has_taken_time_ = false;  ///< which shows only in the next turn
  std::optional<node::LastLead> saved_ = context_.host.last_lead();
  Nanos unset_since_ = kNever;
  std::int64_t rounds_unset_ = 0;
  std::int64_t rounds_answered_ = 0;  ///< of those, by anybody
  int uneasy_rounds_ = 0;
  int rounds_hosts_agreed_ = 0;
  int rounds_far_ahead_ = 0;
};

}  // namespace ranpool::protocol
