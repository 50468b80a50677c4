#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/block_table.h"
#include "upper/application.h"
#include "upper/server_links.h"

namespace ranpool::upper {

/// Turns released blocks, which come from any holder, in any order and any number of times, into each user's
/// one stream. A block is delivered when it is next and the site has acknowledged it, and confirmed when the
/// application has synced it. A place's cursor passes from one user to the next, so whatever still comes of
/// an ended user is a duplicate like any other. A user that is set aside has a cursor of its own instead.
class Reorder {
 public:
  struct Place {
    Seq safe = 0;  ///< the cursor that the application has synced
    Seq cursor = 0;
    Seq mark = 0;
    Seq after = 0;  ///< one more than the highest number that has been seen on a block
    bool has_left = false;
    bool orphaned = false;
  };
  /// A place's present user, or one of its users that are set aside.
  struct Stream {
    static constexpr Generation kPresent = ~Generation{0};
    UserId user = 0;
    Generation generation = kPresent;
    bool is_aside() const { return generation != kPresent; }
    auto operator<=>(const Stream&) const = default;
  };

  /// `on_safe(user)` is called when a place's `safe` has moved.
  Reorder(protocol::Context& context, Application& application, ServerLinks& servers,
          std::function<void(UserId)> on_safe);

  /// These return whether the message was good.
  bool on_release(NodeId server, const protocol::Release& release, Bytes block);
  /// Only for the tripwire.
  bool on_acked(const protocol::BlockId& id);
  bool on_mark(int site, const protocol::BlockId& mark);
  /// The user ends once its blocks below this last mark are delivered.
  bool on_leave(int site, const protocol::BlockId& mark);
  /// The site had an ACK for this block when it learnt that its user had been ended.
  void on_overtaken(const protocol::BlockId& id);
  /// Once a slot: confirms what the application has synced.
  void confirm_synced();

  // These are for this node's own users.
  const Place& place(UserId user) { return *find(user); }
  /// One that is set aside is there until its end is synced.
  const Place& place(Stream stream) { return *find(stream); }
  Stream stream_of(const protocol::BlockId& id) const;
  bool is_orphan(Stream stream) { return find(stream) != nullptr && find(stream)->orphaned; }
  /// A server holds the block before this one.
  void note_held(UserId user, Seq after) { find(user)->after = std::max(find(user)->after, after); }
  /// The application had synced the block before this one, in this life or an earlier one.
  void note_synced(UserId user, Seq after) { find(user)->synced = std::max(find(user)->synced, after); }
  /// The end of the place's numbers, by the word of its site and the servers alone.
  Seq witnessed(UserId id) {
    const User& user = *find(id);
    return std::max({user.mark, user.after, user.synced});
  }
  /// Whether only the application's word shows that the place has come as far as its cursor.
  bool is_unwitnessed(UserId id) {
    return find(id)->cursor == find(id)->start && witnessed(id) < find(id)->start;
  }
  /// Raises the alarm, once, for a cursor that is not of this site's blocks.
  void disown(UserId id);
  bool has(const protocol::BlockId& id) { return waiting_.find(id) != nullptr; }
  /// An orphan's site cannot say which blocks were acknowledged, so each is delivered once it is next. That
  /// lasts until the user ends.
  void orphan(UserId id);
  /// The site's mark is of a later generation, so the application has gone back. The users below that become
  /// orphans one after another, and each ends with a gap. Returns whether the place had no orphan.
  bool catch_up_with_site(const protocol::BlockId& mark);
  /// The same for the orphans of a site that has gone, if the application had once synced this much.
  void catch_up_with(int site, const node::Progress& synced);
  /// Whatever the users that are set aside had after their cursors, the application may have got and lost.
  void doubt_aside(int site);
  /// What is synced of the site.
  node::Progress progress(int site);
  /// Whether the application has synced an end, a setting aside or a place's very first block of the site
  /// since the last call.
  bool take_ended(int site);
  /// No copy is left of the blocks from the cursor up to `next`, but for those that wait here.
  void skip_to(Stream stream, Seq next);
  /// The MAC has given up the blocks from the cursor up to `next`, so a copy of one is dropped.
  void give_up(UserId id, Seq next);
  /// Whether blocks after a user's last known one may have been acknowledged and lost.
  enum class Tail : std::uint8_t { kNone, kMayBeLost, kOfUnknownUser };
  /// The same for an orphan, which ends if nothing is left of it.
  void skip_or_end(Stream stream, Seq next, Tail tail);

