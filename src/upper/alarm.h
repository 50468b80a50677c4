#pragma once

#include "upper/places.h"
#include "upper/share.h"

namespace ranpool::upper {

/// Settles a site's runs, and pages for what cannot be. A run's tail is whatever it acknowledged after its
/// last mark that arrived. Each such block had two holders in the roll, so none is missing if all servers
/// outside one domain are witnesses: still in the roll's boots, and holding nothing of it. Nothing is dropped
/// on these rules.
class Alarm {
 public:
  /// The arguments outlive it.
  Alarm(protocol::Context& context, Ledger& ledger, Handing& handing, Places& places, const Boots& boots,
        Census& census);

  /// All but the present one.
  bool are_earlier_settled() const { return are_earlier_settled_; }
  /// Whether a blank ledger may yet learn from the servers that its site has had users.
  bool awaits_first_answers() const { return ledger_.is_blank() && wants_freed_; }
  /// After a change of the ledger's runs, or of which one is present.
  void on_runs();
  /// `ranpool pool accept`. It covers the present run only if that is silent.
  void accept(bool is_silent);
  /// Once a slot. `silence` is the present run's, in slots, and `questions` is as for Census::tick.
  void tick(Slot silence, std::int64_t& questions);
  /// The site goes to another node, which pages for it from now on.
  void leave_gauges() {
    for (Share* share : {&in_doubt_, &missing_, &behind_}) share->set(0);
  }

 private:
  struct Unwitnessed {
    std::vector<NodeId> restarted;
    std::vector<NodeId> silent;
    bool has_two_domains = false;
  };

  /// There may then have been runs that the ledger knows nothing of.
  bool is_behind() const { return ledger_.head().behind != Head::Behind::kNo; }
  void settle_earlier();
  bool judge(const Census::Answers& answers);
  void judge_freed(const protocol::CopyId& copy);
  void judge_missing(const Census::Answers& answers);
  Unwitnessed unwitnessed() const;
  void page(Slot silence);

  protocol::Context& context_;
  Ledger& ledger_;
  Handing& handing_;
  Places& places_;
  const Boots& boots_;
  Census& census_;
  bool are_earlier_settled_ = true;
  Slot replaced_ = 0;   ///< as Boots::now: when the last attempts of the latest earlier run had ended
  Slot unsettled_ = 0;  ///< and since when there have been unsettled ones
  /// Only the servers can show that an application has gone back while its site is away.
  bool wants_freed_ = true;
  /// And, once a new run has named its users, which later ones a ledger that is behind has lost.
  Slot users_named_ = 0;
  Share in_doubt_{context_.counters, node::Counter::runs_in_doubt};
  Share missing_{context_.counters, node::Counter::missing_blocks};
  Share behind_{context_.counters, node::Counter::ledgers_behind};
};

}  // namespace ranpool::upper
