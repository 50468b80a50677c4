#include "upper/site_link.h"

#include <algorithm>
#include <bit>

#include "protocol/aired_messages.h"

namespace ranpool::upper {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

// Echoes only spare the site from repeating itself, so they can wait to share a datagram.
constexpr Slot kEchoSlots = 4;
// A block is released before its mark is reported, so one that is this much later has met a fault.
constexpr Slot kWantSlots = 8;
constexpr Slot kGapPatience = slot_at(millis(20));
constexpr int kWantedPerRound = 128;
// One slow sync can end thousands of users, and grants would wait behind them on a thin link.
constexpr int kVacanciesPerRound = 256;
// One datagram at the smallest MTU.
constexpr std::size_t kPlacesPerWelcome = 36;

}  // namespace

SiteLink::SiteLink(Context& context, int site, Pair pair, Reorder& reorder, ServerLinks& servers,
                   Views& views)
    : context_(context),
      reorder_(reorder),
      servers_(servers),
      views_(views),
      duty_(context.host.duty(NodeId::site(site))),
      outbox_(context, NodeId::site(site)),
      census_(context, site, reorder, servers, views),
      first_user_(site * context.settings.users_per_site()),
      flags_(context.settings.users_per_site()),
      notice_{slot_at(kLongAgo), pair},
      // Sites take turns.
      ticks_(site / context.settings.uppers) {
  owed_safe_.reserve(flags_.size());
  lagging_.reserve(flags_.size());
}

bool SiteLink::on_datagram(const node::Datagram& datagram) {
  heard_ = true;
  // Its last life's clock may have been ahead.
  if (std::exchange(boot_, datagram.envelope.boot) != boot_) {
    notice_.slot = slot_at(kLongAgo);
    join_ = {};
    owes_welcome_ = false;
  }
  const bool is_good = fronthaul::for_each_message(
      datagram.messages, [&](std::uint8_t type, Bytes payload) { return on_message(type, payload); });
  introduce();
  return is_good;
}

// Each start of the site is told, so that it can refuse a lineage that this one has replaced.
void SiteLink::introduce() {
  const node::Lineages* lineages = context_.lineages;
  if (lineages == nullptr || recognised_by_ == boot_ || ticks_ < next_introduction_) return;
  next_introduction_ = ticks_ + kEchoSlots;
  outbox_.add(Introduction{lineages->own(), !lineages->is_inherited()});
  outbox_.flush();
}

bool SiteLink::on_message(std::uint8_t type, Bytes payload) {
  if (type == Recognition::kType) {
    return for_each_entry<Recognition>(payload, [&](const Recognition& said) {
      if (said.boot == context_.boot) recognised_by_ = boot_;
    });
  }
  if (type == Outranked::kType) {
    return for_each_entry<Outranked>(payload, [&](const Outranked& said) {
      if (said.upper == context_.boot && !std::exchange(is_outranked_, true))
        context_.count(node::Counter::refused_by_sites);
    });
  }
  // Its clock is for others to read.
  if (context_.lineages != nullptr && recognised_by_ == 0) return type != Ping::kType && type != Pong::kType;
  switch (type) {
    case PairNotice::kType:
      return for_each_entry<PairNotice>(payload, [&](const PairNotice& notice) {
        context_.host.history().record(history::Report(outbox_.to(), boot_, notice.slot));
        return on_notice(notice);
      });
    case Mark::kType:
      return for_each_entry<Mark>(payload, [&](const Mark& mark) { return on_mark(mark.block, false); });
    case Leave::kType:
      return for_each_entry<Leave>(payload, [&](const Leave& leave) { return on_mark(leave.block, true); });
    case GivenUp::kType:
      return for_each_entry<GivenUp>(payload, [&](const GivenUp& said) { return on_given_up(said); });
    case Overtaken::kType:
      return for_each_entry<Overtaken>(payload, [&](const Overtaken& said) { return on_overtaken(said); });
    case Disowned::kType:
      return for_each_entry<Disowned>(payload, [&](const Disowned& said) { return on_disowned(said); });
    case Gone::kType:
      return for_each_entry<Gone>(payload, [&](const Gone& gone) { return on_gone(gone); });
    case Join::kType:
      // One to a datagram, so that the answers are bounded too.
      return payload.size() == wire_size<Join>() &&
             for_each_entry<Join>(payload, [&](const Join& join) { return on_join(join); });
    default:
      return false;
  }
}

