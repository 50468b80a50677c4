#pragma once

#include <bit>

#include "node/known_map.h"
#include "node/turns.h"
#include "protocol/warrant_messages.h"

/// The messages by which an upper node keeps a site's ledger. The rules of messages.h hold for them too.
namespace ranpool::protocol {

// Between a site and its upper node.

/// The first message of each datagram that has any of this section's, either way. What follows is from that
/// run, or for it alone. RunOutbox writes it.
struct RunContext {
  static constexpr std::uint8_t kType = 121;
  RunId run = 0;
  constexpr auto fields() { return std::tie(run); }
};

/// The numbers count within one boot of the upper node, so a replay says nothing to a later one.
struct RollEcho {
  Boot upper = 0;
  std::uint32_t held = 0;
  std::uint32_t closed = 0;  ///< all that the site sent before it had this roll is safe, or never had an ACK
  constexpr auto fields() { return std::tie(upper, held, closed); }
};

/// Site, every few slots, before the rest of its report: where its downlink should go, and how its run
/// stands. The upper node reads nothing else of a run until it has had one.
struct PairNotice {
  static constexpr std::uint8_t kType = 98;
  enum class Phase : std::uint8_t {
    kFresh,    ///< it has no users, and waits for a Recorded to give it some
    kWaiting,  ///< it has kept the users of a sealed run, and waits for a Recorded
    kServing,
  };
  Slot slot = 0;
  Pair pair;
  Phase phase = Phase::kServing;
  RollEcho roll = {};
  node::MapVersion left = 0;    ///< the version of its map, if it has left service
  Warrant::Number warrant = 0;  ///< its memory's
  constexpr auto fields() { return std::tie(slot, pair, phase, roll, left, warrant); }
};

/// The site's last runs before this one that ended while they waited for the ledger, and so had no ACK. The
/// rest are 0. A ledger may have recorded them, and cannot know by itself that its answer never came.
using Unserved = std::array<RunId, 3>;

/// Site, just before each PairNotice until this boot of the upper node has sent the run anything. The upper
/// node takes no run for the present one without it.
struct RunStart {
  static constexpr std::uint8_t kType = 120;
  Boot upper = 0;  ///< so that a replay begins no run. With any other, the upper node only says Hello
  node::FolderId folder = 0;
  Generation least = 0;  ///< if it is fresh, the lowest that its MAC can give new users
  bool is_leaving = false;
  bool has_age = false;     ///< as node::Host::memory_age, so it would not serve from older memory
  bool has_strays = false;  ///< or it is fresh, and keeps blocks that may become strays
  bool is_retired = false;  ///< on a shared folder, only the site can know that
  Unserved unserved = {};
  constexpr auto fields() {
    return std::tie(upper, folder, least, is_leaving, has_age, has_strays, is_retired, unserved);
  }
};

/// Upper node, to a run that is fresh, waiting or sealed: the application has synced that.
struct Recorded {
  static constexpr std::uint8_t kType = 122;
  Generation first = 0;  ///< of a fresh run's users, on all places
  bool is_sealed = false;
  Warrant::Number warrant = 0;
  constexpr auto fields() { return std::tie(first, is_sealed, warrant); }
};

/// Upper node: the servers that the ledger knows, a bit for each. An ACK counts only if both holders are
/// among them. The number rises whenever they change, or one of them restarts.
struct Roll {
  static constexpr std::uint8_t kType = 134;
  std::uint32_t number = 0;
  std::uint8_t pages = 0;  ///< of RolledLives. The site takes the roll only once it has them all
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(number, pages, length); }
};

/// Upper node, just before that Roll: the latest life that it knows of each server of a page, or 0.
struct RolledLives {
  static constexpr std::uint8_t kType = 160;
  std::uint32_t number = 0;
  std::uint8_t page = 0;  ///< see kLivesInAPage
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(number, page, length); }
};

/// Site: the run will never take another ACK, and has had none above its marks. This boot of the upper node
/// has echoed all of those marks, and the run has no Stray.
struct Seal {
  static constexpr std::uint8_t kType = 137;
  Boot upper = 0;  ///< with 0 it says only that the site is stopping, and cannot seal yet
  constexpr auto fields() { return std::tie(upper); }
};

/// Site: all of the user's blocks below `seq` are acknowledged, or given up and safe. The user attached in
/// this run. A run that is not fresh tells each boot of the upper node of every place, even one that has sent
/// nothing. The upper node echoes it as a Mark once the application takes that user for the place's present
/// one. It answers with a Vacancy instead if the user has ended, or if another run has used its numbers.
struct Mark {
  static constexpr std::uint8_t kType = 99;
  BlockId block;
  constexpr auto fields() { return std::tie(block); }
};

/// Site: the Mark of a user that the run has kept from an earlier one, or whose mark has passed blocks
/// that were given up.
struct Splice {
  static constexpr std::uint8_t kType = 136;
  BlockId block;
  RunId origin = 0;  ///< the run in which the user attached
  Seq next = 0;      ///< the first number that no earlier run had begun. It never changes within a run
  /// The end of the last such blocks. The mark vouches for nothing below it, since a ledger that was restored
  /// does not know which had no ACK.
  Seq passed = 0;
  constexpr auto fields() { return std::tie(block, origin, next, passed); }
};

