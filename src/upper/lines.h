#pragma once

#include <variant>

#include "base/wire.h"
#include "upper/application.h"

/// What the entries of a site's ledger say. Their layout is a stored format.
namespace ranpool::upper {

/// One to a ledger.
struct Head {
  /// Whether the application lacks what an earlier one had synced. It pages until `ranpool pool accept`.
  enum class Behind : std::uint8_t { kNo, kGoneBack, kBeganEmpty };
  /// Whether OwnWord has yet to judge a skip, and whether the roll may since have forgotten a server's boot.
  enum class Skip : std::uint8_t { kNone, kUnjudged, kBesideARestart };
  std::int64_t epoch = 0;
  /// The store has one of these two values, unless another ledger has taken a turn. `turn` is `last_turn`'s.
  std::uint32_t turn = 0;
  std::uint64_t last_turn = 0;
  std::uint64_t next_turn = 0;
  RunId present = 0;    ///< none before the first run, and after the site's removal
  Generation base = 0;  ///< the users of all earlier generations have lost their site
  Behind behind = Behind::kNo;
  std::uint32_t warrant = 0;  ///< as protocol::Warrant. 0.7.0 left this and the next zero
  std::uint8_t doubted = 0;   ///< for how many tenths of a second a loss has been in question
  Skip skip = Skip::kNone;    ///< 0.8.0 left it zero
  constexpr auto fields() {
    return std::tie(epoch, turn, last_turn, next_turn, present, base, behind, warrant, doubted, skip);
  }
  bool operator==(const Head&) const = default;
};

struct Run {
  RunId id = 0;
  std::uint32_t order = 0;  ///< in which the ledger came to know them
  bool is_sealed = false;
  bool is_settled = false;    ///< nothing that it acknowledged can be missing unnoticed
  bool is_accepted = false;   ///< by `ranpool pool accept`, so that what is missing of it pages no more
  std::uint32_t warrant = 0;  ///< its own, or the later one of a run that has gone on from its memory
  /// If only `ranpool pool accept` has settled it: a generation above all that it can have served.
  Generation waived_below = 0;
  constexpr auto fields() {
    return std::tie(id, order, is_sealed, is_settled, is_accepted, warrant, waived_below);
  }
  bool operator==(const Run&) const = default;
};

/// A server's boot as a roll has it. 0 is a server that the site may not use.
using BootTag = std::uint32_t;
/// In place of a boot: the server has drained, and so handed on all that it held. The other bits are the
/// map's date of its last call into service before that, so that a later call shows even if it has left
/// again.
inline constexpr BootTag kDrained = BootTag{1} << 31;
/// It has been called back since, and may have served and restarted unheard.
inline constexpr BootTag kUnknownBoot = 2;

/// Some servers of the roll, from `first` on.
struct RollPart {
  static constexpr std::size_t kServers = 11;
  std::uint16_t first = 0;
  std::array<BootTag, kServers> boots = {};
  constexpr auto fields() { return std::tie(first, boots); }
};

/// What became of a place's numbers from `first` up to `next`. A user's cursor is the end of its last span,
/// and it has ended once that reaches the next generation. So one entry says all that one call did.
struct Span {
  enum class Kind : std::uint8_t {
    kTaken,  ///< lists the run's copies. It may run on through users that left, and blocks that were given up
    kVoid,   ///< the same, if none of them was delivered
    kDigest,    ///< lists one copy that was delivered in order, and has its digest
    kLate,      ///< the same for one that came late, or had come already from another run. It moves no cursor
    kGone,      ///< a gap in a user that still has its site
    kHole,      ///< a gap in one that has not
    kEnd,       ///< the end of such a user, and of later ones that sent nothing. It lists no copy
    kVacant,    ///< a user that has sent nothing yet, whose origin is not known
    kImported,  ///< a cursor of a release before 0.7.0
    kFloor,     ///< up to 0.7.1, copies below `next` may have been forgotten. It lists run 0's below `first`
    kForgone,   ///< a server has freed that copy, which the ledger lacks and has paged for. It lists nothing
    kUnacked,   ///< lists the run's copies beyond its last mark, of a user that others may have served on
    /// As kVoid, of an earlier run's user that left without a block. The next such end replaces it, so it
    /// becomes a kVoid before a copy is confirmed on its word.
    kIdle,
    kUnackedByAll,  ///< as kUnacked, and no run that the ledger does not know had those ACKs either
  };
  Kind kind = Kind::kTaken;
  UserId user = 0;
  RunId run = 0;  ///< of a gap: whose mark had passed it, if `is_marked`
  RunId origin = 0;
  Seq first = 0;
  Seq next = 0;
  std::uint64_t digest = 0;
  bool is_marked = false;   ///< a gap of blocks that are known to have been acknowledged
  bool is_missing = false;  ///< and that a silent server may have, so that they are not yet counted as lost
  constexpr auto fields() {
    return std::tie(kind, user, run, origin, first, next, digest, is_marked, is_missing);
  }

  bool has(Seq seq) const { return first <= seq && seq < next; }
  bool is_run_of_copies() const { return kind == Kind::kTaken || kind == Kind::kVoid; }
  bool has_digest() const { return kind == Kind::kDigest || kind == Kind::kLate; }
  bool is_unacked() const { return kind == Kind::kUnacked || kind == Kind::kUnackedByAll; }
  bool lists(RunId of, Seq seq) const {
    return (is_run_of_copies() || has_digest() || is_unacked() || kind == Kind::kIdle) && run == of &&
           has(seq);
  }
  bool is_gap() const { return kind == Kind::kGone || kind == Kind::kHole; }
  bool moves_cursor() const {
    return kind != Kind::kLate && kind != Kind::kFloor && kind != Kind::kForgone && !is_unacked();
  }
};

/// Values that the head gave up when the map's store did not have them, the latest first. A store that has
/// gone back may come forward again, and then have one.
struct LeftTurns {
  std::array<std::uint64_t, 5> values = {};
  constexpr auto fields() { return std::tie(values); }
};

/// The ledger's warrant at its last `adopt`, which is odd. A site with no later one has another ledger's
/// users.
struct Adopted {
  std::uint32_t warrant = 0;
  /// Of the last `accept` of a ledger that was behind, which covers all that is older. 0.7.1 left it zero.
  Slot accepted_in = 0;
  constexpr auto fields() { return std::tie(warrant, accepted_in); }
};

/// The last reading of the ledger that went on from it, as protocol::reader_of. In an empty ledger it is the
/// first that was refused, and so tells this storage from any other empty one.
struct Writer {
  Boot reader = 0;
  bool follows_a_restore =
      false;  ///< by the operator's word, whatever the pool could prove. 0.8.0 left it zero
  constexpr auto fields() { return std::tie(reader, follows_a_restore); }
};

/// The index is stored, so add only at the end.
using Line = std::variant<Head, Run, RollPart, Span, LeftTurns, Adopted, Writer>;

Entry entry_of(int site, std::uint32_t key, const Line& line);
/// Throws InputError unless the entry is as `entry_of` made it for that site.
Line line_of(int site, const Entry& entry);
/// Whether it is the head of a ledger that an upper node has gone on from. An imported one is not yet.
bool shows_turn(const Entry& entry);
/// Whether it says that the ledger lacks what an earlier one had, or that the operator has restored it.
bool shows_restore(const Entry& entry);
/// Whether it only names a writer, as a start that is refused on empty storage leaves it.
bool is_signature(const Entry& entry);

}  // namespace ranpool::upper
