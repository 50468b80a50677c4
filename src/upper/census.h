#pragma once

#include <map>
#include <vector>

#include "protocol/recovery_messages.h"
#include "upper/reorder.h"
#include "upper/server_signs.h"

namespace ranpool::upper {

/// Proves that no copy is left of a block that one site can no longer supply, so that its stream may go on.
/// It asks every server. It runs only after a fault, so it is off the slot path and may allocate.
///
/// An acknowledged block has holders in two failure domains. So the answers are proof if every server that
/// may hold it has answered, or if those that are silent or have restarted all lie in one domain.
class Census {
 public:
  /// The arguments outlive it.
  Census(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers,
         const ServerSigns& signs);

  /// The site's word: all that it had acknowledged before this time is safe.
  void set_safe_until(Nanos time) { safe_until_ = time; }
  /// What this node and its application show of the site.
  enum class Trace : std::uint8_t { kNone, kEndedUsers, kPresentUsers };
  /// Ends all of the site's users, each after the last of its blocks that is left.
  void end_users(Trace trace);
  /// Skips the user's blocks below `next` that no server holds.
  void skip(UserId user, Seq next);
  /// Learns how far the numbers on the servers go, so that a site can tell whether its memory is out of date.
  void call_roll();
  /// Whether the site must wait to be welcomed.
  bool is_busy() const { return orphans_ > 0 || calls_ > 0; }

  void on_holding(NodeId server, const protocol::Holding& holding);
  /// Once a slot. It starts a round only while the node's `questions` are above 0, and takes from them.
  void tick(std::int64_t& questions);

 private:
  struct Question {
    Seq limit = 0;  ///< of the gap; Holding::kNone for an orphan
    Seq seq = 0;    ///< as asked in this round
    Seq first_held = protocol::Holding::kNone;
    bool roll_call = false;
    std::vector<bool> answered;  ///< by server; empty if it was not asked in this round
  };
  struct Proof {
    bool holds = false;
    Reorder::Tail tail = Reorder::Tail::kNone;
  };

  void vouch();
  /// Returns how many questions it sent.
  std::int64_t ask();
  /// Returns whether any stream moved on.
  bool judge();
  Proof weigh(const Question& question) const;
  /// Whether a pair's worth of servers has answered, and the others have had this long.
  bool has_waited(const Question& question, Slot slots) const;

  protocol::Context& context_;
  int site_;
  Reorder& reorder_;
  ServerLinks& servers_;
  const ServerSigns& signs_;
  std::map<UserId, Question> questions_;
  std::size_t orphans_ = 0;
  std::size_t calls_ = 0;
  Trace trace_ = Trace::kPresentUsers;
  Nanos safe_until_ = kLongAgo;
  std::vector<Life> vouched_;  ///< by server
  std::size_t vouches_ = 0;
  std::vector<bool> intact_;  ///< by server, as it last answered
  std::uint64_t round_;       ///< an answer may outlast the life that asked
  Slot slots_asking_ = 0;
  Slot round_slots_ = 0;
  Slot slots_left_ = 0;
  UserId next_asked_ = 0;
};

}  // namespace ranpool::upper
