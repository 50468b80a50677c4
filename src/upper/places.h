#pragma once

#include <set>

#include "protocol/run_outbox.h"
#include "upper/census.h"
#include "upper/stream.h"

namespace ranpool::upper {

/// One site's places: which user the present run has on each, the streams of all users that have not ended,
/// and what the site is owed about them.
class Places {
 public:
  /// The arguments outlive it.
  Places(protocol::Context& context, Calls& calls, Ledger& ledger, Handing& handing, const Boots& boots,
         Census& census);

  /// The users of many sites do not fit in the cache, and one takes four misses in a row. Those of several
  /// users overlap if this is called for each before any is dealt with.
  void prefetch(UserId user) const {
    if (!ledger_.has_place(user)) return;
    const Place& its = places_[user - ledger_.first_user()];
    prefetch_object(its);
    ledger_.prefetch(user);
    if (!its.streams.empty()) prefetch_object(*its.streams.begin());
  }

  /// What a holder of the copy is to be told, if anything.
  enum class Reply : std::uint8_t { kNothing, kConfirm, kLacking, kBadBlock };
  /// Without its bytes, it is a reminder.
  Reply on_copy(const Copy& copy);
  /// As Stream::resume. The user may have ended.
  void resume(const User& user);

  // The present run's word.
  void on_mark(const protocol::Splice& mark, protocol::RunOutbox& outbox);
  /// Unless it `is_last_word`, the user ends as an orphan does, with other runs' copies in doubt.
  /// If it `knows_forebears`, its memory has the ACKs of the earlier runs with its warrant too.
  void on_leave(const protocol::Splice& mark, bool is_last_word, bool knows_forebears,
                protocol::RunOutbox& outbox);
  void on_given_up(const protocol::GivenUp& given_up, bool knows_forebears, protocol::RunOutbox& outbox);
  void on_old_mark(const protocol::OldMark& mark);
  void on_gone(const protocol::Gone& gone);
  Reply on_stray(const protocol::CopyId& block);
  /// The site may have the last copies of orphans' blocks. They get no gap and no end for as long as it goes
  /// on naming strays that are lacking, and some of those arrive.
  void expect_strays() { strays_ = {boots_.now(), boots_.now()}; }
  bool expects_strays() const;

  /// Another run is the present one, and will say which users it has.
  void on_run();
  /// Above all that any place has had.
  Generation unused_generation();
  /// The site has lost all of its users. Returns a generation, `least` or later, that no place has had.
  Generation orphan_all(Generation least);
  /// The present run has users of that generation on all places.
  void attach_all(Generation generation);
  /// Only tells the application so, for a run that an earlier life has recorded.
  void announce_all(Generation generation);
  /// Whether the application has been given every block below the present run's marks.
  bool has_all_marked() const;
  bool has_users() const;
  bool has_orphans() const;
  /// Whether the present run has lost a user against its will since the last call.
  bool take_news_of_disowning() { return std::exchange(has_disowned_, false); }
  /// When it begins to serve. The ledger may have been read before the node knew the time.
  void record_orphans() {
    for (const auto& [name, doubt] : doubts_) find(name)->record_orphan();
  }
  /// Before it is destroyed in a node that runs on.
  void leave_gauges();

  /// Whether a stream waits for the servers' answers.
  bool has_doubts() const { return !doubts_.empty(); }
  /// A server holds a block of that user.
  void on_held(UserId user, Generation generation) { open({user, generation}); }
  /// A server has freed a copy that the ledger lacks.
  void on_freed(const protocol::CopyId& copy);
  /// The operator has accepted that the ledger is behind, and with it the gaps below the marks so far.
  void on_accepted();
  /// Moves those streams on. Returns whether any did. Orphans wait unless they `may_end`.
  bool judge(const Census::Answers& answers, bool is_settled, bool may_end);
  /// The same with no answers, for the users of runs that are all settled.
  void end_settled();
  /// Returns how many streams have waited long for the servers, and were not counted before.
  std::int64_t count_overdue();

  /// Once a slot.
  void follow_syncs();
  /// The site was heard at that tick, so it is not its successor whose copies wait.
  void disown_rivalled(Slot heard);
  void tell_safe(protocol::RunOutbox& outbox);
  void want_missing(protocol::RunOutbox& outbox);

 private:
  using Name = std::pair<UserId, Generation>;
  /// The present run's user of a place.
  struct Claim {
    Generation generation = 0;
    bool is_marked = false;  ///< otherwise it is only offered, as below
    Seq begun = 0;           ///< as `next` in a Splice
    Seq mark = 0;            ///< with what is given up just above it
    Calls::Number offered_by = 0;
    Seq left_at = 0;  ///< as `safe` in a Vacancy
  };
  struct Place {
    std::map<Generation, Stream> streams;
    std::optional<Claim> claim;
    std::optional<Generation> attached;  ///< as the application was told
    bool is_owed = false;
    bool is_lagging = false;
  };
  /// A user whose cursor was below its mark.
  struct Lagging {
    UserId user = 0;
    std::optional<Seq> cursor = {};  ///< at the last look
  };
  struct Doubt {
    Slot since = 0;
    bool is_counted = false;
  };
  /// As Boots::now.
  struct Strays {
    Slot named = slot_at(kLongAgo);
    Slot arrived = slot_at(kLongAgo);
  };

  Place& place(UserId user) { return places_[user - ledger_.first_user()]; }
  RunId present() const { return ledger_.head().present; }
  Stream* find(Name name);
  /// The same, but it makes one for a user that has not ended.
  Stream* open(Name name);
  /// The stream of the user that the present run has marked.
  Stream* claimed(UserId user);
  /// Null if the run's user is over.
  Stream* claim(const protocol::Splice& mark);
  Stream* take_mark(const protocol::Splice& mark, Seq until);
  /// Lists the copies from `first` up to `next` that the present run's forebears made.
  void drop_forebears_copies(Stream& stream, RunId origin, Seq first, Seq next);
  /// Before a user that may have sent nothing becomes an orphan, so that a later life ends it.
  void list(Name name);
  /// Offers the present run a user after that one.
  void vacate(Name name, Seq left_at = 0);
  void set_claim(UserId user, const Claim& claim);
  void announce(UserId user, Generation generation);
  Generation top(UserId user);
  void orphan(Name name);
  void doubt(Name name);
  /// After any call that may have ended the stream, or its doubt.
  void tidy(Name name);
  void owe(UserId user);
  void note_disowned();

  protocol::Context& context_;
  Calls& calls_;
  Ledger& ledger_;
  Handing& handing_;
  const Boots& boots_;
  Census& census_;
  std::vector<Place> places_;
  std::map<Name, Doubt> doubts_;
  std::map<UserId, Slot>
      rivalled_;  ///< since when another run's copy has waited among a claimed user's new numbers
  std::vector<UserId> owed_;
  std::vector<protocol::BlockId> synced_;  ///< the cursors of this slot's sync
  std::vector<Lagging> lagging_;
  Strays strays_;
  bool has_disowned_ = false;
};

}  // namespace ranpool::upper
