#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/prefetch.h"
#include "protocol/tenure_messages.h"
#include "upper/calls.h"
#include "upper/share.h"
#include "upper/span_list.h"

namespace ranpool::upper {

/// Wherever in a cache line it starts.
void prefetch_object(const auto& object) {
  prefetch(&object, sizeof object + reinterpret_cast<std::uintptr_t>(&object) % 64);
}

/// One site's ledger, as the application has it or is about to. Every change goes to the application at once,
/// and any prefix of the changes is a ledger that can be started from. It forgets no copy, so a change that
/// the application has no room for throws InputError.
class Ledger {
 public:
  /// The first two outlive it. Throws InputError if an entry is damaged, or of another pool.
  Ledger(protocol::Context& context, Calls& calls, int site, std::span<const Entry> entries,
         node::Term term = 0);

  /// How many entries each may have. Throws InputError if the application has too little room for any.
  static std::size_t room_in(const Application& application, const protocol::Settings& settings);

  /// Before it is destroyed in a node that runs on.
  void leave_gauges();

  int site() const { return site_; }
  /// Tells this reading of it from any other, as protocol::reader_of.
  Boot reader() const { return protocol::reader_of(context_.boot, term_); }
  node::Term term() const { return term_; }
  UserId first_user() const { return first_user_; }
  UserId end_user() const { return first_user_ + static_cast<UserId>(places_.size()); }
  bool has_place(UserId user) const { return user - first_user_ < places_.size(); }
  /// Whether it knows of no run and no block.
  bool is_blank() const { return runs_.empty(); }

  const Head& head() const { return head_; }
  void set_head(const Head& head);
  void note_behind(Head::Behind how);
  /// The same for a freed copy that it lacks, but only once for each, so that an accepted page stays away.
  void note_lacking(const protocol::CopyId& copy);
  /// Since it was read.
  bool has_noted_behind() const { return has_noted_behind_; }
  /// As in Adopted, or 0.
  std::uint32_t adopted() const { return adopted_ ? adopted_->line.warrant : 0; }
  void note_adopted(std::uint32_t warrant) { set_adopted({warrant}); }
  /// The operator has accepted that it is behind.
  void note_accepted();
  /// As in Writer, or 0.
  Boot writer() const { return writer_ ? writer_->line.reader : 0; }
  /// This reading becomes the writer.
  void sign(bool follows_a_restore = false);
  /// As LeftTurns.
  bool has_left_turn(std::uint64_t value) const;
  void leave_turn(std::uint64_t value);

  /// Null if the ledger does not know it. Only the last kMostRuns are kept.
  const Run* run(RunId id) const;
  void set_run(Run run);
  /// A user has attached in that run, which some ledger had synced by then. If it was not this one, this one
  /// is behind. `slot` is that of the user's block.
  void expect_run(RunId id, Slot slot);
  std::vector<Run> runs() const;
  /// There may have been runs that it knows nothing of. Run 0 stands for them.
  void doubt_unknown_runs();

  /// The site is drained. If it has had no run since its cursors were imported, the application has all that
  /// is below them, so the copies that spools bring back need not be handed over.
  void trust_imported();

  /// By server.
  const std::vector<BootTag>& roll() const { return roll_; }
  /// Whether the roll has a server of a later configuration than this node knows.
  bool is_ahead() const;
  void grow();
  void set_roll(const std::vector<BootTag>& roll);
  /// Whether the roll has gained a server since the last call.
  bool take_news_of_servers() { return std::exchange(has_gained_server_, false); }

  /// Adds the span, or lengthens the one that it continues. The caller gives the entry to the application at
  /// once.
  Entry add(const Span& span);
  void note(const Span& span) { calls_.application().note(add(span), context_.now); }
  /// With the floors, in the order of their places.
  std::vector<Span> spans() const;
  /// As Places::prefetch.
  void prefetch(UserId user) const {
    if (const auto ranges = place(user).ranges.items(); !ranges.empty()) prefetch_object(ranges.back());
  }
  /// Once a slot.
  void follow_syncs();

  /// Only kSynced allows a Confirm, and it lasts. kForNow is by a Span::Kind::kIdle, which may be folded
  /// away.
  enum class Listing : std::uint8_t { kAbsent, kForNow, kUnsynced, kSynced };
  Listing listing(const protocol::CopyId& copy) const;
  /// For one that is listed for now.
  void list_for_good(const protocol::CopyId& copy);
  /// Whether a Span::Kind::kUnacked lists it.
  bool is_unacked(const protocol::CopyId& copy) const;
  /// The call that listed a synced copy, if that was in this life and the copy is the last of its span.
  /// Otherwise 0.
  Calls::Number call_of(const protocol::CopyId& copy) const;
  /// What the ledger has under the number of a copy that it does not list.
  struct Match {
    bool is_same = false;     ///< a block of that user with this digest
    bool may_repeat = false;  ///< or one with no digest to compare
    bool is_gap = false;
    bool is_marked = false;   ///< the copy's own run had marked that gap
    bool is_unacked = false;  ///< by a Span::Kind::kUnackedByAll
  };
  Match match(const protocol::CopyId& copy, RunId origin, std::uint64_t digest) const;

