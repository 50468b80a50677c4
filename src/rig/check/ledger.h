#pragma once

#include <map>

#include "rig/check/run_context.h"

namespace ranpool::rig {

/// What is known of one carrier's users and their blocks. UplinkCheck fills in the site's and the servers'
/// side, and DeliveryCheck the application's.
class Ledger {
 public:
  /// What the application has of a block now. Its reboot can take that back.
  enum class Fate : std::uint8_t { kOpen, kDelivered, kRecovered, kNamedLost };

  struct Block {
    std::uint64_t digest = 0;  ///< the device's
    Nanos offered = kNever;    ///< the slot of its first recorded attempt
    Nanos created = 0;
    Nanos samples_sent = 0;  ///< of the attempt that was acknowledged
    Nanos acked = kNever;
    Nanos given_up = kNever;  ///< by its MAC
    /// The earliest hold, and the earliest in any other failure domain.
    Nanos first_hold = kNever;
    Nanos second_hold = kNever;
    Nanos held_until = kLongAgo;          ///< when the last of its holders died or began to drain
    Nanos held_before_return = kLongAgo;  ///< the same, of holds that cannot stem from a ReturnedSpool
    Nanos named = kNever;
    Slot acked_slot = 0;
    /// These are sets of UplinkCheck's bits for servers: those whose holds count, and those that the senders
    /// of the ACK knew to hold the block.
    std::uint64_t holders = 0;
    std::uint64_t known_holders = 0;
    std::uint32_t counted_bytes = 0;
    NodeId first_holder;
    Fate fate = Fate::kOpen;
    bool acked_alone = false;  ///< by a server that had heard of no copy in another failure domain
    bool ever_delivered = false;
    bool outlasted_the_run = false;  ///< it was given up only because the pool did not drain
    bool has_returned = false;

    bool has_arrived() const { return fate == Fate::kDelivered || fate == Fate::kRecovered; }
  };

  struct User {
    std::vector<Block> blocks;  ///< by count
    Nanos latest_delivered_ack = kLongAgo;
    Seq last_mark = 0;      ///< a count
    std::set<Seq> doubted;  ///< the counts that were handed over in doubt
    Nanos left = kNever;
    bool dismissed = false;
    Nanos forgotten = kNever;  ///< when its site started without it
    Nanos orphaned = kNever;   ///< the first time
    Nanos last_orphaned = kLongAgo;
    Seq cursor = 0;  ///< the application's, as a count
    Nanos ended = kNever;
    /// The application may have had the blocks that were acknowledged by then, in moments that its history
    /// lost.
    Nanos unrecorded_until = kLongAgo;
    bool is_passed = false;  ///< before 0.7.0: its place went on to a later user, which is as an end
    bool is_aside = false;   ///< before 0.7.0: its place went on, and it did not end
    std::optional<history::Hold> unsent;  ///< the first hold of a block that has no recorded attempt
    /// By count, of blocks with no recorded ACK. Kept only where a host may have taken that record with it.
    std::map<Seq, std::set<NodeId>> holders_without_ack;
    bool cut_short = false;

    /// A site that dismissed the user in time has said exactly which blocks were acknowledged.
    bool is_orphan() const { return orphaned != kNever && !(dismissed && left <= orphaned); }
    /// By an operator's order, as far as the history can tell.
    bool was_given_up() const { return is_orphan() && forgotten == kNever && !blocks.empty(); }
    bool has_lost_its_site() const { return forgotten != kNever || is_orphan(); }
    bool is_over() const { return ended != kNever || is_passed; }
    /// As far as the site's history goes.
    bool is_at_its_site() const { return left == kNever && forgotten == kNever; }
    /// Null unless the site recorded an attempt of it.
    Block* offered(Seq seq) {
      const Seq count = count_of(seq);
      return count < blocks.size() && blocks[count].offered != kNever ? &blocks[count] : nullptr;
    }
  };

  struct UsersOfPlace {
    std::map<Generation, User> users;
    Generation generation = 0;  ///< before 0.7.0: the latest that the application had heard of
  };

  Ledger(const RunContext& run, CarrierId carrier, Findings& findings)
      : carrier_(carrier), findings_(findings), places_(run.settings.users_per_carrier) {}

  CarrierId carrier() const { return carrier_; }
  UsersOfPlace& place(UserId id) { return places_[id % places_.size()]; }
  User& user(BlockId id) { return place(id.user).users[generation_of(id.seq)]; }
  /// Calls `visit` with the id of each user's first block, and the user.
  void for_each_user(const auto& visit) {
    for (std::size_t index = 0; index < places_.size(); ++index) {
      const auto id = static_cast<UserId>(carrier_ * places_.size() + index);
      for (auto& [generation, user] : places_[index].users) visit(BlockId{id, first_seq(generation)}, user);
    }
  }
  void report(Rule rule, Nanos t, BlockId id, std::string_view what) {
    findings_.of(rule).add({t, carrier_, id, 0, std::string(what), {}});
  }

 private:
  CarrierId carrier_;
  Findings& findings_;
  std::vector<UsersOfPlace> places_;
};

}  // namespace ranpool::rig
