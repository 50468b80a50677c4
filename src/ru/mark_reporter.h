#pragma once

#include <optional>
#include <vector>

#include "protocol/outbox.h"
#include "ru/site_view.h"
#include "ru/turnover.h"

namespace ranpool::ru {

/// A site whose memory is in doubt serves nobody, and only waits until all below its marks is safe.
enum class Standing : std::uint8_t { kAsking, kHandingOver, kJoined };

/// Tells the upper node how far each user is acknowledged, and learns how far it is safe. Marks come from the
/// devices, which outlive the radio unit, and repeat until the upper node's present life has echoed them.
/// Those of users that have left repeat until it has ended them, and those at a given-up block until the gap
/// is safe. Admission books no room for repeats, so long lists of them take turns, and what has been echoed
/// and only waits for a sync is repeated seldom.
class MarkReporter {
 public:
  MarkReporter(protocol::Context& context, Mac& mac, KeptSamples& kept, SiteView& view);

  void on_ack(const protocol::BlockId& block);
  /// For any datagram from the upper node.
  void on_upper(const node::Envelope& envelope);
  /// These return whether the message was good.
  bool on_echo(const protocol::BlockId& mark);
  void on_echo(const protocol::Overtaken& overtaken) { std::erase(overtaken_, overtaken.block); }
  /// At the start of a generation, it also makes the place vacant.
  bool on_safe(const protocol::BlockId& safe);

  const Turnover& turnover() const { return turnover_; }
  Seq safe(UserId user) const { return users_[user - first_user_].safe; }
  /// Whether the application has synced every block that is below a mark.
  bool is_all_safe() const { return unsafe_users_ == 0; }
  /// Once a slot. A site that is asking cannot trust its marks yet, and names only its pair.
  void report(Slot slot, protocol::Pair pair, Standing standing, std::uint32_t awaits);

 private:
  struct User {
    Seq echoed = 0;
    Seq safe = 0;
    Seq acked = 0;               ///< one more than the highest number that this start has had an ACK for
    std::optional<Seq> left_at;  ///< the mark of its place's last Leave
    bool is_leave_echoed = false;
    bool listed = false;
    bool due = false;  ///< its mark has moved since it was last sent, or has its turn
    bool unsafe = false;
    bool stalled = false;  ///< it waited for a sync at the last sweep, and has heard nothing since
    bool swept = false;    ///< that sweep asked about it
  };

  void on_mark_moved(UserId user);
  void list(UserId user);
  void list_all();
  void update_safety(UserId id);
  void sweep();
  /// Asks again about up to `left` users that are `unsafe`, or are not, from `next` on.
  void sweep_those(bool unsafe, std::size_t& next, std::size_t left);
  void report_marks();
  bool has_echoed_leave(UserId id) const;
  void report_leaves();
  /// Calls `repeat` for those whose turn it is, from `next` on.
  template <typename Users, typename Repeat>
  void take_turns(const Users& users, std::size_t& next, Repeat repeat);

  protocol::Context& context_;
  Mac& mac_;
  KeptSamples& kept_;
  SiteView& view_;
  Turnover turnover_;
  protocol::Outbox outbox_;
  UserId first_user_;
  std::vector<User> users_;
  std::vector<UserId> unechoed_;
  std::vector<UserId> leaving_;  ///< those whose Leave takes turns in this report
  std::int64_t unsafe_users_ = 0;
  std::size_t answered_ = 0;  ///< of those that the last sweep asked about
  std::vector<protocol::BlockId> overtaken_;
  Boot upper_ = 0;
  bool news_ = false;
  Slot reports_ = 0;
  Slot upper_heard_ = 0;  ///< `reports_` at the time
  std::size_t next_mark_ = 0;
  std::size_t next_given_up_ = 0;
  std::size_t next_leave_ = 0;
  std::size_t next_unsafe_ = 0;
  std::size_t next_unvacated_ = 0;
  protocol::PairNotice notice_{.slot = slot_at(kLongAgo), .pair = {}};
};

}  // namespace ranpool::ru