  /// Whether the application had no block of any user at the start.
  bool began_empty() const { return began_empty_; }
  /// Gives a place's orphan a cursor of its own, and the place to the next generation. Nothing if the
  /// application has no room, or if a later generation is in use. `held` is as for `skip_or_end`.
  std::optional<Stream> set_aside(Stream stream, Seq held);
  std::vector<Stream> aside_of(int site) const;
  bool has_aside(int site) const;

 private:
  /// A holder that finds no place here releases the block again, and is answered then.
  using Holders = std::array<NodeId, 4>;
  struct Waiting : protocol::BlockEntry {
    Buffer bytes;
    RxData rx;
    Holders holders;
    protocol::ListHook hook;
  };
  struct User : Place {
    protocol::List<Waiting, &Waiting::hook> waiting;
    Seq start = 0;   ///< the cursor that this life began with
    Seq synced = 0;  ///< by the servers' word
    /// The application has gone back, and may have lost blocks of each user below this generation.
    Generation lacks_below = 0;
    bool has_site = false;  ///< though it is an orphan. The site serves the user of that generation
    bool is_disowned = false;
    /// Where the place's last few orphans stopped, or their last numbers once the alarm has been raised.
    std::vector<Seq> stops = {};
  };
  using Aside = std::map<Stream, User>;
  /// One call to the application.
  struct Unsynced {
    protocol::BlockId cursor;  ///< after it
    Holders holders;           ///< of the block before that, if it was a delivery
    bool sets_aside = false;
    /// Blocks that it passed over. A confirmation must not come before the sync, since servers remember it.
    std::vector<std::pair<protocol::BlockId, Holders>> passed = {};
  };

  User* find(UserId user);
  User* find(Stream stream);
  /// The first of this place or a later one.
  Aside::const_iterator aside_from(UserId user) const { return aside_.lower_bound({user, 0}); }
  /// The tripwire. This block was acknowledged, so its user must not have ended before it.
  /// Returns whether this life knows where that user stopped.
  bool check_not_ended(const protocol::BlockId& id);
  void begin_orphan(UserId id, User& user);
  void note_stop(UserId id, Seq stop);
  /// The application has lost what it had synced, and the pool has long freed it. Ends some of the users
  /// below that generation, each with a gap.
  void catch_up(UserId id, User& user, Generation next);
  bool may_deliver(const User& user) const;
  void deliver(const protocol::BlockId& id, User& user, Bytes block, const Holders& holders);
  void deliver_waiting(UserId id, User& user);
  void name_gap(UserId id, User& user, Seq next);
  void end(UserId id, User& user, Tail tail);
  void move_cursor(UserId id, User& user, Seq cursor, const Holders& holders = {});
  void forget(Waiting& waiting);
  void drop_passed(User& user);
  static void add_holders(Holders& known, const Holders& more);
  void confirm(const protocol::BlockId& id, const Holders& holders);

  protocol::Context& context_;
  Application& application_;
  ServerLinks& servers_;
  std::function<void(UserId)> on_safe_;
  std::vector<User> users_;
  Aside aside_;
  std::vector<bool> has_ended_;  ///< by site, for `take_ended`
  std::size_t most_aside_;
  bool began_empty_ = true;
  protocol::BlockTable<Waiting> waiting_;
  /// Bounded by the sites' kept memory, which each of these takes a part of.
  std::deque<Unsynced> unsynced_;
  std::size_t calls_in_slot_ = 0;
};

}  // namespace ranpool::upper
