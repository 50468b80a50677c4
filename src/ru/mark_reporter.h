#pragma once

#include <optional>
#include <vector>

#include "protocol/run_outbox.h"
#include "ru/site_roll.h"
#include "ru/turnover.h"

namespace ranpool::ru {

/// Tells the upper node how far each user is acknowledged, and learns how far it is safe. Marks come from the
/// devices, which outlive the radio unit, and repeat until the upper node's present life has echoed them.
/// Those of users that have left repeat until it has ended them, and those at a given-up block until the gap
/// is safe. Admission books no room for repeats, so long lists of them take turns, and what has been echoed
/// and only waits for a sync is repeated seldom.
class MarkReporter {
 public:
  MarkReporter(protocol::Context& context, Mac& mac, KeptSamples& kept, Run& run, SiteRoll& roll);

  void on_mark_moved(UserId user);
  /// For any datagram from an upper node, with the Tenure that it begins with. Returns whether that is the
  /// site's present one.
  bool on_upper(const node::Envelope& envelope, const protocol::Tenure& tenure);
  /// For one that names this run.
  void on_named() { is_named_ = true; }
  /// The upper node has answered without naming the run, so it has taken another for the present one.
  void on_unnamed() {
    if (is_named_) start_over();
  }
  /// These return whether the message was good.
  bool on_echo(const protocol::BlockId& mark);
  bool on_safe(const protocol::BlockId& said);
  bool on_vacancy(const protocol::Vacancy& vacancy);
  void on_judged_pauses(std::uint32_t count) { judged_pauses_ = std::max(judged_pauses_, count); }
  /// The upper node has to hear everything again.
  void start_over();
  /// Whether the upper node has echoed every mark, and was heard just now. If it was not, it is asked.
  bool is_all_echoed();

  /// Whether the upper node is.
  bool is_silent() const;
  const Turnover& turnover() const { return turnover_; }
  /// Whether the application has synced every block that is below a mark.
  bool is_all_safe() const { return unsafe_users_ == 0; }
  bool is_safe(UserId user) const { return !users_[user - first_user_].unsafe; }
  /// Once a slot.
  void report(Slot slot, protocol::Pair pair);

 private:
  struct User {
    std::optional<Seq> echoed;  ///< of its present generation
    Seq safe = 0;
    std::optional<Seq> left_at;           ///< the mark of its place's last Leave
    Slot mark_sent = slot_at(kLongAgo);   ///< as `reports_`
    Slot leave_sent = slot_at(kLongAgo);  ///< the same
    bool is_leave_echoed = false;
    bool listed = false;
    bool due = false;  ///< its mark has moved since it was last sent, or has its turn
    bool unsafe = false;
    bool stalled = false;  ///< it waited for a sync at the last sweep, and has heard nothing since
    bool swept = false;    ///< that sweep asked about it
  };

  void list(UserId user);
  protocol::GivenUp given_up(UserId user) const;
  void release(const protocol::BlockId& end, Seq safe);
  void update_safety(UserId id);
  void sweep();
  /// Asks again about up to `left` users that are `unsafe`, or are not, from `next` on.
  void sweep_those(bool unsafe, std::size_t& next, std::size_t left);
  void report_marks();
  bool has_echoed_leave(UserId id) const;
  void report_leaves();
  /// Calls `repeat` for those whose turn it is, from `next` on.
  template <typename Entry, typename Users, typename Repeat>
  void take_turns(const Users& users, std::size_t& next, Repeat repeat);

  protocol::Context& context_;
  Mac& mac_;
  KeptSamples& kept_;
  Run& run_;
  SiteRoll& roll_;
  Turnover turnover_;
  protocol::RunOutbox outbox_;
  std::size_t most_bytes_;  ///< of each list, in one report
  UserId first_user_;
  std::vector<User> users_;
  std::vector<UserId> unechoed_;
  std::vector<UserId> leaving_;  ///< those whose Leave takes turns in this report
  std::int64_t unsafe_users_ = 0;
  std::size_t answered_ = 0;  ///< of those that the last sweep asked about
  protocol::Tenure tenure_;
  Boot upper_ = 0;         ///< as protocol::reader_of
  bool is_named_ = false;  ///< that boot has sent this run something
  bool strays_due_ = false;
  bool news_ = false;
  Slot reports_ = 0;
  Slot upper_heard_ = 0;  ///< `reports_` at the time
  std::size_t next_mark_ = 0;
  std::size_t next_given_up_ = 0;
  std::size_t next_leave_ = 0;
  std::size_t next_unsafe_ = 0;
  std::size_t next_unvacated_ = 0;
  std::optional<Slot> served_in_;  ///< the last report's slot, if the run served then
  std::uint32_t pauses_ = 0;       ///< as protocol::Pauses
  std::uint32_t judged_pauses_ = 0;
  protocol::PairNotice notice_{.slot = slot_at(kLongAgo), .pair = {}};
};

}  // namespace ranpool::ru