bool SiteLink::on_notice(const PairNotice& notice) {
  const auto& [owner, standby] = notice.pair;
  if (!context_.is_server(owner) || !context_.is_server(standby) || owner == standby) return false;
  if (notice.slot <= notice_.slot) return true;
  notice_ = notice;
  if (!notice.joined) return true;
  silent_slots_ = 0;
  has_served_ = true;
  watch_drain(notice);
  const ViewReport& view = notice.view;
  if (notice.left != 0 && views_.members().of(outbox_.to()).is_drained && view.upper == context_.boot &&
      view.held == views_.number() && !census_.has_orphans())
    views_.on_emptied(outbox_.to());
  if (context_.planted(PlantedBug::kTrustOldReport))
    census_.on_closed(views_.number(), views_.members().version);
  if (view.upper == context_.boot && view.closed <= views_.number()) {
    census_.on_closed(view.closed, view.closed_version);
  } else {
    census_.on_closed(0, 0);
  }
  if ((view.upper != context_.boot || view.held != views_.number()) && may_serve(0)) send_view();
  return true;
}

// The site's word is for one version of the map, so that a drain which was called off does not count for the
// next.
void SiteLink::watch_drain(const PairNotice& notice) {
  if (notice.awaits != 0 && !census_.has_orphans()) outbox_.add(Settled{boot_, notice.awaits});
  const node::Duty::Order order = duty_.order();
  if (node::Duty::is_to_leave(order) && notice.left != 0 &&
      notice.left >= context_.host.known_map().version() && !census_.has_orphans())
    duty_.report_left(order);
}

bool SiteLink::on_overtaken(const Overtaken& overtaken) {
  if (overtaken.block.user - first_user_ >= flags_.size()) return false;
  if (overtaken.upper != context_.boot) return true;
  reorder_.on_overtaken(overtaken.block);
  outbox_.add(overtaken);
  return true;
}

// The cursor is right if the site's memory is old. A site's word must not stop this node.
bool SiteLink::on_disowned(const Disowned& disowned) {
  const auto& [user, safe] = disowned.safe;
  if (user - first_user_ >= flags_.size()) return false;
  if (disowned.upper != context_.boot || safe != reorder_.place(user).safe) return true;
  is_vouched_ |= reorder_.witnessed(user) > disowned.after;
  // The first time, another place may yet vouch for all.
  if (std::exchange(flags_[user - first_user_].disowned, true) && !is_vouched_) reorder_.disown(user);
  return true;
}

void SiteLink::end_users(node::MapVersion removed) {
  views_.on_orphaning(index(), context_.now, removed == 0);
  census_.end_users(trace(), removed);
}

bool SiteLink::on_mark(const BlockId& mark, bool last) {
  if (!(last ? reorder_.on_leave(index(), mark) : reorder_.on_mark(index(), mark))) return false;
  census_.on_mark(mark);
  const Reorder::Place& place = reorder_.place(mark.user);
  if (place.safe >= mark.seq) on_safe(mark.user);
  // A removed site gets no Vacancy, which is how any other learns that a user's last blocks are safe.
  if (last && !may_serve(0) && count_of(mark.seq) > 0 && generation_of(place.safe) > generation_of(mark.seq))
    outbox_.add(Safe{mark});
  // A Leave is repeated until its Vacancy, which waits for a sync. The site's downlink must not.
  const Generation present = generation_of(place.cursor);
  if (last ? generation_of(mark.seq) < present : generation_of(mark.seq) == present) outbox_.add(Mark{mark});
  if (place.cursor < place.mark && !std::exchange(flags_[mark.user - first_user_].lagging, true))
    lagging_.push_back({mark.user});
  return true;
}

