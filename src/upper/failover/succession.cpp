#include "upper/failover/succession.h"

#include <fmt/core.h>

#include "base/error.h"
#include "protocol/readers.h"

namespace ranpool::upper {
namespace {

using node::Counter;

// So that a node which fails soon after each start does not take its sites back each time.
constexpr Slot kToProveItself = slot_at(millis(500));
// The nodes do not read the map together.
constexpr Slot kToLearn = slot_at(millis(500));
constexpr Slot kBetweenLines = slot_at(millis(30'000));
constexpr Slot kBetweenQuestions = slot_at(millis(8));
// So many of the nodes that are next for a site watch whether its upper node reaches it.
constexpr int kWatchingHeirs = 3;
constexpr Slot kShortestAnnounceGap = 2;
constexpr Slot kLongestAnnounceGap = slot_at(millis(50));

// No process has that boot. So the site stays entered with the node that failed with it, and is free for any.
bool is_given_up(const node::StoredTenure& tenure) { return tenure.number != 0 && tenure.boot == 0; }

}  // namespace

Succession::Succession(const SiteLink::Shared& shared, const protocol::Placement& placement,
                       OwnSites& own_sites)
    : shared_(shared),
      context_(shared.context),
      boots_(shared.boots),
      own_sites_(own_sites),
      attendance_(context_, boots_, shared.servers) {
  if (shared.context.settings.dus)
    throw InputError("with pool.dus, an upper node has only its own site's key, so it cannot share storage");
  grow(placement);
}

void Succession::grow(const protocol::Placement& placement) {
  placement_ = &placement;
  attendance_.grow();
  for (auto upper = static_cast<int>(duties_.size()); upper < context_.settings.uppers; ++upper)
    duties_.push_back(&context_.host.duty(NodeId::upper(upper)));
  for (auto site = static_cast<int>(sites_.size()); site < context_.settings.sites; ++site) {
    Site& its = sites_.emplace_back();
    its.home = home_of(site);
    if (has_read_store_) its.stored = context_.host.turns().stored(site).value_or(node::Turn{});
  }
}

int Succession::home_of(int site) const {
  const std::map<int, int>& homes = boots_.members().homes;
  const auto moved = homes.find(site);
  return moved != homes.end() ? moved->second : context_.settings.upper_of_site(site);
}

bool Succession::on_followed(const protocol::Tenure& tenure) {
  if (tenure.site >= sites_.size() || !protocol::is_plausible(tenure.first_slot)) return false;
  OwnSite* own = own_site(tenure.site);
  if (own != nullptr && !tenure.excludes(own->tenure())) return true;
  sites_[tenure.site].highest = std::max(sites_[tenure.site].highest, tenure.number);
  if (own != nullptr) own->yield(tenure.first_slot);
  return true;
}

bool Succession::on_knock(const node::Datagram& datagram) {
  Site& its = sites_[datagram.envelope.from.index()];
  return protocol::read_messages(datagram.messages, [&](const protocol::Knock& answer) {
    its.reach.on_answer(answer.tenure_number != 0 && answer.tenure_number >= its.stored.tenure.number,
                        boots_.now());
    its.is_cut_off = false;
    // No server on this side of a cut may know of the successor.
    OwnSite* own = own_site(datagram.envelope.from.index());
    if (own != nullptr && answer.tenure_number > own->tenure().number && !own->has_claim() &&
        attendance_.misses_an_office())
      own->yield(slot_at(context_.now) + kHandoverSlots);
  });
}

void Succession::drop_lost() {
  for (auto& [site, own] : own_sites_) {
    if (!own.has_claim() || !attempt(own, &OwnSite::has_lost)) continue;
    own.drop_ledger();
    context_.host.turns().ask_to_read();
  }
}

OwnSite* Succession::own_site(int site) const {
  const auto found = own_sites_.find(site);
  return found == own_sites_.end() ? nullptr : &found->second;
}

int Succession::upper_of(int site) const {
  const node::StoredTenure& tenure = sites_[site].stored.tenure;
  return tenure.number != 0 ? tenure.upper : context_.settings.upper_of_site(site);
}

bool Succession::is_offered(int site) const {
  return is_given_up(sites_[site].stored.tenure) || duties_[upper_of(site)]->is_leaving();
}

// What has stopped the site's last node must not stop every other in turn.
bool Succession::ends_with(int site) const {
  for (int other = 0; other < std::ssize(sites_); ++other) {
    if (other != site && upper_of(other) == self() && !sites_[other].refusal.stands() && !is_out(other))
      return false;
  }
  return sites_[site].taken_from.upper == self() && !sites_[site].refusal.stands();
}

// Its home is first. The others follow in a ring that each site enters elsewhere, so that they share the
// load.
int Succession::rank_for(int site) const {
  const int home = sites_[site].home;
  if (home == self()) return 0;
  const auto is_candidate = [&](int upper) { return upper != upper_of(site) && takes_sites(upper); };
  int others = 1;
  int before = 0;
  for (int upper = 0; upper < context_.settings.uppers; ++upper) {
    if (upper == home || upper == self() || !is_candidate(upper)) continue;
    ++others;
    before += upper < self() ? 1 : 0;
  }
  return (is_candidate(home) ? 1 : 0) + (before + site / context_.settings.uppers) % others;
}

bool Succession::is_served_elsewhere(int site) const {
  const int its_upper = upper_of(site);
  return its_upper != self() && attendance_.absence_of(its_upper) < Attendance::kGoneAfter &&
         !is_given_up(sites_[site].stored.tenure) && !is_neglected(site);
}

bool Succession::is_neglected(int site) const {
  const Reach& reach = sites_[site].reach;
  return reach.is_neglected(boots_.now(), 0) && reach.is_neglected(boots_.now(), rank_for(site));
}

bool Succession::holds_up_drain(int site) const {
  const Site& its = sites_[site];
  // It could take back neither a site of a node that shares nothing, nor one that it has failed with.
  if (its.stored.tenure.number == 0 || its.refusal.stands() || is_out(site)) return false;
  return !its.reach.is_absent(boots_.now()) && (upper_of(site) == self() || !its.reach.is_attended());
}

bool Succession::wants(int site) const {
  const Site& its = sites_[site];
  const int its_upper = upper_of(site);
  if (its_upper == self() && own_site(site) != nullptr && own_site(site)->has_claim()) return false;
  const Slot absence = attendance_.absence_of(its_upper);
  const bool is_gone = absence >= Attendance::kGoneAfter;
  const bool is_free = is_given_up(its.stored.tenure);
  if (its.refusal.bars(words_on(its), boots_.now(), is_served_elsewhere(site))) return false;
  // Another boot of this node may have the address.
  if (its_upper == self()) return its.stored.tenure == its.at_start || attendance_.hears_any();
  // A draining node has not left until another serves the site.
  // For as long as it runs, it is better than no node at all.
  const bool is_left_with_it = (own_site(site) != nullptr && !is_served_elsewhere(site)) ||
                               (is_neglected(site) && !boots_.members().of(context_.self).is_out);
  if (attendance_.fit_for() == 0 || !(takes_sites(self()) || is_left_with_it)) return false;
  // The servers remember a tenure that the store has lost, and an upper node that runs enters itself again.
  if (its.stored.tenure.number == 0 && !(is_gone && its.highest != 0)) {
    // Its node shares no storage, or has yet to say. Then it takes the operator's word.
    const bool is_shared =
        is_gone && (context_.settings.shared_storage || attendance_.shares_storage(its_upper));
    if (its.stored.number != 0 || (!is_shared && !is_offered(site) && its.home == its_upper)) return false;
  }
  if (may_be_served_apart(site) && boots_.now() - its.deserted_at > 3 * kBetweenQuestions) return false;
  // One that is first may be cut off from the store, or have failed with the site.
  if (is_gone) return absence >= attendance_.patience() + Attendance::kGoneAfter * rank_for(site);
  if (is_neglected(site)) return true;
  if (is_offered(site)) {
    // A site that does not answer may be down, or only cut off from this node. Its upper node knows which.
    if (!is_free && its.stored.tenure.number != 0 && !answers_since_offer(its) && !is_out(site)) return false;
    return its.offered_for > (is_free ? Attendance::kGoneAfter : kToLearn) * rank_for(site);
  }
  return its.home == self() &&
         (its.is_ordered || (attendance_.fit_for() >= kToProveItself && !its.is_cut_off));
}

// The other side of a split cannot take a site back while it lacks the store, so the site is asked first.
bool Succession::may_be_served_apart(int site) const {
  return (!attendance_.hears_most() || attendance_.misses_an_office()) &&
         attendance_.absence_of(upper_of(site)) >= Attendance::kGoneAfter && !is_offered(site);
}

// A spare may have no address.
bool Succession::is_time_for(int site, Slot period) const {
  return (boots_.now() + site) % period == 0 && !is_out(site);
}

// One that is still reading the ledger attends too. Only `give_back_if_stalled` judges a slow application.
void Succession::knock(int site) {
  Site& its = sites_[site];
  const bool has_it = own_site(site) != nullptr && own_site(site)->has_claim();
  const bool is_open = its.reach.is_open(boots_.now());
  // Where the servers have stopped vouching for this node, the site may just be down.
  if (has_it) its.is_cut_off = !is_open && attendance_.hears_most() && attendance_.fit_for() > 0;
  its.is_cut_off &= its.home == self() && takes_sites(self());
  const Slot held_since = its.reach.held_since();
  // A drain waits for an answer to the heir, and then for the site's word that it has answered its upper
  // node.
  const bool is_offer_new = duties_[upper_of(site)]->is_leaving() && its.offered_for < Reach::kPeriod;
  const bool is_tenure_new = (has_it || !takes_sites(self())) && boots_.now() < held_since + Reach::kPeriod;
  const bool is_urgent =
      (is_offer_new && !answers_since_offer(its)) || (is_tenure_new && !its.reach.is_attended());
  const bool attends = has_it && its.reach.is_open_since(held_since, boots_.now());
  const Slot period = is_urgent ? kBetweenQuestions : Reach::kPeriod;
  if (!is_time_for(site, period)) return;
  if (has_it || upper_of(site) == self() || is_offered(site) || !takes_sites(self()) ||
      rank_for(site) < kWatchingHeirs)
    send_one(context_, NodeId::site(site), protocol::Knock{attends ? its.claimed : 0});
}

// So the heirs learn that they need not reach it. This node keeps its claim until one of them has taken that.
void Succession::give_up_if_silent(const OwnSite& own) {
  const Site& its = sites_[own.index()];
  node::Turns& turns = context_.host.turns();
  if (its.offered_for <= Reach::kPeriod || its.reach.is_open(boots_.now()) || !is_own(its.stored.tenure) ||
      !own.has_claim() || turns.has_swap(own.index()) || !has_heir())
    return;
  node::Turn free = its.stored;
  free.tenure.boot = 0;
  turns.swap(own.index(), {its.stored, free});
}

void Succession::read_store() {
  const node::Turns& turns = context_.host.turns();
  if (const std::uint64_t changes = turns.changes(); std::exchange(store_changes_, changes) == changes)
    return;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    Site& its = sites_[site];
    const node::Turn before = std::exchange(its.stored, turns.stored(site).value_or(node::Turn{}));
    attendance_.on_stored(before, its.stored);
    if (before.tenure != its.stored.tenure) its.reach.on_new_tenure(boots_.now());
    if (!has_read_store_) its.at_start = its.stored.tenure;
  }
  has_read_store_ = true;
}

void Succession::read_map() {
  const node::Members& members = boots_.members();
  const std::optional<node::MapVersion> last = std::exchange(map_version_, members.version);
  if (last == members.version) return;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    Site& its = sites_[site];
    const int home = home_of(site);
    if (std::exchange(its.home, home) != home) its.is_ordered = last && home == self();
  }
}

void Succession::ask_for(int site) {
  Site& its = sites_[site];
  const node::StoredTenure& tenure = its.stored.tenure;
  if (tenure.upper == self() && !is_own(tenure) && !is_given_up(tenure) && its.claimed != 0 &&
      tenure.number > its.claimed) {
    throw ReplacedError(
        fmt::format("another start of {} has taken site-{}. To take it back, start this one again",
                    context_.self.name(), site));
  }
  if (its.asked == its.stored && context_.host.turns().has_swap(site)) return;
  its.asked = its.stored;
  its.refusal.note_try(is_served_elsewhere(site));
  its.taken_from = tenure;
  its.taken_from.upper = upper_of(site);
  node::Turn next = its.stored;
  next.tenure = {self(), context_.boot, std::max(tenure.number, its.highest) + 1};
  its.asked_number = next.tenure.number;
  context_.host.turns().swap(site, {its.stored, next});
}

void Succession::claim(int site) {
  Site& its = sites_[site];
  its.claimed = its.stored.tenure.number;
  its.highest = std::max(its.highest, its.claimed);
  // Another node could not take it, and has given it back.
  if (its.claimed != its.asked_number) its.taken_from = its.stored.tenure;
  its.is_ordered = false;
  its.asked.reset();
  own_sites_.try_emplace(site, shared_, site, placement_->pairs(site)).first->second.claim(its.claimed);
}

// The servers keep all that it has not synced, for whoever claims the ledger next.
void Succession::give_back(OwnSite& own, std::string_view cause) {
  Site& its = sites_[own.index()];
  const bool is_first = its.refusal.note_failure(its.claimed, words_on(its), boots_.now(),
                                                 own.stalled_for() >= its.refusal.patience());
  own.drop_ledger();
  its.is_cut_off = false;
  if (!is_first && boots_.now() - its.logged_at < kBetweenLines) return;
  its.logged_at = boots_.now();
  context_.host.log(true, fmt::format("cannot take site-{}: {}", own.index(), cause));
}

bool Succession::has_heir() const {
  for (int upper = 0; upper < context_.settings.uppers; ++upper) {
    if (upper != self() && takes_sites(upper)) return attendance_.fit_for() > 0;
  }
  return false;
}

void Succession::give_back_if_stalled(OwnSite& own) {
  Site& its = sites_[own.index()];
  if (own.stalled_for() < its.refusal.patience() || !has_heir()) {
    its.awaited_read = 0;
    return;
  }
  // Without the store nobody could take it, and the stall may end first.
  node::Turns& turns = context_.host.turns();
  if (its.awaited_read == 0) its.awaited_read = turns.ask_to_read();
  if (turns.answered() >= its.awaited_read) give_back(own, "the application or its storage hangs");
}

bool Succession::attempt(OwnSite& own, bool (OwnSite::*step)()) try {
  return (own.*step)();
} catch (const ReplacedError&) {
  throw;
} catch (const std::exception& error) {
  if (ends_with(own.index())) throw;
  give_back(own, error.what());
  return false;
}

void Succession::advance(OwnSite& own) {
  Site& its = sites_[own.index()];
  SiteLink& link = *own.link();
  link.follow_store();
  const int last = its.taken_from.upper;
  if (link.turn().is_stale()) {
    if (ends_with(own.index())) {
      ++stale_;
      return;
    }
    return give_back(own, fmt::format("the application's storage lacks its latest ledger. If it is the one "
                                      "that all upper nodes share, and has been restored, run `ranpool pool "
                                      "adopt DIR upper-{}`. If the ledger is gone for good, add --empty",
                                      self()));
  }
  // The last upper node is fenced by now, so this one must not depend on the store any more.
  const bool may_serve = link.turn().has_turn() || (last != self() && link.turn().is_latest(its.stored));
  const bool is_overtaken = its.stored.tenure.number > its.claimed;
  if (own.serving() != nullptr || !may_serve || is_overtaken || !attempt(own, &OwnSite::resume)) return;
  const Slot next = slot_at(context_.now - context_.timing.submitted) + 1;
  const bool is_planned = last != self() && attendance_.is_present(last);
  own.serve(is_planned || own.sends(next) ? next + kHandoverSlots : next);
  its.refusal.end(boots_.now());
  announce_at_ = announce_gap_ = 0;
  if (last == self()) return;
  context_.count(is_planned ? Counter::sites_moved_in : Counter::sites_taken_over);
  context_.host.log(false, fmt::format("has taken site-{} from upper-{}{}", own.index(), last,
                                       is_planned ? "" : ", which is silent"));
}

void Succession::announce() {
  if (std::exchange(boots_changes_, boots_.changes()) != boots_.changes()) announce_at_ = announce_gap_ = 0;
  if (boots_.now() < announce_at_) return;
  announce_gap_ = std::clamp(2 * announce_gap_, kShortestAnnounceGap, kLongestAnnounceGap);
  announce_at_ = boots_.now() + announce_gap_;
  const auto tell_servers = [&](const protocol::Tenure& tenure, bool is_urgent) {
    for (int server = 0; server < context_.settings.servers; ++server) {
      // One that is heard gets it with each lease that is granted or renewed. A spare may have no address.
      if (boots_.of(server) != 0 ? !is_urgent : boots_.is_idle(server)) continue;
      shared_.servers.tell_groups(NodeId::server(server), tenure.site, tenure);
    }
  };
  for (int site = 0; site < std::ssize(sites_); ++site) {
    if (const OwnSite* own = own_site(site); own != nullptr && own->serving() != nullptr) {
      const bool has_moved =
          sites_[site].taken_from.upper != self() || context_.settings.upper_of_site(site) != self();
      tell_servers(own->tenure(), has_moved && announce_gap_ < kLongestAnnounceGap);
    } else if (sites_[site].stored.tenure.number == 0 &&
               attendance_.absence_of(upper_of(site)) >= Attendance::kGoneAfter) {
      // Tenure 0 displaces nobody, so each server answers with the tenure that it follows.
      tell_servers({static_cast<std::uint16_t>(site), static_cast<std::uint16_t>(self())}, true);
    }
  }
}

void Succession::report() {
  const node::Duty::Order order = duties_[self()]->order();
  std::int64_t covered = 0;
  std::int64_t refused = 0;
  const bool is_to_leave = node::Duty::is_to_leave(order);
  bool has_any = false;
  std::optional<int> awaited;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    const Site& its = sites_[site];
    const OwnSite* own = own_site(site);
    const bool is_served = own != nullptr && own->serving() != nullptr;
    covered += is_served && its.home != self() && !duties_[its.home]->is_leaving() ? 1 : 0;
    // A site that another node serves, and that is not this one's, is in no trouble.
    const bool is_wanted = upper_of(site) == self() || !attendance_.is_present(upper_of(site)) ||
                           is_offered(site) || (its.home == self() && takes_sites(self()));
    const bool is_overdue = own != nullptr && own->is_overdue();
    refused += is_overdue || its.refusal.pages(words_on(its), boots_.now(), is_wanted) ? 1 : 0;
    has_any |= own != nullptr || upper_of(site) == self();
    if (is_to_leave && !awaited && holds_up_drain(site)) awaited = site;
  }
  context_.counters.set(Counter::sites_covered, covered);
  context_.counters.set(Counter::sites_declined, refused);
  awaited_.tick(awaited, is_to_leave);
  const bool has_left = is_to_leave && !has_any && !awaited;
  duties_[self()]->report_left(has_left ? order : 0);
  context_.counters.set(Counter::draining, is_to_leave && !has_left ? 1 : 0);
  context_.counters.set(Counter::out_of_service, has_left ? 1 : 0);
}

