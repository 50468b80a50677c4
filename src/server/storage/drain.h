#pragma once

#include "server/storage/handover.h"

namespace ranpool::server {

/// Takes a server out of service when its duty says so, and puts it back. It asks its sites to go, and does
/// their work meanwhile, so a crash at any point is an ordinary crash.
class Drain {
 public:
  Drain(protocol::Context& context, Peers& peers, Sites& sites, Store& store);

  /// Once a slot.
  void tick();
  /// The server holds nothing that matters, and speaks only to the upper nodes, of what it holds.
  bool has_left() const { return step_ == Step::kLeft; }
  /// Some site has stayed far too long though it has other servers to go to, so no site's work is taken.
  bool shuns_sites() const { return stayed_ticks_ > kPatienceTicks; }

  void on_question(NodeId from, const protocol::Question& question);
  void on_answer(NodeId from, const protocol::Answer& answer) { handover_.on_answer(from, answer); }

 private:
  static constexpr Slot kPatienceTicks = slot_at(millis(500));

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
  bool has_other_pair() const;
  void watch_stayers();

  protocol::Context& context_;
  Peers& peers_;
  Sites& sites_;
  Store& store_;
  node::Duty& duty_;
  Handover handover_;
  Step step_ = Step::kServing;
  /// Counted in turns and not by the clock, so that this server's own stall does not pass for quiet.
  node::Duty::Order order_ = 0;
  Slot quiet_ticks_ = 0;
  Slot stayed_ticks_ = 0;
  std::uint64_t plans_seen_ = 0;
};

}  // namespace ranpool::server
