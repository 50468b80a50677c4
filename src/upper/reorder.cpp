#include "upper/reorder.h"

#include <cassert>

#include "protocol/block_check.h"
#include "protocol/recovery_messages.h"

namespace ranpool::upper {

using node::Counter;
using protocol::PlantedBug;

Reorder::Reorder(protocol::Context& context, Application& application, ServerLinks& servers,
                 std::function<void(UserId)> on_safe)
    : context_(context),
      application_(application),
      servers_(servers),
      on_safe_(std::move(on_safe)),
      has_ended_(context.settings.sites),
      most_aside_(application.most_aside()),
      waiting_(context.arena, 1 << 16) {
  const protocol::Settings& settings = context.settings;
  for (int site = context.self.index(); site < settings.sites; site += settings.uppers) {
    for (int index = 0; index < settings.users_per_site(); ++index) {
      const UserId user = site * settings.users_per_site() + index;
      const Seq cursor = application.cursor(user);
      began_empty_ &= cursor == 0;
      users_.push_back({{.safe = cursor, .cursor = cursor}, {}, cursor});
      for (const Seq own : application.cursors_aside(user)) {
        if (generation_of(own) < generation_of(cursor))
          aside_[{user, generation_of(own)}] = {{.safe = own, .cursor = own, .orphaned = true}, {}};
      }
    }
  }
  context_.counters.set(Counter::orphaned_users, std::ssize(aside_));
}

Reorder::User* Reorder::find(UserId user) {
  const protocol::Settings& settings = context_.settings;
  const UserId per_site = settings.users_per_site();
  const UserId site = user / per_site;
  if (site >= static_cast<UserId>(settings.sites)) return nullptr;
  if (settings.upper_of_site(static_cast<int>(site)) != context_.self.index()) return nullptr;
  return &users_[site / settings.uppers * per_site + user % per_site];
}

Reorder::User* Reorder::find(Stream stream) {
  if (!stream.is_aside()) return find(stream.user);
  const auto found = aside_.find(stream);
  return found == aside_.end() ? nullptr : &found->second;
}

Reorder::Stream Reorder::stream_of(const protocol::BlockId& id) const {
  const Stream own{id.user, generation_of(id.seq)};
  return aside_.contains(own) ? own : Stream{id.user};
}

bool Reorder::check_not_ended(const protocol::BlockId& id) {
  std::vector<Seq>& stops = find(id.user)->stops;
  const auto stop = std::ranges::find(stops, generation_of(id.seq), generation_of);
  if (stop == stops.end()) return false;
  if (id.seq >= *stop && std::exchange(*stop, last_seq_of(id.seq)) != last_seq_of(id.seq)) {
    context_.count(Counter::false_proofs);
    context_.count(Counter::users_cut_short);
  }
  return true;
}

void Reorder::note_stop(UserId id, Seq stop) {
  constexpr std::size_t kMostStops = 16;
  std::vector<Seq>& stops = find(id)->stops;
  if (stops.size() == kMostStops) stops.erase(stops.begin());
  stops.push_back(stop);
}

bool Reorder::on_acked(const protocol::BlockId& id) {
  if (find(id.user) == nullptr) return false;
  check_not_ended(id);
  return true;
}

void Reorder::on_overtaken(const protocol::BlockId& id) {
  // Of a user that is set aside, the block may still come.
  if (id.seq >= find(stream_of(id))->cursor ||
      generation_of(id.seq) == generation_of(find(stream_of(id))->cursor) || check_not_ended(id))
    return;
  // An earlier life ended it, so nobody knows whether the block came in time.
  note_stop(id.user, last_seq_of(id.seq));
  context_.count(Counter::users_cut_short);
}

void Reorder::disown(UserId id) {
  if (std::exchange(find(id)->is_disowned, true)) return;
  context_.count(Counter::cursors_disowned);
  context_.count(Counter::users_cut_short);
}

void Reorder::catch_up(UserId id, User& user, Generation next) {
  constexpr int kMostAtOnce = 16;
  for (int ended = 0; ended < kMostAtOnce && generation_of(user.cursor) < next; ++ended)
    end(id, user, Tail::kMayBeLost);
}

bool Reorder::may_deliver(const User& user) const {
  return user.cursor < user.mark || user.orphaned || context_.planted(PlantedBug::kDeliverPastMark);
}

bool Reorder::on_release(NodeId server, const protocol::Release& release, Bytes block) {
  const protocol::BlockId& id = release.block;
  User* user = find(stream_of(id));
  if (user == nullptr || !can_end(id.seq) ||
      (release.other_holder && !context_.is_server(release.other_holder)))
    return false;
  // A holder keeps releasing only while it hears from this node.
  servers_.to(server, context_.settings.site_of_user(id.user));
  const Holders holders = {server, release.other_holder};
  if (id.seq < user->cursor && release.acked) check_not_ended(id);
  // If the cursor is another run's, the application lacks the block.
  if (id.seq + 1 == user->start) user->after = std::max(user->after, user->start);
  if (id.seq < user->safe && (stream_of(id).is_aside() || !is_unwitnessed(id.user))) confirm(id, holders);
  if (id.seq < user->cursor) return true;
  if (Waiting* waiting = user->waiting.empty() ? nullptr : waiting_.find(id)) {
    add_holders(waiting->holders, holders);
    return true;
  }
  if (block.empty()) {
    servers_.to(server, context_.settings.site_of_user(id.user)).add(protocol::Lacking{id});
    return true;
  }
  if (!protocol::block_check_passes(id.user, id.seq, block) &&
      !context_.planted(PlantedBug::kSkipBlockCheck)) {
    return false;
  }
  user->after = std::max(user->after, id.seq + 1);
  if (context_.planted(PlantedBug::kSkipGaps)) {
    user->cursor = id.seq;
    user->mark = id.seq + 1;
  }

  const RxData rx{id.user, id.seq, release.slot, release.snr.db()};
  // The next block needs no memory, so a full arena cannot stop a user for good.
  if (id.seq == user->cursor && may_deliver(*user)) {
    application_.rx_data_indication(rx);
    deliver(id, *user, block, holders);
    deliver_waiting(id.user, *user);
    return true;
  }
  Buffer bytes = context_.arena.copy_of(block);
  Waiting* waiting = bytes ? waiting_.insert(id) : nullptr;
  if (waiting == nullptr) {
    context_.count(Counter::out_of_memory);
    return true;
  }
  waiting->bytes = std::move(bytes);
  waiting->holders = holders;
  waiting->rx = rx;
  user->waiting.push_back(*waiting);
  context_.count(Counter::held_blocks);
  context_.count(Counter::held_bytes, std::ssize(block));
  return true;
}

bool Reorder::on_mark(int site, const protocol::BlockId& mark) {
  User* user = find(mark.user);
  if (user == nullptr || context_.settings.site_of_user(mark.user) != site || !can_end(mark.seq))
    return false;
  if (mark.seq < user->cursor && count_of(mark.seq) > 0) check_not_ended({mark.user, mark.seq - 1});
  if (mark.seq > user->mark && generation_of(mark.seq) <= generation_of(user->cursor)) {
    user->mark = mark.seq;
    deliver_waiting(mark.user, *user);
  }
  return true;
}

bool Reorder::on_leave(int site, const protocol::BlockId& mark) {
  if (!on_mark(site, mark)) return false;
  User& user = *find(mark.user);
  // The place's next user may never send the mark that shows its cursor to be right.
  if (first_seq(generation_of(mark.seq) + 1) == user.start) user.after = std::max(user.after, user.start);
  if (generation_of(mark.seq) != generation_of(user.cursor) &&
      !(context_.planted(PlantedBug::kTrustOldLeave) && count_of(user.cursor) > 0)) {
    return true;
  }
  user.has_left = true;
  if (context_.planted(PlantedBug::kEndAtOnce)) user.mark = user.cursor;
  deliver_waiting(mark.user, user);
  return true;
}

void Reorder::orphan(UserId id) {
  User& user = *find(id);
  if (std::exchange(user.has_site, false) && user.orphaned) ++user.lacks_below;
  begin_orphan(id, user);
}

// A site takes a generation only once the application has synced the last one's end, or set it aside. So the
// servers may still hold blocks of any of them.
bool Reorder::catch_up_with_site(const protocol::BlockId& mark) {
  User& user = *find(mark.user);
  if (generation_of(mark.seq) <= generation_of(user.cursor)) return false;
  const bool is_news = !user.orphaned;
  user.has_site |= is_news;
  user.lacks_below = std::max(user.lacks_below, generation_of(mark.seq) + (user.has_site ? 0 : 1));
  // A last mark from before the application went back is no longer the user's end.
  user.has_left = false;
  begin_orphan(mark.user, user);
  return is_news;
}

// No place can have been further than the highest, or ahead by more than all of them together.
void Reorder::catch_up_with(int site, const node::Progress& synced) {
  const node::Progress own = progress(site);
  if (synced <= own) return;
  const UserId users = context_.settings.users_per_site();
  for (UserId id = site * users; id < (site + 1) * users; ++id) {
    User& user = *find(id);
    const Generation present = generation_of(user.safe);
    const std::uint64_t last = std::min<std::uint64_t>(
        present + std::min<std::uint64_t>(synced.generations - own.generations, synced.highest),
        std::max(present, synced.highest));
    if (user.orphaned && !user.has_site)
      user.lacks_below = std::max(user.lacks_below, static_cast<Generation>(last + 1));
  }
}

void Reorder::doubt_aside(int site) {
  for (const Stream stream : aside_of(site)) find(stream)->lacks_below = stream.generation + 1;
}

node::Progress Reorder::progress(int site) {
  node::Progress sum;
  const UserId users = context_.settings.users_per_site();
  for (UserId id = site * users; id < (site + 1) * users; ++id) {
    const Seq safe = find(id)->safe;
    sum.generations += generation_of(safe);
    sum.blocks += count_of(safe);
    sum.highest = std::max(sum.highest, generation_of(safe));
  }
  sum.ended = sum.generations;
  for (const Stream stream : aside_of(site)) {
    if (stream.generation >= generation_of(find(stream.user)->safe)) continue;
    --sum.ended;
    if (const Seq safe = find(stream)->safe; generation_of(safe) == stream.generation)
      sum.blocks += count_of(safe);
  }
  return sum;
}

bool Reorder::take_ended(int site) {
  const bool has_ended = has_ended_[site];
  has_ended_[site] = false;
  return has_ended;
}

void Reorder::begin_orphan(UserId id, User& user) {
  if (std::exchange(user.orphaned, true)) return;
  context_.count(Counter::orphaned_users);
  context_.host.history().record(
      history::Ending{id, user.cursor, history::Ending::Step::kOrphaned, context_.now});
  deliver_waiting(id, user);
}

std::vector<Reorder::Stream> Reorder::aside_of(int site) const {
  const UserId users = context_.settings.users_per_site();
  std::vector<Stream> streams;
  std::transform(aside_from(site * users), aside_from((site + 1) * users), std::back_inserter(streams),
                 [](const auto& entry) { return entry.first; });
  return streams;
}

bool Reorder::has_aside(int site) const {
  const UserId users = context_.settings.users_per_site();
  return aside_from(site * users) != aside_from((site + 1) * users);
}

std::optional<Reorder::Stream> Reorder::set_aside(Stream stream, Seq held) {
  if (stream.is_aside()) return std::nullopt;
  const UserId id = stream.user;
  User& user = *find(id);
  const Seq next = first_seq(generation_of(user.cursor) + 1);
  // The next generation's blocks must not be taken for a new user's.
  const bool has_more = generation_of(next) < user.lacks_below;
  const bool is_next_used =
      std::max(user.after, user.synced) > next || (held >= next && held != protocol::Held::kNone);
  if (static_cast<std::size_t>(std::distance(aside_from(id), aside_from(id + 1))) >= most_aside_ ||
      (is_next_used && !has_more && !user.has_site))
    return std::nullopt;
  stream.generation = generation_of(user.cursor);
  User& aside = aside_[stream];
  static_cast<Place&>(aside) = user;
  aside.lacks_below = std::min(user.lacks_below, generation_of(next));
  for (auto waiting = user.waiting.begin(); waiting != user.waiting.end();) {
    Waiting& block = *waiting++;
    if (block.id.seq >= next) continue;
    block.hook.unlink();
    aside.waiting.push_back(block);
  }
  application_.set_aside(id, user.cursor, next, context_.now);
  context_.count(Counter::users_set_aside);
  move_cursor(id, user, next);
  unsynced_.back().sets_aside = true;
  user.has_left = user.orphaned = false;
  if (has_more) begin_orphan(id, user);
  return stream;
}

void Reorder::skip_to(Stream stream, Seq next) {
  const UserId id = stream.user;
  User& user = *find(stream);
  for (const Waiting& waiting : user.waiting) next = std::min(next, waiting.id.seq);
  name_gap(id, user, next);
  deliver_waiting(id, user);
}

void Reorder::give_up(UserId id, Seq next) {
  User& user = *find(id);
  if (next <= user.cursor) return;
  application_.given_up(id, user.cursor, next, context_.now);
  context_.count(Counter::given_up_blocks, static_cast<std::int64_t>(next - user.cursor));
  move_cursor(id, user, next);
  drop_passed(user);
  deliver_waiting(id, user);
}

void Reorder::skip_or_end(Stream stream, Seq next, Tail tail) {
  const UserId id = stream.user;
  User& user = *find(stream);
  for (const Waiting& waiting : user.waiting) next = std::min(next, waiting.id.seq);
  if (next < last_seq_of(user.cursor)) return skip_to(stream, next);
  name_gap(id, user, user.mark);
  const Seq synced = find(id)->synced;
  if (synced > user.cursor && generation_of(synced) == generation_of(user.cursor)) tail = Tail::kMayBeLost;
  const Generation present = generation_of(user.cursor);
  if (present < user.lacks_below) tail = Tail::kMayBeLost;
  const Generation lacked = std::max(user.lacks_below, Generation{1}) - 1;
  Generation later = next != protocol::Held::kNone ? generation_of(next)
                     : stream.is_aside()           ? 0
                                                   : std::max(generation_of(synced), lacked);
  if (user.has_site) later = std::min(later, lacked);
  if (later <= present) return end(id, user, tail);
  // A later user has had blocks, so the application has lost its own state too.
  catch_up(id, user, later);
  begin_orphan(id, user);
}

void Reorder::name_gap(UserId id, User& user, Seq next) {
  if (next <= user.cursor) return;
  application_.gap(id, user.cursor, next, context_.now);
  if (next != last_seq_of(next)) context_.count(Counter::gaps);
  // If its site has gone, only the servers know how far the application had once got.
  const Seq synced = find(id)->synced;
  const Seq acked = std::max(user.mark, generation_of(synced) == generation_of(user.cursor) ? synced : 0);
  if (acked > user.cursor)
    context_.count(Counter::lost_blocks, static_cast<std::int64_t>(std::min(next, acked) - user.cursor));
  move_cursor(id, user, next);
}

void Reorder::end(UserId id, User& user, Tail tail) {
  const Generation next = generation_of(user.cursor) + 1;
  if (user.orphaned && !user.has_left)
    note_stop(id, tail == Tail::kMayBeLost ? last_seq_of(user.cursor) : user.cursor);
  if (tail != Tail::kNone && user.cursor < last_seq_of(user.cursor)) {
    name_gap(id, user, last_seq_of(user.cursor));
    if (tail == Tail::kMayBeLost) context_.count(Counter::users_cut_short);
  }
  application_.end(id, first_seq(next), context_.now);
  context_.count(Counter::users_ended);
  move_cursor(id, user, first_seq(next));
  user.has_left = false;
  if (std::exchange(user.orphaned, false)) context_.count(Counter::orphaned_users, -1);
  drop_passed(user);
}

void Reorder::drop_passed(User& user) {
  for (auto waiting = user.waiting.begin(); waiting != user.waiting.end();) {
    Waiting& leftover = *waiting++;
    if (leftover.id.seq >= user.cursor) continue;
    unsynced_.back().passed.emplace_back(leftover.id, leftover.holders);
    forget(leftover);
  }
}

void Reorder::deliver_waiting(UserId id, User& user) {
  while (may_deliver(user) && !user.waiting.empty()) {
    Waiting* waiting = waiting_.find({id, user.cursor});
    if (waiting == nullptr) break;
    application_.rx_data_indication(waiting->rx);
    deliver(waiting->id, user, waiting->bytes.bytes(), waiting->holders);
    forget(*waiting);
  }
  if (user.has_left && user.cursor >= user.mark) end(id, user, Tail::kNone);
}

void Reorder::forget(Waiting& waiting) {
  context_.count(Counter::held_blocks, -1);
  context_.count(Counter::held_bytes, -std::ssize(waiting.bytes));
  waiting_.erase(waiting);
}

void Reorder::deliver(const protocol::BlockId& id, User& user, Bytes block, const Holders& holders) {
  if (user.orphaned && id.seq >= user.mark) {
    application_.deliver_in_doubt(id.user, id.seq, block, context_.now);
    context_.count(Counter::delivered_in_doubt);
  } else {
    application_.deliver(id.user, id.seq, block, context_.now);
  }
  context_.count(Counter::delivered);
  context_.count(Counter::delivered_bytes, std::ssize(block));
  move_cursor(id.user, user, id.seq + 1, holders);
}

void Reorder::move_cursor(UserId id, User& user, Seq cursor, const Holders& holders) {
  assert(cursor > user.cursor);
  user.cursor = cursor;
  ++calls_in_slot_;
  unsynced_.push_back({{id, cursor}, holders});
}

void Reorder::confirm_synced() {
  const std::size_t unsynced = application_.unsynced(context_.now);
  const std::size_t left = context_.planted(PlantedBug::kConfirmUnsynced) ? 0 : unsynced;
  // A long sync ends all at once, and its confirmations must not take the next slots' time.
  constexpr std::size_t kCatchUpPerSlot = 1024;
  std::size_t most = 2 * std::exchange(calls_in_slot_, 0) + kCatchUpPerSlot;
  for (; unsynced_.size() > left && most-- > 0; unsynced_.pop_front()) {
    const auto& [cursor, holders, sets_aside, passed] = unsynced_.front();
    const protocol::BlockId last{cursor.user, cursor.seq - 1};
    const Stream stream = sets_aside ? Stream{cursor.user} : stream_of(last);
    const bool is_first = std::exchange(find(stream)->safe, cursor.seq) == 0;
    if (stream.is_aside() && generation_of(cursor.seq) > stream.generation) aside_.erase(stream);
    if (is_first || count_of(cursor.seq) == 0) has_ended_[context_.settings.site_of_user(cursor.user)] = true;
    confirm(last, holders);
    for (const auto& [id, its_holders] : passed) confirm(id, its_holders);
    on_safe_(cursor.user);
  }
  context_.counters.set(Counter::unsynced_blocks, std::ssize(unsynced_));
}

void Reorder::add_holders(Holders& known, const Holders& more) {
  for (const NodeId holder : more) {
    auto* const place = std::ranges::find_if(known, [&](NodeId one) { return !one || one == holder; });
    if (holder && place != known.end()) *place = holder;
  }
}

void Reorder::confirm(const protocol::BlockId& id, const Holders& holders) {
  for (const NodeId holder : holders) {
    if (holder) servers_.to(holder, context_.settings.site_of_user(id.user)).add(protocol::Confirm{id});
  }
}

}  // namespace ranpool::upper