bool SiteLink::on_given_up(const GivenUp& given_up) {
  const auto& [user, seq] = given_up.block;
  if (given_up.next - seq > Settings::kWindow || given_up.next > last_seq_of(seq) ||
      !on_mark(given_up.block, false))
    return false;
  // If the cursor is not there yet, a repeat will find it there.
  if (const Seq cursor = reorder_.place(user).cursor; cursor >= seq && cursor < given_up.next)
    announce_gap(user, given_up.next);
  return true;
}

// First to the site's pair. If the site has to repeat itself for long, to all. If too few answer, the
// application's record says so instead, which it saves no later than the cursor.
void SiteLink::announce_gap(UserId user, Seq next) {
  auto found = gaps_.find(user);
  if (found != gaps_.end() && found->second.next <= reorder_.place(user).cursor) {
    gaps_.erase(found);
    found = gaps_.end();
  }
  const bool is_new = found == gaps_.end();
  if (is_new) found = gaps_.emplace(user, Gap{next, ticks_, ticks_, Recognisers(context_.settings)}).first;
  Gap& gap = found->second;
  if (views_.exist() && ticks_ > gap.began + kGapPatience) views_.note_untold_gaps(index(), true);
  if (views_.orphaning(index()).has_untold_gaps) {
    gaps_.erase(found);
    return reorder_.give_up(user, next);
  }
  if (!is_new && ticks_ < gap.told + kWantSlots) return;
  gap.told = ticks_;
  for (int server = 0; server < context_.settings.servers; ++server) {
    const NodeId id = NodeId::server(server);
    if (is_new ? id == pair().owner || id == pair().standby : !gap.echoes.has(id))
      servers_.to(id, index()).add(Passing{context_.boot, {user, gap.next}});
  }
}

void SiteLink::on_passing(NodeId server, const Passing& passing) {
  const auto& [user, next] = passing.next;
  const auto found = gaps_.find(user);
  if (passing.upper != context_.boot || found == gaps_.end() || found->second.next != next) return;
  found->second.echoes.add(server);
  if (!found->second.echoes.are_enough(views_.members())) return;
  gaps_.erase(found);
  reorder_.give_up(user, next);
}

bool SiteLink::on_gone(const Gone& gone) {
  if (gone.block.user - first_user_ >= flags_.size()) return false;
  const Reorder::Place& place = reorder_.place(gone.block.user);
  if (gone.block.seq == place.cursor && place.cursor < place.mark)
    census_.skip(gone.block.user, std::min(gone.next, place.mark));
  return true;
}

Census::Trace SiteLink::trace() {
  Census::Trace trace =
      has_served_ || views_.may_have_served(index()) ? Census::Trace::kPresentUsers : Census::Trace::kNone;
  for (UserId user = first_user_; user - first_user_ < flags_.size(); ++user) {
    const Reorder::Place& place = reorder_.place(user);
    const Seq furthest = std::max({place.cursor, place.mark, place.after});
    if (furthest > 0)
      trace =
          std::max(trace, count_of(furthest) > 0 ? Census::Trace::kPresentUsers : Census::Trace::kEndedUsers);
  }
  return trace;
}

// A site that this node's map has removed, or has not seen added, could have its users ended under it.
bool SiteLink::may_serve(node::MapVersion since) const {
  const node::Members& members = views_.members();
  return views_.exist() && (context_.planted(PlantedBug::kEndAddedSite) ||
                            (!members.of(outbox_.to()).is_out && since <= members.version));
}

