#pragma once

#include "protocol/recovery_messages.h"
#include "upper/proof.h"
#include "upper/reorder.h"
#include "upper/views.h"

namespace ranpool::upper {

/// Asks every server what it holds of one site, and moves the site's streams on where the answers are proof
/// that no copy is left. It asks only after a start or a fault, so it may allocate.
class Census {
 public:
  /// What this node, its application and the servers show of the site.
  enum class Trace : std::uint8_t { kNone, kEndedUsers, kPresentUsers };

  /// The arguments outlive it.
  Census(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers, const Views& views);

  /// The site's word: all that it sent before that view is safe. It knows nothing of users that are aside.
  void on_closed(Views::Number view, node::MapVersion version);
  /// The site is being given the present view.
  void on_given();
  /// The site asks for its places, so orphans that take long are set aside from now on.
  void on_join(bool has_memory);
  /// Ends all of the site's users, each after the last of its blocks that is left. If that is for its
  /// removal, `removed` is that version of the map, and the servers acknowledge no more of them.
  void end_users(Trace trace, node::MapVersion removed = 0);
  /// If the application lacks the ends of users below that mark, ends them likewise.
  void on_mark(const protocol::BlockId& mark);
  /// Skips the user's blocks below `next` that no server holds.
  void skip(UserId user, Seq next);
  /// Learns how far the numbers on the servers go, so that a site can tell whether its memory is out of date.
  void call_roll();
  /// Whether the site must wait to be welcomed.
  bool is_busy() const { return orphans_ > 0 || sweep_ == Sweep::kRollCall; }
  /// Whether blocks of users that have lost the site may still come.
  bool has_orphans() const { return orphans_ > 0 || reorder_.has_aside(site_); }
  /// As in Orphaning.
  bool has_gone_back() const { return has_gone_back_; }
  /// As in the furthest Progress that a server has been told.
  std::uint64_t generations_heard() const { return heard_.generations; }
  /// Whether it has never been welcomed, by any life.
  bool is_new() const { return is_new_; }
  /// Whether anybody could have shown that the application has gone back.
  bool has_witness() const;
  /// Whether the map was read after the site last joined or lost a block.
  bool has_fresh_map() const { return views_.read() > stale_reads_; }

  /// Whether the message was good.
  bool on_holding(NodeId server, const protocol::Holding& holding, Bytes entries);
  /// Once a slot. It starts a round only while the node's `questions` are above 0, and takes from them.
  void tick(std::int64_t& questions);

 private:
  using Stream = Reorder::Stream;
  /// Of all streams. If the site does not, the servers close the view if each block is in two domains.
  enum class Sweep : std::uint8_t { kNone, kRollCall, kClosing };
  struct Doubt {
    Seq limit = protocol::Held::kNone;  ///< of a gap; none for an orphan
    bool counted = false;               ///< as waiting for silent servers
    bool is_empty = false;              ///< its site was, so no fault of the servers can have lost a block
  };
  struct Told {
    Boot server = 0;
    protocol::Vouch vouch;
    Boot site = 0;
    bool operator==(const Told&) const = default;
  };
  struct Asked {
    protocol::BlockId from;
    Seq first_held = protocol::Held::kNone;
    std::vector<std::pair<NodeId, std::uint64_t>> masks = {};
    std::uint64_t suspects = ~std::uint64_t{0};  ///< the blocks that have been in one domain in every round
    int rounds = 0;
    int holders = 0;             ///< intact servers that hold any block of the place
    bool is_first_hand = false;  ///< as in the Held of one of those
    bool is_passed = false;      ///< as in any
  };

  void restart(Sweep sweep, Slot wait);
  /// As `removed` in Vouch.
  node::MapVersion ended_before() const;
  void vouch();
  protocol::Latest site_start() const {
    return context_.incarnations.latest_of(context_, NodeId::site(site_));
  }
  /// Of the application, as a server was once told.
  void on_progress(const node::Progress& progress);
  Witness witness_of(int server, const protocol::Holding& holding) const;
  /// Returns how many questions it sent.
  std::int64_t ask();
  /// These return whether anything moved on.
  bool judge();
  bool judge_sweep(Harm harm);
  /// Whether the closing may go on.
  bool judge_copies(const Asked& asked);
  bool judge(const Asked& asked, Harm harm);
  bool is_foreign(const Asked& asked, Harm harm) const;
  /// Whether it is in no view that the site may still rest on. Any answer may tell which those are.
  bool is_unused(NodeId server) const {
    return given_.is_out_since(server, fenced_) || given_.is_drained_since(server, fenced_);
  }
  /// The server's boot if it has run, and been heard, from that view on, and otherwise 0.
  Boot boot_since(Views::Number view, int server) const {
    return views_.was_away_after(view, server) ? 0 : views_.boot_in(view, server);
  }
  bool is_closing_due() const;
  bool is_unused_spare() const;
  /// Whether a server may hold blocks that this node's map knows nothing of.
  bool is_map_behind() const;
  bool lacks_a_joined_spare() const;
  bool is_open(Stream stream, const Doubt& doubt) const;
  /// Whether a pair's worth of servers has answered, and the others have had this long.
  bool has_waited(Slot slots) const;

  protocol::Context& context_;
  std::uint16_t site_;
  Reorder& reorder_;
  ServerLinks& servers_;
  const Views& views_;

  Views::Number closed_ = 0;
  node::MapVersion fenced_ = 0;   ///< of the last view that the site closed
  node::MapVersion emptied_ = 0;  ///< and that the servers did, which does not bind the site
  node::Members given_;           ///< the last that the site may have had, or the servers have closed
  bool is_new_;
  bool was_spare_ = false;  ///< in this life, so it is new whatever earlier ones did
  bool is_empty_ = false;   ///< as in its term, and it has been given no view since
  std::uint64_t given_reads_ = 0;
  node::MapVersion newest_ = 0;  ///< that any server has heard of
  std::uint64_t stale_reads_ = 0;
  node::MapVersion removed_ = 0;
  std::vector<Told> vouched_;  ///< by server
  node::Progress progress_;    ///< the application's at the start, or when it was last told
  node::Progress heard_;       ///< the furthest that a server has been told, which is passed on in any case
  /// Wrong cursors would leave a progress that the right ones never reach, so none is told until the site
  /// has taken them, or its users have ended.
  bool is_accepted_ = false;
  /// Nor, if users were aside at the start, before a server has said what it was told.
  bool has_compared_;
  bool has_gone_back_;
  /// By server that was unused: the first view with it that the site was given.
  std::vector<Views::Number> first_given_;
  std::size_t ticks_ = 0;
  Views::Number quiet_view_ = 0;
  Slot view_slots_ = 0;   ///< since that view began
  Slot quiet_slots_ = 0;  ///< since then, or since the site last reported

  std::map<Stream, Doubt> doubts_;
  std::size_t orphans_ = 0;  ///< that still have their places
  Trace trace_ = Trace::kNone;
  bool new_users_wait_ = false;
  bool has_rebooted_ = false;  ///< that is why the last users are being ended
  Sweep sweep_ = Sweep::kNone;
  std::vector<Asked> unswept_;

  std::uint64_t round_;  ///< an answer may outlast the life that asked
  Views::Number round_view_ = 0;
  std::vector<Asked> asked_;
  std::vector<Witness> witnesses_;  ///< by server
  bool had_proof_ = true;
  Stream next_asked_;
  Slot slots_asking_ = 0;
  Slot round_slots_ = 0;
  Slot slots_left_ = 0;
};

}  // namespace ranpool::upper
