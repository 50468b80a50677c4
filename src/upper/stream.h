#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/intrusive/set.hpp>

#include "upper/handing.h"

namespace ranpool::upper {

/// One user's blocks, which come from any holder and any run, in any order and any number of times. Each
/// number is delivered once, when it is next and a mark vouches for the copy, or nobody is left who could.
class Stream {
 public:
  /// `handing` outlives it.
  Stream(Handing& handing, UserId user, const Ledger::Standing& standing);
  ~Stream();
  /// Before it is destroyed in a node that runs on.
  void leave_gauges();
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  Seq cursor() const { return cursor_; }
  /// The cursor that the application has synced.
  Seq safe() const { return safe_; }
  void on_safe(Seq cursor) { safe_ = cursor; }
  /// The end of the numbers that are known to have been acknowledged.
  Seq mark() const { return mark_; }
  std::optional<RunId> origin() const { return origin_; }
  bool has_ended() const { return generation_of(cursor_) != generation_; }
  bool is_orphan() const { return is_orphan_; }
  /// Whether only the servers can say how it goes on.
  bool is_in_doubt() const { return is_orphan_ || cursor_ < gone_; }

  /// Returns whether the copy waits here, and notes its holders if so.
  bool add_holders(const protocol::CopyId& id, const Holders& holders);
  /// Of an intact copy that does not wait here, and that the ledger does not list.
  void on_copy(const Copy& copy);
  /// The generation is this user's. Copies of another come late.
  void set_origin(RunId origin);
  /// The run had the ACKs for these numbers, if it sent them.
  void on_mark(RunId run, Seq first, Seq next);
  /// The same, but it says nothing of the numbers below.
  void vouch(RunId run, Seq first, Seq next);
  /// The stream ends once it has reached that run's last mark.
  void on_leave(RunId run, Seq mark);
  /// It has left that run, which had no ACK from `mark` on. Another run may have had some.
  void drop_unacked(RunId run, Seq mark);
  /// The same for the numbers from `first` up to `next`, on the word of a later run with that one's memory.
  void drop_forebears(RunId run, Seq first, Seq next, bool covers_unknown_runs);
  /// Another run has the user, and may not know that it left.
  void forget_leave() { leave_.reset(); }
  void on_given_up(RunId run, Seq first, Seq next);
  /// The site has no samples up to there, and can no longer say which run had their ACKs.
  void on_gone(Seq next);
  /// An application had synced the numbers up to there, and this one has not.
  void on_freed(Seq next) { mark_ = std::max(mark_, next); }
  /// As Places::on_accepted.
  void on_accepted() { accepted_ = mark_; }
  /// Its turn has come, after DeliveryPace::hold.
  void resume();
  /// Its site will say no more of it.
  void orphan();
  /// Tells the history, if it is one.
  void record_orphan() const;
  /// No server that has answered holds a block below `held`, which is none if they hold none of the user.
  void skip(std::optional<Seq> held, bool has_all_answers, bool is_settled);

  /// As in protocol::Want.
  std::uint64_t missing() const;
  /// Whether a run other than that one has had an ACK, or has a copy waiting, from `seq` on.
  bool has_marks_beside(RunId run, Seq seq) const;
  bool has_copies_beside(RunId run, Seq seq) const;

 private:
  struct Waiting : boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>> {
    Copy copy;
    Buffer memory;
  };
  struct SeqOf {
    using type = Seq;
    const Seq& operator()(const Waiting& waiting) const { return waiting.copy.id.seq; }
  };
  struct Marked {
    RunId run = 0;
    Seq first = 0;
    Seq next = 0;
  };

  bool is_marked(const protocol::CopyId& id) const;
  bool is_rival(const Copy& copy) const { return origin_ && copy.origin.run != *origin_; }
  Waiting* next_waiting();
  /// One that is in doubt never waits, since the servers' answers are judged as if it had taken all it can.
  bool may_deliver() const { return handing_.pace().may_deliver() || is_in_doubt(); }
  void deliver(const Copy& copy);
  void advance();
  void save_origin();
  void pass_rivals();
  void name_gap(Seq next, bool has_all_answers);
  void end(Span span, bool is_settled);
  void forget(Waiting& waiting);
  Span span_to(Span::Kind kind, RunId run, Seq next) const {
    return {kind, user_, run, origin_.value_or(0), cursor_, next};
  }

  Handing& handing_;
  UserId user_;
  Generation generation_;
  std::optional<RunId> origin_;
  bool is_origin_saved_;
  Seq cursor_;
  Seq safe_;
  Seq mark_;
  Seq gone_ = 0;
  Seq accepted_ = 0;
  boost::container::small_vector<Marked, 1> marks_;
  std::optional<std::pair<RunId, Seq>> leave_;
  bool is_orphan_ = false;
  bool is_held_ = false;
  boost::intrusive::multiset<Waiting, boost::intrusive::key_of_value<SeqOf>> waiting_;
};

}  // namespace ranpool::upper