void SiteLink::send_view() {
  const node::Members& members = views_.members();
  std::vector<std::uint8_t> bits((context_.settings.servers + 7) / 8);
  for (int server = 0; server < context_.settings.servers; ++server)
    bits[server / 8] |= members.of(NodeId::server(server)).is_idle() ? 0 : 1 << server % 8;
  census_.on_given();
  const node::Members::Term own = members.of(outbox_.to());
  outbox_.add_with(View{boot_, views_.number(), members.version, own.since, 0, own.is_drained}, bits);
  outbox_.flush();
}

bool SiteLink::on_join(const Join& join) {
  if (join.first >= flags_.size()) return false;
  if (join.upper != context_.boot) {
    outbox_.add(Hello{true});
    outbox_.flush();
    return true;
  }
  if (join.attempt < join_.attempt || !may_serve(join.since)) return true;
  const Join last = std::exchange(join_, join);
  census_.on_join(!join.fresh);
  if (last.attempt != join.attempt) starts_clean_ = join.fresh;
  // A boot that asks afresh twice in a row has served nobody in between, so there are no users to end.
  if (last.attempt != join.attempt && !(last.fresh && join.fresh)) {
    must_renew_ = join.fresh && !context_.planted(PlantedBug::kReuseNumbers);
    if (!join.resumes && (!must_renew_ || census_.is_new())) census_.call_roll();
  }
  owes_welcome_ = true;
  welcome();
  return true;
}

// So the site can air its downlink while its Welcome waits for a sync. No more at once than that would take.
void SiteLink::tell_generations() {
  for (std::size_t left = std::min(kPlacesPerWelcome, flags_.size()); left > 0; --left) {
    const auto user = static_cast<UserId>(first_user_ + next_told_++ % flags_.size());
    outbox_.add(Mark{{user, first_seq(generation_of(reorder_.place(user).cursor))}});
  }
}

// This node's file may have been put back together with the site's. A holder would then have shown the blocks
// of a later start, unless both have lost their disks, or one has and the other is silent.
Boot SiteLink::earlier_boot() const {
  const Incarnations& known = context_.incarnations;
  Spread no_witnesses(context_.settings);
  bool has_new_disk = false;
  for (int index = 0; index < context_.settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    const bool is_silent = views_.boot_in(views_.number(), index) == 0;
    if (views_.members().of(server).is_idle() || !(is_silent || known.was_replaced(server))) continue;
    has_new_disk |= !is_silent;
    no_witnesses.add(server);
  }
  const bool is_unconfirmed = (has_new_disk && no_witnesses.has_two_domains()) || !census_.has_witness();
  return is_unconfirmed && known.is_earlier_from_disk(outbox_.to()) ? 0 : known.earlier_boot_of(outbox_.to());
}

void SiteLink::welcome() {
  if (census_.is_busy() && !(must_renew_ && !census_.is_new())) return;
  // The first generation is for a site that no life of this node can have welcomed.
  if (std::exchange(must_renew_, false) && !census_.is_new()) return end_users(0);
  // Or a later life could lose the site's first blocks, and know of no reason for the alarm.
  owes_welcome_ = may_serve(join_.since) && !views_.note_welcome(index());
  if (owes_welcome_ || !may_serve(join_.since)) return;
  std::array<std::uint8_t, kPlacesPerWelcome * wire_size<Place>()> bytes{};
  WireWriter places(bytes.data());
  std::uint32_t next = join_.first;
  for (; next < flags_.size() && places.at() < bytes.data() + bytes.size(); ++next) {
    const Reorder::Place& place = reorder_.place(first_user_ + next);
    // A generation that the application could still lose the start of must not be used.
    if (generation_of(place.safe) != generation_of(place.cursor)) return tell_generations();
    const Seq mark = std::max(place.mark, place.cursor);
    if (mark > 0 || place.after > 0) places.put(Place{{first_user_ + next, place.safe}, mark, place.after});
  }
  has_served_ = true;
  if (next == flags_.size() && std::exchange(starts_clean_, false)) {
    census_.on_closed(views_.number(), views_.members().version);
    views_.note_untold_gaps(index(), false);
  }
  send_view();
  // 0.4.0 ended a removed site's users without a record of that.
  const Nanos orphaned =
      std::max<Nanos>(views_.orphaning(index()).time, views_.members().of(outbox_.to()).since > 0 ? 1 : 0);
  outbox_.add_with(
      Welcome{boot_, join_.attempt, join_.first, next, 0, census_.has_orphans(), is_vouched_, orphaned,
              earlier_boot(), views_.orphaning(index()).renewed, census_.generations_heard()},
      Bytes(bytes.data(), places.at()));
  outbox_.flush();
}