void Succession::tick() {
  const std::uint64_t read = context_.host.turns().answered();
  read_store();
  attendance_.tick(has_read_store_, read);
  // Boots has no map before its first tick.
  if (!has_read_store_ || boots_.now() == 0) return;
  // What it has just read may name a node that it takes in only in the next slot.
  if (context_.later_edition() != nullptr) return;
  read_map();
  node::Turns& turns = context_.host.turns();
  // One a slot, so that the downlink of the sites that it has stays on time.
  bool may_read = true;
  for (int site = 0; site < std::ssize(sites_); ++site) {
    Site& its = sites_[site];
    if (may_be_served_apart(site) && is_time_for(site, kBetweenQuestions))
      send_one(context_, NodeId::site(site), protocol::Pulse{});
    knock(site);
    its.offered_for = is_offered(site) ? its.offered_for + 1 : 0;
    if (is_own(its.stored.tenure) && its.stored.tenure.number > its.claimed) {
      claim(site);
    } else if (is_own(its.stored.tenure) && its.refusal.is_of(its.stored.tenure.number)) {
      node::Turn back = its.stored;
      const node::StoredTenure& last = its.taken_from;
      back.tenure = {last.upper, last.upper == self() ? 0 : last.boot, its.claimed + 1};
      if (!turns.has_swap(site)) turns.swap(site, {its.stored, back});
    } else if (wants(site)) {
      ask_for(site);
    } else if (its.asked) {
      turns.withdraw(site, *std::exchange(its.asked, std::nullopt));
    }
    OwnSite* own = own_site(site);
    if (own == nullptr) continue;
    if (may_read && attempt(*own, &OwnSite::read_ledger)) may_read = its.taken_from.upper == self();
    if (own->link() != nullptr) advance(*own);
    own->watch_syncs();
    give_back_if_stalled(*own);
    give_up_if_silent(*own);
    if (!own->is_vacant()) continue;
    own_sites_.erase(site);
    shared_.calls.application().release(site);
  }
  announce();
  report();
}

}  // namespace ranpool::upper
