#include "upper/site_link.h"

#include <algorithm>
#include <bit>

namespace ranpool::upper {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

// Echoes only spare the site from repeating itself, so they can wait to share a datagram.
constexpr Slot kEchoSlots = 4;
// A block is released before its mark is reported, so one that is this much later has met a fault.
constexpr Slot kWantSlots = 8;
constexpr int kWantedPerRound = 128;
// One datagram at the smallest MTU.
constexpr std::size_t kPlacesPerWelcome = 36;

}  // namespace

SiteLink::SiteLink(Context& context, int site, Pair pair, Reorder& reorder, ServerLinks& servers,
                   ServerSigns& signs)
    : context_(context),
      reorder_(reorder),
      duty_(context.host.duty(NodeId::site(site))),
      outbox_(context, NodeId::site(site)),
      census_(context, site, reorder, servers, signs),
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
  if (std::exchange(life_, datagram.envelope.life) != life_) {
    notice_.slot = slot_at(kLongAgo);
    checkpoint_ = slot_at(kNever);
  }
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    switch (type) {
      case PairNotice::kType:
        return for_each_entry<PairNotice>(payload, [&](const auto& notice) { return on_notice(notice); });
      case Mark::kType:
        return for_each_entry<Mark>(payload, [&](const Mark& mark) { return on_mark(mark.block, false); });
      case Leave::kType:
        return for_each_entry<Leave>(payload, [&](const Leave& leave) { return on_mark(leave.block, true); });
      case Gone::kType:
        return for_each_entry<Gone>(payload, [&](const Gone& gone) { return on_gone(gone); });
      case Join::kType:
        // One to a datagram, so that the answers are bounded too.
        return payload.size() == wire_size<Join>() && for_each_entry<Join>(payload, [&](const Join& join) {
                 return on_join(join, datagram.envelope.boot);
               });
      default:
        return false;
    }
  });
}

bool SiteLink::on_notice(const PairNotice& notice) {
  const auto& [owner, standby] = notice.pair;
  if (!context_.is_server(owner) || !context_.is_server(standby) || owner == standby) return false;
  if (notice.slot <= notice_.slot) return true;
  notice_ = notice;
  silent_slots_ = 0;
  if (notice.unsafe_from == PairNotice::kUnknown) return true;
  has_served_ = true;
  const bool passed = notice.unsafe_from > checkpoint_;
  if (passed) census_.set_safe_until(checkpoint_heard_);
  if (passed || checkpoint_ == slot_at(kNever)) {
    checkpoint_ = notice.slot;
    // A new upper node cannot tell a replay from news, so a report proves nothing beyond its own slot.
    checkpoint_heard_ = is_plausible(notice.slot) ? std::min(context_.now, slot_end(notice.slot)) : kLongAgo;
  }
  return true;
}

bool SiteLink::on_mark(const BlockId& mark, bool last) {
  if (!(last ? reorder_.on_leave(index(), mark) : reorder_.on_mark(index(), mark))) return false;
  const Reorder::Place& place = reorder_.place(mark.user);
  if (place.safe >= mark.seq) on_safe(mark.user);
  if (!last && generation_of(mark.seq) == generation_of(place.cursor)) outbox_.add(Mark{mark});
  if (place.cursor < place.mark && !std::exchange(flags_[mark.user - first_user_].lagging, true))
    lagging_.push_back({mark.user});
  return true;
}

bool SiteLink::on_gone(const Gone& gone) {
  if (gone.block.user - first_user_ >= flags_.size()) return false;
  const Reorder::Place& place = reorder_.place(gone.block.user);
  if (gone.block.seq == place.cursor && place.cursor < place.mark)
    census_.skip(gone.block.user, std::min(gone.next, place.mark));
  return true;
}

Census::Trace SiteLink::trace() {
  Census::Trace trace = has_served_ ? Census::Trace::kPresentUsers : Census::Trace::kNone;
  for (UserId user = first_user_; user - first_user_ < flags_.size(); ++user) {
    const Reorder::Place& place = reorder_.place(user);
    const Seq furthest = std::max({place.cursor, place.mark, place.after});
    if (furthest > 0)
      trace =
          std::max(trace, count_of(furthest) > 0 ? Census::Trace::kPresentUsers : Census::Trace::kEndedUsers);
  }
  return trace;
}

bool SiteLink::on_join(const Join& join, Boot boot) {
  if (join.first >= flags_.size()) return false;
  if (join.upper != context_.boot) {
    outbox_.add(Hello{true});
    outbox_.flush();
    return true;
  }
  if (join.fresh && !context_.planted(PlantedBug::kReuseNumbers) &&
      std::exchange(renewed_for_, boot) != boot) {
    // The first generation is for a site that one of the two ends knows never to have served.
    const Census::Trace known = trace();
    if (known != Census::Trace::kNone || !(context_.is_original() || join.early))
      census_.end_users(known, true);
  }
  if (!join.fresh && std::exchange(called_for_, boot) != boot) census_.call_roll();
  if (!census_.is_busy()) welcome(join, boot);
  return true;
}

void SiteLink::welcome(const Join& join, Boot boot) {
  std::array<std::uint8_t, kPlacesPerWelcome * wire_size<Place>()> bytes{};
  WireWriter places(bytes.data());
  std::uint32_t next = join.first;
  for (; next < flags_.size() && places.at() < bytes.data() + bytes.size(); ++next) {
    const Reorder::Place& place = reorder_.place(first_user_ + next);
    // A generation that the application could still lose the start of must not be used.
    if (generation_of(place.safe) != generation_of(place.cursor)) return;
    const Seq mark = std::max(place.mark, place.cursor);
    if (mark > 0 || place.after > 0) places.put(Place{{first_user_ + next, place.safe}, mark, place.after});
  }
  has_served_ = true;
  outbox_.add_with(Welcome{boot, join.fresh, join.first, next}, Bytes(bytes.data(), places.at()));
  outbox_.flush();
}

void SiteLink::on_safe(UserId user) {
  if (!std::exchange(flags_[user - first_user_].owed_safe, true)) owed_safe_.push_back(user);
}

void SiteLink::tell_safe() {
  for (const UserId user : owed_safe_) {
    flags_[user - first_user_].owed_safe = false;
    const Seq safe = reorder_.place(user).safe;
    if (count_of(safe) > 0) outbox_.add(Safe{{user, safe}});
    // Not to a removed site, whose places may yet move on again.
    if (count_of(safe) == 0 && safe > 0 && !duty_.is_removed()) outbox_.add(Vacancy{{user, safe}});
  }
  owed_safe_.clear();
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

void SiteLink::watch_removal() {
  if (duty_.is_removed()) {
    owed_vacancies_ = true;
    if (++silent_slots_ == kSilentSlots) census_.end_users(trace(), false);
    return;
  }
  silent_slots_ = 0;
  if (!heard_ || !std::exchange(owed_vacancies_, false)) return;
  for (UserId index = 0; index < flags_.size(); ++index) on_safe(first_user_ + index);
}

void SiteLink::tick(std::int64_t& questions) {
  watch_removal();
  census_.tick(questions);
  if (++ticks_ % kWantSlots == 0) want_missing();
  if (ticks_ % kEchoSlots != 0) return;
  tell_safe();
  // Even with nothing to echo, the site must learn of a new life.
  if (std::exchange(heard_, false) && outbox_.empty()) outbox_.add(Hello{true});
  outbox_.flush();
}

}  // namespace ranpool::upper