void SiteLink::on_safe(UserId user) {
  if (!std::exchange(flags_[user - first_user_].owed_safe, true)) owed_safe_.push_back(user);
}

void SiteLink::tell_safe() {
  int vacancies = 0;
  std::erase_if(owed_safe_, [&](UserId user) {
    const Reorder::Place& place = reorder_.place(user);
    const Seq safe = place.safe;
    if (count_of(safe) > 0) outbox_.add(Safe{{user, safe}});
    // Not to a removed site, whose places may yet move on again. It joins when it is added.
    const bool is_ending = place.orphaned || generation_of(place.cursor) != generation_of(safe);
    if (count_of(safe) == 0 && safe > 0 && !is_ending && may_serve(0)) {
      if (++vacancies > kVacanciesPerRound) return false;
      outbox_.add(Vacancy{{user, safe}});
    }
    flags_[user - first_user_].owed_safe = false;
    return true;
  });
}

void SiteLink::want_missing() {
  std::erase_if(lagging_, [&](const Lagging& lagging) {
    const Reorder::Place& place = reorder_.place(lagging.user);
    return !(flags_[lagging.user - first_user_].lagging = place.cursor < place.mark);
  });
  int wanted = 0;
  auto next = lagging_.begin();
  for (; next != lagging_.end() && wanted < kWantedPerRound; ++next) {
    const Reorder::Place& place = reorder_.place(next->user);
    const bool moved = std::exchange(next->cursor, place.cursor) != place.cursor;
    if (!std::exchange(next->looked, true) || moved) continue;
    Want want{{next->user, place.cursor}};
    for (Seq ahead = 0; ahead < std::min<Seq>(place.mark - place.cursor, 64); ++ahead) {
      if (!reorder_.has({next->user, place.cursor + ahead})) want.missing |= std::uint64_t{1} << ahead;
    }
    outbox_.add(want);
    wanted += std::popcount(want.missing);
  }
  std::rotate(lagging_.begin(), next, lagging_.end());
}

bool SiteLink::is_all_synced() const {
  for (UserId user = first_user_; user - first_user_ < flags_.size(); ++user) {
    if (reorder_.place(user).safe != reorder_.place(user).cursor) return false;
  }
  return true;
}

void SiteLink::watch_removal() {
  const node::Members::Term term = views_.members().of(outbox_.to());
  // A spare that has never been in has had no users.
  const bool is_removed = term.is_out && term.since > 0 && census_.has_fresh_map();
  silent_slots_ = is_removed ? silent_slots_ + 1 : 0;
  if (silent_slots_ == kSilentSlots) end_users(term.since);
  if (silent_slots_ > kSilentSlots && !term.is_empty && !census_.has_orphans() && is_all_synced())
    views_.on_emptied(outbox_.to());
}

void SiteLink::tick(std::int64_t& questions) {
  watch_removal();
  census_.tick(questions);
  if (census_.has_gone_back() != views_.orphaning(index()).has_gone_back)
    views_.note_gone_back(index(), census_.has_gone_back());
  if (owes_welcome_) welcome();
  if (++ticks_ % kWantSlots == 0) want_missing();
  if (ticks_ % kEchoSlots != 0) return;
  tell_safe();
  // Even with nothing to echo, the site must learn of a new life.
  if (std::exchange(heard_, false) && outbox_.empty()) outbox_.add(Hello{true});
  outbox_.flush();
}

}  // namespace ranpool::upper
