#pragma once

#include "upper/own_word.h"
#include "upper/pages.h"
#include "upper/places.h"
#include "upper/warrantor.h"

namespace ranpool::upper {

/// Settles a site's runs, and pages for what cannot be. A run's tail is whatever it acknowledged after its
/// last mark that arrived. Each such block had two holders in the roll, so none is missing if all servers
/// outside one domain are witnesses: still in the roll's boots, and holding nothing of it. Nothing is dropped
/// on these rules.
class Alarm {
 public:
  static constexpr Slot kSilentSite = slot_at(millis(20));

  /// The arguments outlive it.
  Alarm(protocol::Context& context, Ledger& ledger, Handing& handing, Places& places, const Boots& boots,
        Census& census, Warrantor& warrantor);

  /// All but the present one.
  bool are_earlier_settled() const { return are_earlier_settled_; }
  /// Whether a blank ledger may yet learn from the servers that its site has had users.
  bool awaits_first_answers() const { return ledger_.is_blank() && wants_freed_; }
  /// Whether one that is behind, and lets no run serve, may yet learn from them of users that it has lost.
  bool awaits_lost_users() const { return is_behind() && !warrantor_.is_held() && wants_freed_; }
  /// After a change of the ledger's runs, or of which one is present.
  void on_runs();
  /// Whether all unsettled runs had that warrant, which passes only from a run to the next in
  /// one memory. Those that came before `since`, under an earlier warrant, do not count.
  bool have_unsettled_had(Warrantor::Number warrant, const Run* since = nullptr) const;
  void settle_earlier();
  /// On the present run's word, so it is called once the ledger has that one. Returns whether any was not.
  bool settle_unserved(const protocol::Unserved& runs);
  /// Whether no server has heard the site either, in this silence. If that is not known, it asks them.
  bool ask_whether_gone(Slot silence);
  /// Before the places get a copy of a run that has no warrant.
  void on_copy(const Copy& copy);
  /// `ranpool pool accept`. A page ends only if it is still about what it was when it got that name.
  /// `silence` is as for `tick`, and `is_away` says that the present run cannot tell what the ledger lacks.
  void accept(const node::PageNames& accepted, Slot silence, bool is_away);
  /// Pages at once, before the application resumes. `servers` and `silence` are as the Inquiry found them.
  void on_unproven_ledger(const Witnesses& servers, Slot silence);
  Pages& pages() { return pages_; }
  OwnWord& own_word() { return own_word_; }
  /// Once a slot. `silence` is the present run's, in slots, and `questions` is as for Census::tick.
  /// `is_vouched` says that it serves, with the ACKs and third copies of all unsettled runs in its memory.
  void tick(Slot silence, bool is_vouched, std::int64_t& questions);
  /// Pages at once for a loss that no wait could rule out, so that the node's exit status shows it.
  void on_stop(Slot silence);
  /// The site goes to another node, which pages for it from now on.
  void leave_gauges() { pages_.end_all(); }

 private:
  /// There may then have been runs that the ledger knows nothing of.
  bool is_behind() const { return ledger_.head().behind != Head::Behind::kNo; }
  /// Runs that the site vouches for stay unsettled, so that they are in doubt again if it is lost.
  bool doubts_earlier() const { return !are_earlier_settled_ && !is_vouched_; }
  /// Whether the present run is unsettled, and has been silent for long enough to page.
  bool has_gone_silent(Slot silence) const;
  /// The same, for however long.
  bool has_silent_run(Slot silence) const;
  std::uint64_t name_of_doubt(Slot silence) const;
  void accept_doubt(Slot silence);
  /// Whether hosts of these servers may still serve a withdrawn warrant beyond a cut.
  bool may_serve_unheard(const std::vector<NodeId>& servers) const;
  void accept_behind(bool is_away);
  bool judge(const Census::Answers& answers);
  void judge_freed(const protocol::CopyId& copy);
  void judge_missing(const Census::Answers& answers);
  void judge_pairs(const Census::Answers& answers, const Witnesses& witnesses);
  bool may_move_roll(Slot silence) const;
  /// By what has been heard lately, with no census.
  Witnesses witnesses() const;
  /// As node::Turn::unheard.
  std::set<int> most_unheard() const;
  void count_time(Slot silence);
  void page(Slot silence);

  protocol::Context& context_;
  Ledger& ledger_;
  Handing& handing_;
  Places& places_;
  const Boots& boots_;
  Census& census_;
  Warrantor& warrantor_;
  std::vector<NodeId> silent_at_start_;  ///< as an inquiry without proof found them
  bool are_earlier_settled_ = true;
  bool is_vouched_ = false;
  Slot replaced_ = 0;  ///< as Boots::now: when the last attempts of the latest earlier run had ended
  /// By the steady clock, since a loaded node skips ticks. These go on from what the last life has saved.
  Nanos unsettled_for_ = 0;
  Nanos silent_for_ = 0;
  Nanos counted_ = kNever;
  Nanos settled_at_ = kNever;  ///< the first tick with a set clock since a run last was
  Slot gone_at_ = -1;          ///< as Boots::now: the last round in which no server heard the site
  /// For so many more ticks the Inquiry's page stands. By then this life has heard who can vouch, and the
  /// runs that nobody could prove are in doubt by the usual rule.
  Slot unproven_for_ = 0;
  bool wants_pairs_ = false;
  /// Only the servers can show that an application has gone back while its site is away.
  bool wants_freed_ = true;
  /// And, once a new run has named its users, which later ones a ledger that is behind has lost.
  Slot users_named_ = 0;
  std::uint64_t changes_ = 0;   ///< of the runs in this life, and 1 at first
  std::uint64_t silences_ = 0;  ///< that have ended
  std::uint64_t accepted_ = 0;  ///< the name of a doubt whose page stands until the leases have ended
  Slot last_silence_ = 0;
  Pages pages_{context_.counters};
  OwnWord own_word_{context_, ledger_, boots_};
};

}  // namespace ranpool::upper
