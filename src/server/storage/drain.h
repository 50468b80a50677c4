#pragma once

#include <atomic>
#include <set>

#include "node/awaited_site.h"
#include "server/storage/handover.h"
#include "server/storage/roll_watch.h"

namespace ranpool::server {

/// What one shard tells the others of its sites.
struct SiteWait {
  static constexpr int kNone = INT32_MAX;
  std::atomic<int> site = kNone;          ///< the first that it waits for
  std::atomic<bool> is_released = false;  ///< the server has left, and none of them is awaited
};

/// Takes a server out of service when its duty says so, and puts it back. It asks its sites to go, and does
/// their work meanwhile, so a crash at any point is an ordinary crash.
class Drain {
 public:
  /// `waits` has one for each shard.
  Drain(protocol::Context& context, Peers& peers, Sites& sites, Store& store, Relayer& relayer,
        std::span<SiteWait> waits);

  /// Once a slot.
  void tick();
  /// The server holds nothing that matters, and speaks only to the upper nodes, of what it holds.
  bool has_left() const { return step_ == Step::kLeft; }
  /// The operator has removed the site, or it says itself that it hears no server. It takes no ACK then, so
  /// its plans are not to hold the drain up.
  bool shuns(NodeId site) const {
    return step_ != Step::kServing &&
           (deaf_.contains(site.index()) || (members_.of(site).is_out && members_.of(site).since > 0));
  }

  void on_question(NodeId from, const protocol::Question& question);
  void on_answer(NodeId from, const protocol::Answer& answer) { handover_.on_answer(from, answer); }
  /// From a site or an upper node. Returns whether the message was good.
  bool on_roll_answers(NodeId from, Bytes payload);

 private:
  enum class Step : std::uint8_t {
    kServing,
    kSheddingSites,  ///< its echoes ask its sites to find another server
    kHandingOver,    ///< no site names it; its peers stop sending it copies and link reports
    kLeft
  };

  void advance();
  void enter(Step step);
  /// Whether any site has sent a plan since the last call.
  bool was_named();
  bool still_plans(const Site& site) const;
  void note_deaf_sites();
  /// The first that still sends plans.
  std::optional<int> first_stayer() const;
  /// Returns whether the whole server may be stopped, as far as the sites go.
  bool await_sites(bool all_have_left);

  protocol::Context& context_;
  Peers& peers_;
  Sites& sites_;
  Store& store_;
  node::Duty& duty_;
  Handover handover_;
  RollWatch rolls_;
  std::span<SiteWait> waits_;
  node::AwaitedSite awaited_{context_.self, context_.host};
  node::Members members_;  ///< while it drains
  std::set<int> deaf_;     ///< the same
  Step step_ = Step::kServing;
  /// Counted in turns and not by the clock, so that this server's own stall does not pass for quiet.
  node::Duty::Order order_ = 0;
  Slot quiet_ticks_ = 0;
  Slot leaving_ticks_ = 0;
  std::uint64_t plans_seen_ = 0;
};

}  // namespace ranpool::server