  /// Whether the number lies in a gap of acknowledged blocks, or below the floor.
  bool is_accounted_for(const protocol::BlockId& block) const;

  /// Whether the user of that block has such a gap below it.
  bool has_lost_before(const protocol::BlockId& block) const;

  /// Whether a run that only the operator has settled may have served that user.
  bool is_waived(Generation generation, RunId origin) const;

  /// A user that has not ended.
  struct Standing {
    Seq cursor = 0;
    std::optional<RunId> origin;  ///< none until it has a block or a gap
    bool is_listed = false;       ///< it has a span, and so is found again after a restart
  };
  std::optional<Standing> standing(UserId user, Generation generation) const;
  /// Whether its user's cursor stands at the block. Unlike `standing`, it skips the digests below.
  bool is_next(const protocol::BlockId& block) const;
  /// Those that are listed and have not ended.
  std::vector<Generation> open_generations(UserId user) const;
  /// The highest that the place's users may have been given.
  Generation top(UserId user) const;
  /// Whether the user's stream went on beyond `begun` without that run, or was given up for an orphan's.
  bool has_passed(UserId user, Seq begun, RunId run) const;

  /// The gaps that are `is_missing`, each with how many of its blocks have not come since.
  std::vector<std::pair<Span, std::int64_t>> missing() const;
  void end_missing(const Span& gap);

 private:
  static constexpr std::size_t kMostRuns = 64;
  using Key = std::uint32_t;
  template <typename T>
  struct Keyed {
    T line;
    Key key = 0;
  };
  struct SpansOfPlace {
    SpanList ranges;
    std::multimap<Seq, Keyed<Span>> digests;  ///< by number. A fault can leave thousands
    Seq floor = 0;                            ///< as in Span::Kind::kFloor
    Seq trusted = 0;  ///< all copies of run 0 below it count as listed. It is the `first` of the floor's span
    std::optional<Key> floor_key;
  };
  /// By key: how far the span is synced.
  struct Synced {
    Calls::Number began = 0;
    Seq next = 0;
    Calls::Number call = 0;  ///< that took it so far
  };
  struct Unsynced {
    Calls::Number call = 0;
    Key key = 0;
    Seq next = 0;
  };

  SpansOfPlace& place(UserId user) { return places_[user - first_user_]; }
  const SpansOfPlace& place(UserId user) const { return places_[user - first_user_]; }
  void load(Key key, const Line& line);
  void set_adopted(const Adopted& adopted);
  Key take_key();
  void count_entries();
  /// The one that the span lengthens, if any.
  const SpanList::Item* continued_by(const Span& span) const;
  /// The same for the end of a user that sent nothing: the end before it, if no other user lies between.
  const SpanList::Item* end_before(const Span& span) const;
  /// Makes a mere end of the Span::Kind::kIdle before that span, if it is an earlier run's.
  void fold_idle_before(const Span& span);
  /// For a new one of that place's ranges.
  Key take_key_of(SpanList& ranges);
  void write(Key key, const Line& line);
  bool is_below_floor(const protocol::BlockId& block) const { return block.seq < place(block.user).floor; }
  /// Calls `visit(span, key)` for each that reaches into the numbers from `first` up to `next`. The first
  /// leaves out the digests.
  template <typename Visit>
  void for_each_range(UserId user, Seq first, Seq next, Visit visit) const;
  template <typename Visit>
  void for_each_span(UserId user, Seq first, Seq next, Visit visit) const;

  protocol::Context& context_;
  Calls& calls_;
  int site_;
  node::Term term_;
  UserId first_user_;
  std::size_t most_entries_;
  Head head_;
  std::optional<Key> head_key_;
  bool has_noted_behind_ = false;
  std::optional<Keyed<LeftTurns>> left_turns_;
  std::optional<Keyed<Adopted>> adopted_;
  std::optional<Keyed<Writer>> writer_;
  std::map<RunId, Keyed<Run>> runs_;
  std::vector<BootTag> roll_;
  bool has_gained_server_ = false;
  std::map<std::size_t, Key> roll_keys_;  ///< by first server
  std::vector<SpansOfPlace> places_;
  std::vector<Synced> synced_;
  std::vector<Key> free_keys_;
  std::deque<Unsynced> unsynced_;
  std::set<UserId> with_missing_;  ///< the places that have a gap which `is_missing`
  Share entries_{context_.counters, node::Counter::ledger_entries};
  Share is_half_full_{context_.counters, node::Counter::ledgers_half_full};
};

}  // namespace ranpool::upper
