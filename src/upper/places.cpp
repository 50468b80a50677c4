#include "upper/places.h"

#include <bit>

#include "protocol/block_check.h"

namespace ranpool::upper {
namespace {

using node::Counter;
using protocol::PlantedBug;

constexpr int kWantedPerRound = 128;
// One slow sync can end thousands of users, and grants would wait behind them on a thin link.
constexpr int kVacanciesPerRound = 256;
// A new run's copy may come before its first notice.
constexpr Slot kRivalPatience = slot_at(millis(20));
constexpr Slot kLongWait = slot_at(millis(100));
// A site names its strays every 16 ms. One that no server can decode must not keep the orphans for ever.
constexpr Slot kToNameAStray = slot_at(millis(100));
constexpr Slot kToDecodeAStray = slot_at(millis(500));

}  // namespace

Places::Places(protocol::Context& context, Calls& calls, Ledger& ledger, Handing& handing, const Boots& boots,
               Census& census)
    : context_(context),
      calls_(calls),
      ledger_(ledger),
      handing_(handing),
      boots_(boots),
      census_(census),
      places_(context.settings.users_per_site()) {
  for (UserId user = ledger.first_user(); user < ledger.end_user(); ++user) {
    for (const Generation generation : ledger.open_generations(user)) {
      open({user, generation});
      if (generation < ledger.head().base) orphan({user, generation});
    }
  }
}

void Places::leave_gauges() {
  ledger_.leave_gauges();
  for (Place& its : places_) {
    for (auto& [generation, stream] : its.streams) stream.leave_gauges();
  }
}

Stream* Places::find(Name name) {
  auto& streams = place(name.first).streams;
  const auto found = streams.find(name.second);
  return found == streams.end() ? nullptr : &found->second;
}

Stream* Places::open(Name name) {
  if (Stream* stream = find(name)) return stream;
  const auto& [user, generation] = name;
  const std::optional<Ledger::Standing> standing = ledger_.standing(user, generation);
  if (!standing) return nullptr;
  // Or the end of a later user could cover it.
  if (!standing->is_listed && generation < ledger_.head().base) list(name);
  return &place(user).streams.try_emplace(generation, handing_, user, *standing).first->second;
}

Stream* Places::claimed(UserId user) {
  const std::optional<Claim>& claim = place(user).claim;
  return claim && claim->is_marked ? find({user, claim->generation}) : nullptr;
}

void Places::doubt(Name name) {
  // The site's last attempts may still be decoding.
  const Slot since = boots_.now() + slot_at(context_.timing.deadline);
  if (doubts_.try_emplace(name, Doubt{since}).second && doubts_.size() == 1) census_.hurry(since);
}

void Places::orphan(Name name) {
  Stream& stream = *find(name);
  if (stream.is_orphan()) return;
  doubts_.erase(name);
  doubt(name);
  stream.orphan();
  tidy(name);
}

void Places::tidy(Name name) {
  Place& its = place(name.first);
  const Stream* stream = find(name);
  if (stream == nullptr) return;
  if (!doubts_.empty() && (stream->has_ended() || !stream->is_in_doubt())) doubts_.erase(name);
  if (!stream->has_ended()) return;
  its.streams.erase(name.second);
  // Only a Leave ends a user that the site has.
  if (its.claim && its.claim->is_marked && its.claim->generation == name.second)
    vacate(name, std::min(its.claim->mark, last_seq_of(first_seq(name.second))));
}

Places::Reply Places::on_copy(const Copy& copy) {
  const protocol::CopyId& id = copy.id;
  const Name name{id.user, generation_of(id.seq)};
  Stream* stream = find(name);
  if (stream != nullptr && stream->add_holders(id, copy.holders)) return Reply::kNothing;
  if (const Ledger::Listing listing = ledger_.listing(id); listing != Ledger::Listing::kAbsent) {
    if (listing == Ledger::Listing::kForNow) handing_.list_for_good(copy);
    return listing == Ledger::Listing::kSynced ? Reply::kConfirm : Reply::kNothing;
  }
  if (copy.bytes.empty()) return Reply::kLacking;
  if (!protocol::block_check_passes(id.user, id.seq, copy.bytes) &&
      !context_.planted(PlantedBug::kSkipBlockCheck))
    return Reply::kBadBlock;
  if (copy.origin.run != present()) ledger_.expect_run(copy.origin.run, copy.slot);

  const std::optional<Claim>& claim = place(id.user).claim;
  if (stream == nullptr && open(name) != nullptr) {
    // A later generation of the present run's is one whose first mark is on its way.
    if (name.second < (claim ? claim->generation : ledger_.head().base) ||
        (claim && name.second > claim->generation && copy.origin.run != present()))
      orphan(name);
    stream = find(name);
  }
  if (stream == nullptr) {
    handing_.pass(copy, false);
    return Reply::kNothing;
  }
  if (stream->is_orphan() && expects_strays()) strays_.arrived = boots_.now();
  stream->on_copy(copy);
  if (id.run != present() && stream == claimed(id.user) && id.seq >= claim->begun)
    rivalled_.try_emplace(id.user, boots_.now());
  tidy(name);
  return Reply::kNothing;
}

void Places::resume(const User& user) {
  const Name name{user.place, user.generation};
  if (Stream* stream = find(name)) stream->resume();
  tidy(name);
}

Generation Places::top(UserId user) {
  const auto& streams = place(user).streams;
  return std::max(ledger_.top(user), streams.empty() ? 0 : streams.rbegin()->first);
}

void Places::set_claim(UserId user, const Claim& claim) {
  Place& its = place(user);
  its.claim = claim;
  rivalled_.erase(user);
  for (auto next = its.streams.begin(); next != its.streams.end();) {
    if (const Generation other = (next++)->first; other != claim.generation) orphan({user, other});
  }
  announce(user, claim.generation);
}

void Places::announce(UserId user, Generation generation) {
  if (std::exchange(place(user).attached, generation) != generation)
    calls_.application().attached({user, generation});
}

void Places::announce_all(Generation generation) {
  for (UserId user = ledger_.first_user(); user < ledger_.end_user(); ++user) {
    if (!place(user).claim) announce(user, generation);
  }
}

void Places::list(Name name) {
  const auto& [user, generation] = name;
  if (const auto standing = ledger_.standing(user, generation); standing && !standing->is_listed)
    ledger_.note(
        {.kind = Span::Kind::kVacant, .user = user, .first = standing->cursor, .next = standing->cursor});
}

void Places::vacate(Name name, Seq left_at) {
  const UserId user = name.first;
  if (find(name) != nullptr) list(name);
  Generation next = std::max(top(user), name.second + 1);
  // The run may have that one already, if this is for a replay of its old mark.
  if (const Stream* stream = find({user, next});
      stream != nullptr && (stream->is_orphan() || stream->origin().value_or(present()) != present()))
    ++next;
  if (next > ledger_.top(user))
    ledger_.note(
        {.kind = Span::Kind::kVacant, .user = user, .first = first_seq(next), .next = first_seq(next)});
  set_claim(user, {.generation = next, .offered_by = calls_.last(), .left_at = left_at});
  owe(user);
}

Stream* Places::claim(const protocol::Splice& mark) {
  const UserId user = mark.block.user;
  const Name name{user, generation_of(mark.block.seq)};
  const std::optional<Claim>& known = place(user).claim;
  if (known && known->is_marked && known->generation == name.second) return find(name);
  // Within a run generations only rise.
  if (known && name.second < known->generation) {
    if (!known->is_marked) owe(user);
    return nullptr;
  }
  // A site is given a generation only once the application has synced that.
  if (name.second > ledger_.top(user)) ledger_.note_behind(Head::Behind::kGoneBack);
  const Seq begun = std::max(mark.next, first_seq(name.second));
  Stream* stream = open(name);
  if (stream == nullptr || stream->is_orphan() || stream->origin().value_or(mark.origin) != mark.origin ||
      stream->has_marks_beside(present(), begun) || ledger_.has_passed(user, begun, present())) {
    if (stream != nullptr && !stream->is_orphan()) note_disowned();
    vacate(name);
    return nullptr;
  }
  set_claim(user, {.generation = name.second, .is_marked = true, .begun = begun});
  stream->forget_leave();
  stream->set_origin(mark.origin);
  if (stream->has_copies_beside(present(), begun)) rivalled_.try_emplace(user, boots_.now());
  return stream;
}

Stream* Places::take_mark(const protocol::Splice& mark, Seq until) {
  const auto& [user, seq] = mark.block;
  const Name name{user, generation_of(seq)};
  const Seq vouched_from = std::clamp(mark.passed, first_seq(name.second), seq);
  Stream* stream = claim(mark);
  if (stream == nullptr) {
    // It still vouches for its own blocks of a user that it has lost.
    if (Stream* lost = find(name); lost != nullptr && lost->origin().value_or(mark.origin) == mark.origin)
      lost->on_mark(present(), vouched_from, seq);
    tidy(name);
    return nullptr;
  }
  Place& its = place(user);
  its.claim->mark = std::max(its.claim->mark, until);
  stream->on_mark(present(), vouched_from, seq);
  if (stream->safe() >= seq) owe(user);
  if (stream->cursor() < stream->mark() && !std::exchange(its.is_lagging, true)) lagging_.push_back({user});
  tidy(name);
  return find(name);
}

void Places::on_mark(const protocol::Splice& mark, protocol::RunOutbox& outbox) {
  if (take_mark(mark, mark.block.seq) != nullptr) outbox.add(protocol::Mark{mark.block});
}

void Places::on_leave(const protocol::Splice& mark, bool is_last_word, bool knows_forebears,
                      protocol::RunOutbox& outbox) {
  const auto& [user, seq] = mark.block;
  const Name name{user, generation_of(seq)};
  Stream* stream = take_mark(mark, seq);
  // Another host has served the user further, and its rival need not be heard to show that.
  if (stream != nullptr && is_last_word && !stream->has_copies_beside(present(), place(user).claim->begun)) {
    if (knows_forebears && seq < mark.next) drop_forebears_copies(*stream, mark.origin, seq, mark.next);
    stream->on_leave(present(), seq);
  } else if (stream != nullptr && stream->cursor() >= seq) {
    stream->drop_unacked(present(), seq);
    vacate(name, seq);
  }
  tidy(name);
  if (Stream* later = claimed(user); later != nullptr && later != find(name) &&
                                     count_of(later->cursor()) > 0 &&
                                     context_.planted(PlantedBug::kTrustOldLeave)) {
    later->on_leave(present(), later->cursor());
    tidy({user, place(user).claim->generation});
  }
  // A Leave is repeated until its Vacancy, which waits for a sync. The site's downlink must not.
  if (place(user).claim->generation > name.second) outbox.add(protocol::Mark{mark.block});
}

void Places::drop_forebears_copies(Stream& stream, RunId origin, Seq first, Seq next) {
  const Run* attached_in = ledger_.run(origin);
  const std::uint32_t warrant = ledger_.run(present())->warrant;
  for (const Run& run : ledger_.runs()) {
    if (run.id == present() || run.id == 0 || run.warrant != warrant ||
        (attached_in != nullptr && run.order < attached_in->order))
      continue;
    // A run serves unrecorded only from the latest memory of a warrant, and this user has had no other.
    stream.drop_forebears(run.id, first, next, run.id == origin);
  }
}

void Places::on_given_up(const protocol::GivenUp& given_up, bool knows_forebears,
                         protocol::RunOutbox& outbox) {
  const auto& [user, seq] = given_up.mark.block;
  Stream* stream = take_mark(given_up.mark, given_up.until);
  if (stream == nullptr) return;
  outbox.add(protocol::Mark{{user, seq}});
  // Nothing beyond a gap is taken before the gap is named, or the site's reboot would have it counted as
  // lost.
  Seq next = given_up.until;
  const auto give_up = [&](Seq first, Seq end) {
    if (const Seq resent = std::min(end, given_up.mark.next);
        knows_forebears && first <= stream->cursor() && stream->cursor() < resent)
      drop_forebears_copies(*stream, given_up.mark.origin, stream->cursor(), resent);
    stream->on_given_up(present(), first, end);
  };
  give_up(seq, next);
  while (next < given_up.end() && stream->cursor() >= next) {
    const Seq first = next;
    const int acked = std::countr_one(given_up.acked >> (first - given_up.until));
    next += acked > 0 ? acked
                      : std::countr_one((given_up.given_up & ~given_up.acked) >> (first - given_up.until));
    acked > 0 ? stream->on_mark(present(), first, next) : give_up(first, next);
  }
  place(user).claim->mark = std::max(place(user).claim->mark, next);
  tidy({user, generation_of(seq)});
}

void Places::on_old_mark(const protocol::OldMark& mark) {
  const auto& [run, user, seq] = mark.block;
  const Name name{user, generation_of(seq)};
  if (Stream* stream = find(name)) stream->on_mark(run, seq, mark.next);
  tidy(name);
}

void Places::on_gone(const protocol::Gone& gone) {
  const auto& [user, seq] = gone.block;
  const Name name{user, generation_of(seq)};
  Stream* stream = find(name);
  if (stream == nullptr || stream->cursor() != seq) return;
  doubt(name);
  stream->on_gone(gone.next);
  tidy(name);
}

Places::Reply Places::on_stray(const protocol::CopyId& block) {
  // No mark will tell of an orphan's ACK.
  if (Stream* stream = find({block.user, generation_of(block.seq)}); stream != nullptr && stream->is_orphan())
    stream->vouch(block.run, block.seq, block.seq + 1);
  const Reply reply = on_copy({.id = block});
  if (reply == Reply::kLacking && expects_strays()) strays_.named = boots_.now();
  return reply;
}

bool Places::expects_strays() const {
  return boots_.now() < std::min(strays_.named + kToNameAStray, strays_.arrived + kToDecodeAStray);
}

void Places::on_run() {
  for (Place& its : places_) its.claim.reset();
  rivalled_.clear();
}

Generation Places::unused_generation() {
  Generation next = 0;
  for (UserId user = ledger_.first_user(); user < ledger_.end_user(); ++user)
    next = std::max(next, top(user) + 1);
  return next;
}

Generation Places::orphan_all(Generation least) {
  Generation next = least;
  for (UserId user = ledger_.first_user(); user < ledger_.end_user(); ++user) {
    Place& its = place(user);
    // One that has sent nothing ends too, since it may have had downlink.
    if (present() != 0) open({user, its.claim ? its.claim->generation : ledger_.top(user)});
    next = std::max(next, top(user) + 1);
    its.claim.reset();
    for (auto stream = its.streams.begin(); stream != its.streams.end();) {
      const Generation generation = (stream++)->first;
      list({user, generation});
      orphan({user, generation});
    }
  }
  return next;
}

void Places::attach_all(Generation generation) {
  for (UserId user = ledger_.first_user(); user < ledger_.end_user(); ++user)
    set_claim(user, {.generation = generation, .offered_by = calls_.last()});
}

bool Places::has_all_marked() const {
  return std::ranges::all_of(places_, [](const Place& its) {
    const auto stream = its.claim ? its.streams.find(its.claim->generation) : its.streams.end();
    return stream == its.streams.end() || stream->second.cursor() >= stream->second.mark();
  });
}

bool Places::has_users() const {
  return std::ranges::any_of(places_, [](const Place& its) {
    return std::ranges::any_of(its.streams, [](const auto& stream) { return !stream.second.is_orphan(); });
  });
}

bool Places::has_orphans() const {
  return std::ranges::any_of(doubts_, [&](const auto& doubt) {
    const auto& [user, generation] = doubt.first;
    return places_[user - ledger_.first_user()].streams.at(generation).is_orphan();
  });
}

void Places::on_freed(const protocol::CopyId& copy) {
  const Name name{copy.user, generation_of(copy.seq)};
  const std::optional<Claim>& claim = place(copy.user).claim;
  // It is opened in any case, so that no new user gets its numbers. The site's marks say how far its own user
  // has come.
  if (open(name) == nullptr ||
      (claim ? name.second == claim->generation : name.second >= ledger_.head().base))
    return;
  find(name)->on_freed(copy.seq + 1);
  orphan(name);
}

void Places::on_accepted() {
  for (Place& its : places_) {
    for (auto& [generation, stream] : its.streams) stream.on_accepted();
  }
}

bool Places::judge(const Census::Answers& answers, bool is_settled, bool may_end) {
  may_end &= is_settled || !expects_strays();
  bool has_moved = false;
  for (auto next = doubts_.begin(); next != doubts_.end();) {
    const auto [name, doubt] = *next++;
    // It needs another round soon.
    has_moved |= doubt.since > answers.asked;
    if (doubt.since > answers.asked) continue;
    Stream& stream = *find(name);
    if (stream.is_orphan() && !may_end) continue;
    const auto held = answers.lowest.find(name);
    has_moved |= held != answers.lowest.end();
    stream.skip(held == answers.lowest.end() ? std::nullopt : std::optional(held->second), answers.has_all,
                is_settled);
    tidy(name);
  }
  return has_moved;
}

void Places::end_settled() {
  for (auto next = doubts_.begin(); next != doubts_.end();) {
    const Name name = (next++)->first;
    // Only a run that is not settled can have marked more, and the servers may hold that.
    if (name.second >= ledger_.head().base || find(name)->cursor() < find(name)->mark()) continue;
    find(name)->skip(std::nullopt, true, true);
    tidy(name);
  }
}

std::int64_t Places::count_overdue() {
  std::int64_t count = 0;
  for (auto& [name, doubt] : doubts_)
    count += boots_.now() > doubt.since + kLongWait && !std::exchange(doubt.is_counted, true) ? 1 : 0;
  return count;
}

void Places::note_disowned() {
  context_.count(Counter::users_disowned);
  has_disowned_ = true;
}

void Places::owe(UserId user) {
  if (!std::exchange(place(user).is_owed, true)) owed_.push_back(user);
}

void Places::follow_syncs() {
  synced_.clear();
  handing_.follow_syncs([&](UserId user, Seq cursor) { synced_.push_back({user, cursor}); });
  for (const auto& [user, cursor] : synced_) prefetch(user);
  for (const auto& [user, cursor] : synced_) {
    Stream* stream = find({user, generation_of(cursor - 1)});
    if (stream == nullptr) continue;
    RANPOOL_INVARIANT(context_, "a user's synced cursor only follows its cursor",
                      stream->safe() <= cursor && cursor <= stream->cursor());
    stream->on_safe(cursor);
    if (stream == claimed(user)) owe(user);
  }
}

void Places::disown_rivalled(Slot heard) {
  for (auto next = rivalled_.begin(); next != rivalled_.end();) {
    const auto [user, since] = *next++;
    if (heard <= since + kRivalPatience) continue;
    rivalled_.erase(user);
    const Stream* stream = claimed(user);
    if (stream == nullptr || !stream->has_copies_beside(present(), place(user).claim->begun)) continue;
    note_disowned();
    vacate({user, place(user).claim->generation});
  }
}

void Places::tell_safe(protocol::RunOutbox& outbox) {
  int vacancies = 0;
  std::erase_if(owed_, [&](UserId user) {
    const std::optional<Claim>& claim = place(user).claim;
    if (claim && !claim->is_marked) {
      if (!calls_.is_synced(claim->offered_by) || ++vacancies > kVacanciesPerRound) return false;
      outbox.add(protocol::Vacancy{{user, first_seq(claim->generation)}, claim->left_at});
    } else if (const Seq safe = claim ? std::min(claimed(user)->safe(), claim->mark) : 0;
               count_of(safe) > 0) {
      outbox.add(protocol::Safe{{user, safe}});
    }
    place(user).is_owed = false;
    return true;
  });
}

void Places::want_missing(protocol::RunOutbox& outbox) {
  std::erase_if(lagging_, [&](const Lagging& lagging) {
    const Stream* stream = claimed(lagging.user);
    return !(place(lagging.user).is_lagging = stream != nullptr && stream->cursor() < stream->mark());
  });
  int wanted = 0;
  auto next = lagging_.begin();
  for (; next != lagging_.end() && wanted < kWantedPerRound; ++next) {
    const Stream& stream = *claimed(next->user);
    if (std::exchange(next->cursor, stream.cursor()) != stream.cursor()) continue;
    const protocol::Want want{{next->user, stream.cursor()}, stream.missing()};
    outbox.add(want);
    wanted += std::popcount(want.missing);
  }
  std::rotate(lagging_.begin(), next, lagging_.end());
}

}  // namespace ranpool::upper