/// Site: a mark that is the user's last. The run has no ACK from `seq` on, and will take none. For a user of
/// its own, `origin` is the run and `next` is 0.
struct Leave {
  static constexpr std::uint8_t kType = 101;
  Splice mark;
  constexpr auto fields() { return std::tie(mark); }
};

/// Site: a mark that stands at blocks which the MAC has given up. The run has no ACK from `seq` up to
/// `until`, and will take none. The mark passes them only once they are Safe.
struct GivenUp {
  static constexpr std::uint8_t kType = 103;
  Splice mark;
  Seq until = 0;
  /// What has become of the blocks after that, up to the first that is still open. Bit n is block `until +
  /// n`. So one sync covers all the gaps of a window.
  std::uint64_t acked = 0;
  std::uint64_t given_up = 0;
  constexpr auto fields() { return std::tie(mark, until, acked, given_up); }
  Seq end() const { return until + std::countr_one(acked | given_up); }
};

/// Upper node: the application has synced all of the user's blocks below `seq`.
struct Safe {
  static constexpr std::uint8_t kType = 123;
  BlockId block;
  constexpr auto fields() { return std::tie(block); }
};

/// Upper node: the place's user is over, and the next one starts at this block. It frees no acknowledged
/// block from `safe` on. Those become strays.
struct Vacancy {
  static constexpr std::uint8_t kType = 102;
  BlockId block;
  Seq safe = 0;  ///< the last user's final mark if it ended by this run's Leave, and otherwise 0
  constexpr auto fields() { return std::tie(block, safe); }
};

/// Site: it keeps this acknowledged block, and no Safe will free it. It gets a Confirm, a Lacking or nothing,
/// as a server's reminder does. On a Lacking the site recalls it.
struct Stray {
  static constexpr std::uint8_t kType = 139;
  CopyId block;
  constexpr auto fields() { return std::tie(block); }
};

/// Upper node: for each bit n, block `seq + n` is below the mark, and it has no copy that a mark vouches for.
struct Want {
  static constexpr std::uint8_t kType = 124;
  BlockId block;
  std::uint64_t missing = 0;
  constexpr auto fields() { return std::tie(block, missing); }
};

/// Site, for wanted blocks that an earlier run sent last: that run had the ACKs from `seq` up to `next`. A
/// run's own marks vouch only for its own copies.
struct OldMark {
  static constexpr std::uint8_t kType = 143;
  CopyId block;
  Seq next = 0;
  constexpr auto fields() { return std::tie(block, next); }
};

/// Site: it has no samples of the wanted blocks from `seq` up to `next`.
struct Gone {
  static constexpr std::uint8_t kType = 125;
  BlockId block;
  Seq next = 0;
  constexpr auto fields() { return std::tie(block, next); }
};

// Between an upper node and the site's shard of a server.

/// Server, in place of its greetings: it has drained, and two others hold each of its blocks. A node::Heir
/// follows for each of those. The map says so too, but later.
struct HandedOn {
  static constexpr std::uint8_t kType = 144;
  node::MapVersion called = 0;  ///< as in Members::Term, to tell this drain from a later one
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(called, length); }
};

/// Upper node: what do you hold, and what have you freed, of the site's places from `first` on? They are
/// counted within the site. The server also relays at once each copy that it names.
struct Census {
  static constexpr std::uint8_t kType = 130;
  std::uint16_t site = 0;
  std::uint64_t round = 0;
  std::uint32_t first = 0;
  Warrant::Number warrant = 0;  ///< taken first, so that the answer stays true of all lower ones
  bool is_of_pairs = false;
  node::MapVersion map = 0;  ///< a later one may have called a partner into service
  constexpr auto fields() { return std::tie(site, round, first, warrant, is_of_pairs, map); }
};

/// Server: the Held entries of whole places, from `first` up to `next`. It stops at the first place after
/// kEnough entries. One that has never served the site says so with no entry, and `next` at the end.
struct Holding {
  static constexpr std::uint8_t kType = 131;
  static constexpr std::size_t kEnough = 256;
  static constexpr Nanos kJustHeard = millis(10);
  std::uint16_t site = 0;
  std::uint64_t round = 0;
  std::uint32_t first = 0;
  std::uint32_t next = 0;
  bool unread = false;  ///< it may have more in a spool that it could not read
  std::uint16_t length = 0;
  node::FolderId folder = 0;
  bool is_paired =
      false;  ///< if that was asked: a server that it has just heard holds each of its copies too
  bool hears_site = false;
  constexpr auto fields() {
    return std::tie(site, round, first, next, unread, folder, is_paired, hears_site, length);
  }
};

/// The lowest copy that the server holds of one generation from one run. Or one that this boot has freed: the
/// highest, and the last that the application took, since a late block may lie below the highest. It has
/// those for each run and each start of an upper node, so that what a restored ledger takes does not hide
/// what it has lost.
struct Held {
  static constexpr std::size_t kMostFreed = 6;  ///< the latest runs and starts that it remembers for a place
  CopyId block;
  bool is_freed = false;
  constexpr auto fields() { return std::tie(block, is_freed); }
};

}  // namespace ranpool::protocol
