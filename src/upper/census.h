#pragma once

#include <map>
#include <vector>

#include "upper/horizon.h"
#include "upper/reorder.h"

namespace ranpool::upper {

/// Proves that no copy is left of a block that one site can no longer supply, so that its stream may go on.
/// It asks every server, and the horizon says when the answers are proof. It runs only after a fault, so it
/// is off the slot path and may allocate.
class Census {
 public:
  /// The arguments outlive it.
  Census(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers, ServerSigns& signs);

  /// The site's word: all that it had acknowledged before this time is safe.
  void set_safe_until(Nanos time);
  /// What this node and its application show of the site.
  enum class Trace : std::uint8_t { kNone, kEndedUsers, kPresentUsers };
  /// Ends all of the site's users, each after the last of its blocks that is left. If `new_users_wait`, those
  /// that take long are set aside.
  void end_users(Trace trace, bool new_users_wait);
  /// Skips the user's blocks below `next` that no server holds.
  void skip(UserId user, Seq next);
  /// Learns how far the numbers on the servers go, so that a site can tell whether its memory is out of date.
  void call_roll();
  /// Whether the site must wait to be welcomed.
  bool is_busy() const { return orphans_ > 0 || calls_ > 0; }

  void on_holding(NodeId server, const protocol::Holding& holding);
  Horizon& horizon() { return horizon_; }
  /// Once a slot. It starts a round only while the node's `questions` are above 0, and takes from them.
  void tick(std::int64_t& questions);

 private:
  using Stream = Reorder::Stream;
  struct Question {
    Seq limit = 0;  ///< of the gap; Holding::kNone for an orphan
    Seq seq = 0;    ///< as asked in this round
    Seq first_held = protocol::Holding::kNone;
    bool roll_call = false;
    bool counted = false;        ///< as waiting for silent servers
    std::vector<bool> answered;  ///< by server; empty if it was not asked in this round

    bool is_orphan() const { return limit == protocol::Holding::kNone; }
  };

  /// Returns how many questions it sent.
  std::int64_t ask();
  /// These return whether any stream moved on.
  bool judge();
  bool judge(Stream stream, Question& question);
  void judge_orphan(Stream stream, Question& question, Horizon::Harm harm);
  bool is_open(Stream stream, const Question& question) const;
  /// Whether a pair's worth of servers has answered, and the others have had this long.
  bool has_waited(const Question& question, Slot slots) const;

  protocol::Context& context_;
  int site_;
  Reorder& reorder_;
  ServerLinks& servers_;
  Horizon horizon_;
  std::map<Stream, Question> questions_;
  std::size_t orphans_ = 0;  ///< that still have their places
  std::size_t calls_ = 0;
  Trace trace_ = Trace::kNone;
  bool new_users_wait_ = false;
  bool had_proof_ = true;  ///< of anything, in the last round
  std::uint64_t round_;    ///< an answer may outlast the life that asked
  Slot slots_asking_ = 0;
  Slot round_slots_ = 0;
  Slot slots_left_ = 0;
  Stream next_asked_;
};

}  // namespace ranpool::upper
