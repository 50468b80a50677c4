#pragma once

#include "node/awaited_site.h"
#include "upper/attendance.h"
#include "upper/reach.h"
#include "upper/refusal.h"
#include "upper/seat.h"

namespace ranpool::upper {

/// Takes and gives up sites, for a node whose application shares its storage.
///
/// To take one, it enters itself in the map's store for a new term, claims the ledger, and tells the servers
/// and the site. The claim alone keeps two nodes from delivering. The store only keeps them from taking the
/// claim from each other without end, so while it is away nothing moves and nothing stops.
class Succession {
 public:
  /// From a planned takeover to its first downlink slot. The site names all of its users meanwhile.
  static constexpr Slot kHandoverSlots = slot_at(millis(32));

  /// The arguments, and what `shared` names, outlive it.
  Succession(const SiteLink::Shared& shared, const protocol::Placement& placement, Seats& seats);
  void grow(const protocol::Placement& placement);

  Attendance& attendance() { return attendance_; }
  /// A server's or the site's word of whom it follows. Returns whether it was good.
  bool on_followed(const protocol::Tenure& tenure);
  /// A site that this node does not serve has said that its upper node is silent.
  void on_deserted(int site) { sites_[site].deserted_at = boots_.now(); }
  /// A site's answer. Returns whether it was good.
  bool on_knock(const node::Datagram& datagram);
  /// After each Calls::look, before anything is confirmed.
  void drop_lost();
  /// Once a slot. Throws ReplacedError if another start of this node has taken a site from it.
  void tick();
  bool is_turn_due() const { return attendance_.is_turn_due(); }

  bool has_read_store() const { return has_read_store_; }
  /// The stale ledgers for which this node must stop.
  std::int64_t stale() const { return stale_; }

 private:
  struct Site {
    node::Turn stored;
    node::Holder at_start;
    node::Holder taken_from;
    std::optional<node::Turn> asked;  ///< what the store had when this node asked for the site
    node::Term asked_term = 0;
    node::Term claimed = 0;  ///< the last that this life has
    node::Term highest = 0;  ///< that it or a peer has known
    int home = 0;
    bool is_ordered = false;               ///< the map has given it to this node during this life
    Slot offered_for = 0;                  ///< its holder has given it up, or is sent away
    std::uint64_t awaited_read = 0;        ///< of the store, before it is given up for a stall
    Slot deserted_at = slot_at(kLongAgo);  ///< as Boots::now
    Reach reach;
    bool is_cut_off =
        false;  ///< it was this node's own when it stopped answering, and has not answered since
    Refusal refusal;
    Slot logged_at = 0;  ///< the refusal, as Boots::now
  };

  int self() const { return context_.self.index(); }
  bool is_own(const node::Holder& holder) const {
    return holder.upper == self() && holder.boot == context_.boot;
  }
  Seat* seat_of(int site) const;
  int home_of(int site) const;
  int holder_of(int site) const;
  bool takes_sites(int upper) const { return attendance_.is_present(upper) && !duties_[upper]->is_leaving(); }
  Refusal::Words words_on(const Site& its) const {
    return {its.stored.adoption.id, boots_.members().version};
  }
  bool is_offered(int site) const;
  bool answers_since_offer(const Site& its) const {
    return its.reach.is_open_since(boots_.now() - its.offered_for + 1, boots_.now());
  }
  bool is_out(int site) const { return boots_.members().of(NodeId::site(site)).is_out; }
  bool has_heir() const;
  /// Whether the node has nothing left to run for once it loses that site.
  bool ends_with(int site) const;
  /// How many nodes come before this one for the site, leaving out its holder.
  int rank_for(int site) const;
  bool is_served_elsewhere(int site) const;
  /// Whether the site answers this node and not its holder, and it is this node's turn.
  bool is_neglected(int site) const;
  /// Whether a drain of this node must wait, since the site runs and has not answered another.
  bool holds_up_drain(int site) const;
  bool wants(int site) const;
  /// Whether its holder is gone only in the view of a few servers.
  bool may_be_served_apart(int site) const;
  template <typename Question>
  void ask(int site, Slot period, const Question& question);
  void knock(int site);
  void read_store();
  void read_map();
  void ask_for(int site);
  void claim(int site);
  void advance(Seat& seat);
  /// Takes a step of the application's. If that throws, the site is given back, unless the node `ends_with`
  /// it.
  bool attempt(Seat& seat, bool (Seat::*step)());
  void give_back(Seat& seat, std::string_view cause);
  void give_back_if_stalled(Seat& seat);
  /// Of a node that is sent away.
  void give_up_if_silent(const Seat& seat);
  void announce();
  void report();

  SiteLink::Shared shared_;
  protocol::Context& context_;
  const Boots& boots_;
  const protocol::Placement* placement_ = nullptr;
  Seats& seats_;
  Attendance attendance_;
  node::AwaitedSite awaited_{context_.self, context_.host};
  std::vector<node::Duty*> duties_;  ///< by upper node
  std::vector<Site> sites_;
  std::uint64_t store_changes_ = 0;
  std::uint64_t boots_changes_ = 0;
  std::optional<node::MapVersion> map_version_;
  bool has_read_store_ = false;
  std::int64_t stale_ = 0;
  Slot announce_at_ = 0;  ///< as Boots::now
  Slot announce_gap_ = 0;
};

}  // namespace ranpool::upper
