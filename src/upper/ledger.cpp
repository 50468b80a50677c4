#include "upper/ledger.h"

#include <fmt/core.h>

#include "base/error.h"

namespace ranpool::upper {

using Kind = Span::Kind;
using protocol::PlantedBug;

namespace {

/// The last that is no vacancy, if it is of that kind.
const SpanList::Item* last_if(Kind kind, std::span<const SpanList::Item> items) {
  const auto last = std::find_if(items.rbegin(), items.rend(),
                                 [](const SpanList::Item& item) { return item.line.kind != Kind::kVacant; });
  return last != items.rend() && last->line.kind == kind ? &*last : nullptr;
}

/// For one that an end covers. The application keeps it as it was, until its key is used again.
void make_spare(SpanList& ranges, const SpanList::Item& item) {
  const Span& span = item.line;
  ranges.replace(item, {.kind = Kind::kVacant, .user = span.user, .first = span.first, .next = span.first});
}

}  // namespace

std::size_t Ledger::room_in(const Application& application, const protocol::Settings& settings) {
  const auto places = static_cast<std::size_t>(settings.users_per_site());
  const std::size_t most = application.most_entries();
  // For one restart of the site.
  const std::size_t least = 2 * places + kMostRuns + settings.servers / RollPart::kServers + 6;
  if (most < least) {
    throw InputError(
        fmt::format("the application's most_entries is {}, and a site of {} places needs at least {}", most,
                    places, least));
  }
  return std::min<std::size_t>(most, std::numeric_limits<Key>::max());
}

template <typename Visit>
void Ledger::for_each_range(UserId user, Seq first, Seq next, Visit visit) const {
  for (const SpanList::Item& item : place(user).ranges.near(first, next)) {
    if (item.line.next > first || item.line.first == first) visit(item.line, item.key);
  }
}

template <typename Visit>
void Ledger::for_each_span(UserId user, Seq first, Seq next, Visit visit) const {
  for_each_range(user, first, next, visit);
  const auto& digests = place(user).digests;
  for (auto one = digests.lower_bound(first); one != digests.end() && one->first < next; ++one)
    visit(one->second.line, one->second.key);
}

Ledger::Ledger(protocol::Context& context, Calls& calls, int site, std::span<const Entry> entries,
               node::Term term)
    : context_(context),
      calls_(calls),
      site_(site),
      term_(term),
      first_user_(site * context.settings.users_per_site()),
      most_entries_(room_in(calls.application(), context.settings)),
      head_{.epoch = context.settings.epoch},
      roll_(context.settings.servers),
      places_(context.settings.users_per_site()) {
  std::vector<bool> is_used;
  for (const Entry& entry : entries) {
    if (entry.is_empty()) continue;
    const Line line = line_of(site, entry);
    is_used.resize(std::max<std::size_t>(is_used.size(), entry.key + std::size_t{1}));
    synced_.resize(is_used.size());
    if (is_used[entry.key]) {
      throw InputError(fmt::format(
          "site-{}'s ledger has two entries with key {}. Only the last is to be kept", site, entry.key));
    }
    is_used[entry.key] = true;
    load(entry.key, line);
  }
  for (auto key = static_cast<Key>(is_used.size()); key-- > 0;) {
    if (!is_used[key]) free_keys_.push_back(key);
  }
  if (head_.epoch != context.settings.epoch) {
    throw InputError(
        fmt::format("site-{}'s ledger is of another pool or run, whose epoch_ns is {} and not {}", site,
                    head_.epoch, context.settings.epoch));
  }
  for (SpansOfPlace& its : places_) {
    its.ranges.sort();
    Seq ended = 0;
    for (const SpanList::Item& item : its.ranges.items()) {
      if (item.line.kind == Kind::kEnd) ended = item.line.next;
      if (item.line.kind == Kind::kIdle && item.line.next <= ended) make_spare(its.ranges, item);
    }
  }
  count_entries();
}

void Ledger::leave_gauges() {
  entries_.set(0);
  is_half_full_.set(0);
}

void Ledger::count_entries() {
  const std::size_t entries = synced_.size() - free_keys_.size();
  entries_.set(static_cast<std::int64_t>(entries));
  is_half_full_.set(entries > most_entries_ / 2 ? 1 : 0);
}

void Ledger::load(Key key, const Line& line) {
  if (const auto* head = std::get_if<Head>(&line)) {
    head_ = *head;
    head_key_ = key;
  } else if (const auto* left = std::get_if<LeftTurns>(&line)) {
    left_turns_ = {*left, key};
  } else if (const auto* adopted = std::get_if<Adopted>(&line)) {
    adopted_ = {*adopted, key};
  } else if (const auto* writer = std::get_if<Writer>(&line)) {
    writer_ = {*writer, key};
  } else if (const auto* run = std::get_if<Run>(&line)) {
    runs_[run->id] = {*run, key};
  } else if (const auto* part = std::get_if<RollPart>(&line)) {
    roll_keys_[part->first] = key;
    for (std::size_t index = 0; index < RollPart::kServers; ++index) {
      const std::size_t server = part->first + index;
      if (server >= roll_.size() && part->boots[index] != 0 && context_.may_be_behind())
        roll_.resize(server + 1);
      if (server < roll_.size()) roll_[server] = part->boots[index];
    }
  } else if (const Span& span = std::get<Span>(line); !has_place(span.user)) {
    throw InputError(
        fmt::format("site-{}'s ledger has place {}, which is not the site's. It is of a pool with other "
                    "carriers or users",
                    site_, span.user));
  } else {
    SpansOfPlace& its = place(span.user);
    if (span.kind == Kind::kFloor) {
      its.floor = span.next;
      its.trusted = span.first;
      its.floor_key = key;
    } else if (span.has_digest()) {
      its.digests.emplace(span.first, Keyed<Span>{span, key});
    } else {
      its.ranges.append(span, key);
    }
    if (span.is_missing) with_missing_.insert(span.user);
    synced_[key].next = span.next;
  }
}

Ledger::Key Ledger::take_key() {
  if (free_keys_.empty()) {
    if (synced_.size() >= most_entries_) {
      throw InputError(
          fmt::format("site-{}'s ledger has filled the application's most_entries, which is {}. Nothing is "
                      "lost. Raise it, and start the node again",
                      site_, most_entries_));
    }
    free_keys_.push_back(static_cast<Key>(synced_.size()));
    synced_.emplace_back();
  }
  const Key key = free_keys_.back();
  free_keys_.pop_back();
  synced_[key] = {calls_.last() + 1, 0};
  count_entries();
  return key;
}

void Ledger::write(Key key, const Line& line) {
  calls_.add();
  calls_.application().note(entry_of(site_, key, line), context_.now);
}

void Ledger::set_head(const Head& head) {
  if (head_key_ && head == head_) return;
  if (!head_key_) head_key_ = take_key();
  head_ = head;
  write(*head_key_, head);
}

void Ledger::note_behind(Head::Behind how) {
  has_noted_behind_ = true;
  Head head = head_;
  head.behind = std::max(head.behind, how);
  set_head(head);
}

void Ledger::note_lacking(const protocol::CopyId& copy) {
  bool is_known = false;
  for_each_span(copy.user, copy.seq, copy.seq + 1, [&](const Span& span, Key /*key*/) {
    is_known |= span.kind == Kind::kForgone && span.run == copy.run;
  });
  if (is_known) return;
  // First, so that no prefix of the ledger has the span without its page.
  note_behind(is_blank() ? Head::Behind::kBeganEmpty : Head::Behind::kGoneBack);
  note({.kind = Kind::kForgone, .user = copy.user, .run = copy.run, .first = copy.seq, .next = copy.seq + 1});
}

bool Ledger::has_left_turn(std::uint64_t value) const {
  return value != 0 && left_turns_ && std::ranges::count(left_turns_->line.values, value) > 0;
}

void Ledger::leave_turn(std::uint64_t value) {
  if (value == 0 || has_left_turn(value)) return;
  if (!left_turns_) left_turns_ = {{}, take_key()};
  auto& values = left_turns_->line.values;
  std::shift_right(values.begin(), values.end(), 1);
  values.front() = value;
  write(left_turns_->key, left_turns_->line);
}

void Ledger::set_adopted(const Adopted& adopted) {
  adopted_ = {adopted, adopted_ ? adopted_->key : take_key()};
  write(adopted_->key, adopted);
}

void Ledger::note_accepted() {
  if (node::AirClock::is_set(context_.now)) set_adopted({adopted(), slot_at(context_.now)});
}

void Ledger::sign(bool follows_a_restore) {
  if (writer() == reader() && !follows_a_restore) return;
  writer_ = {{reader(), follows_a_restore}, writer_ ? writer_->key : take_key()};
  write(writer_->key, writer_->line);
}

std::vector<Span> Ledger::spans() const {
  std::vector<Span> all;
  for (UserId user = first_user_; user < end_user(); ++user) {
    if (const Seq floor = place(user).floor; floor != 0)
      all.push_back({.kind = Kind::kFloor, .user = user, .next = floor});
    for (const auto& range : place(user).ranges.items()) all.push_back(range.line);
    for (const auto& [seq, digest] : place(user).digests) all.push_back(digest.line);
  }
  return all;
}

bool Ledger::is_waived(Generation generation, RunId origin) const {
  const Run* first = origin == 0 ? nullptr : run(origin);
  return std::ranges::any_of(runs_, [&](const auto& known) {
    const Run& one = known.second.line;
    return generation < one.waived_below && (first == nullptr || first->order <= one.order || one.id == 0);
  });
}

const Run* Ledger::run(RunId id) const {
  const auto found = runs_.find(id);
  return found == runs_.end() ? nullptr : &found->second.line;
}

void Ledger::expect_run(RunId id, Slot slot) {
  if (runs_.size() >= kMostRuns || runs_.contains(id)) return;
  if (adopted_ && slot < adopted_->line.accepted_in) return;
  note_behind(is_blank() ? Head::Behind::kBeganEmpty : Head::Behind::kGoneBack);
  // Otherwise its users' next blocks would raise a page that has been accepted.
  if (!is_blank()) set_run({.id = id, .is_settled = true});
}

std::vector<Run> Ledger::runs() const {
  std::vector<Run> all;
  for (const auto& [id, run] : runs_) all.push_back(run.line);
  return all;
}

// To settle this doubt proves nothing of an earlier one that was only accepted.
void Ledger::doubt_unknown_runs() {
  const Run* earlier = run(0);
  set_run({.waived_below = earlier == nullptr ? 0 : earlier->waived_below});
}

void Ledger::set_run(Run run) {
  auto found = runs_.find(run.id);
  if (found == runs_.end()) {
    for (const auto& [id, other] : runs_) run.order = std::max(run.order, other.line.order + 1);
    // Unsettled runs share one roll, and are settled together. So one of many can be forgotten.
    if (runs_.size() >= kMostRuns) {
      const auto oldest = std::ranges::min_element(runs_, {}, [](const auto& other) {
        return std::pair(!other.second.line.is_settled, other.second.line.order);
      });
      free_keys_.push_back(oldest->second.key);
      runs_.erase(oldest);
    }
    found = runs_.emplace(run.id, Keyed<Run>{run, take_key()}).first;
  } else if (std::exchange(found->second.line, run) == run) {
    return;
  }
  write(found->second.key, run);
}

void Ledger::trust_imported() {
  if (runs_.size() != 1 || !runs_.contains(0)) return;
  for (UserId user = first_user_; user < end_user(); ++user) {
    SpansOfPlace& its = place(user);
    // The lowest, since a user that was set aside may have blocks to come.
    std::optional<Seq> cursor;
    for (const SpanList::Item& item : its.ranges.items()) {
      if (item.line.kind == Kind::kImported)
        cursor = std::min(cursor.value_or(item.line.next), item.line.next);
    }
    if (cursor && its.floor_key && std::exchange(its.trusted, *cursor) != *cursor)
      write(*its.floor_key, Span{.kind = Kind::kFloor, .user = user, .first = *cursor, .next = its.floor});
  }
}

bool Ledger::is_ahead() const {
  return std::any_of(roll_.begin() + context_.settings.servers, roll_.end(), std::identity());
}

void Ledger::grow() { roll_.resize(std::max<std::size_t>(roll_.size(), context_.settings.servers)); }

// Each server's part of a roll holds by itself, so the parts need not be saved together.
void Ledger::set_roll(const std::vector<BootTag>& roll) {
  for (std::size_t server = 0; server < roll.size(); ++server)
    has_gained_server_ |= roll[server] != 0 && roll_[server] == 0;
  for (std::size_t first = 0; first < roll.size(); first += RollPart::kServers) {
    const auto boots = std::span(roll).subspan(first, std::min(RollPart::kServers, roll.size() - first));
    if (std::equal(boots.begin(), boots.end(), &roll_[first])) continue;
    RollPart part{static_cast<std::uint16_t>(first)};
    std::ranges::copy(boots, part.boots.begin());
    if (!roll_keys_.contains(first)) roll_keys_[first] = take_key();
    write(roll_keys_[first], part);
  }
  roll_ = roll;
}

const SpanList::Item* Ledger::continued_by(const Span& span) const {
  const auto is_continued = [&](const SpanList::Item& item) {
    const Span& last = item.line;
    if (last.next != span.first) return false;
    if (last.kind == Kind::kVacant) return true;
    // An empty one only names a new user's origin, and the last user's span would swallow that.
    if (span.next == span.first) return false;
    return last.is_run_of_copies() && span.is_run_of_copies() && last.run == span.run &&
           last.origin == span.origin;
  };
  if (!span.moves_cursor() || span.has_digest()) return nullptr;
  const auto near = place(span.user).ranges.near(span.first, span.first + 1);
  const auto last = std::find_if(near.rbegin(), near.rend(), is_continued);
  return last == near.rend() ? nullptr : &*last;
}

// A rebooted site's places all get one generation, so most skip some. Nobody had those, unless the ledger is
// behind. Below the base, Places lists each user that it learns of.
const SpanList::Item* Ledger::end_before(const Span& span) const {
  if (span.kind != Kind::kEnd || count_of(span.first) > 0) return nullptr;
  const SpansOfPlace& its = place(span.user);
  const auto below = its.ranges.below(span.first);
  const SpanList::Item* end = last_if(Kind::kEnd, below);
  if (end == nullptr || below.back().line.first >= end->line.next) return nullptr;
  if (end->line.next < span.first &&
      (generation_of(span.first) > head_.base || head_.behind != Head::Behind::kNo))
    return nullptr;
  const auto digest = its.digests.lower_bound(end->line.next);
  return digest == its.digests.end() || digest->first >= span.first ? end : nullptr;
}

// A MAC that forgets its users in a crash makes each leave. At worst, a copy with no ACK then comes in doubt.
void Ledger::fold_idle_before(const Span& span) {
  SpanList& ranges = place(span.user).ranges;
  const SpanList::Item* idle = last_if(Kind::kIdle, ranges.below(span.first));
  if (idle == nullptr || idle->line.run == span.run) return;
  Span end{.kind = Kind::kEnd, .user = span.user, .first = idle->line.first, .next = idle->line.next};
  const SpanList::Item* joined = end_before(end);
  if (joined != nullptr) {
    make_spare(ranges, *idle);
    end.first = joined->line.first;
  } else {
    joined = idle;
  }
  ranges.replace(*joined, end);
  write(joined->key, end);
}

// The end of an idle user leaves its vacancy behind, which says nothing any more.
Ledger::Key Ledger::take_key_of(SpanList& ranges) {
  std::span<const SpanList::Item> items = ranges.items();
  if (const SpanList::Item* idle = last_if(Kind::kIdle, items)) items = {items.data(), idle};
  const SpanList::Item* end = last_if(Kind::kEnd, items);
  if (end == nullptr || end == &items.back() || end[1].line.first >= end->line.next) return take_key();
  const Key key = end[1].key;
  ranges.erase(end[1]);
  synced_[key] = {calls_.last() + 1, 0};
  return key;
}

Entry Ledger::add(const Span& span) {
  SpansOfPlace& its = place(span.user);
  Keyed<Span> kept{span};
  if (span.kind == Kind::kIdle || span.kind == Kind::kEnd) fold_idle_before(span);
  const SpanList::Item* last = end_before(span);
  if (last == nullptr) last = continued_by(span);
  if (last != nullptr) {
    if (last->line.kind == Kind::kTaken) kept.line.kind = Kind::kTaken;
    kept.line.first = last->line.first;
    kept.key = last->key;
    its.ranges.replace(*last, kept.line);
  } else if (span.has_digest()) {
    kept.key = take_key();
    its.digests.emplace(span.first, kept);
  } else {
    kept.key = take_key_of(its.ranges);
    its.ranges.insert(span, kept.key);
  }
  if (span.is_missing) with_missing_.insert(span.user);
  unsynced_.push_back({calls_.add(), kept.key, span.next});
  return entry_of(site_, kept.key, kept.line);
}

void Ledger::follow_syncs() {
  for (; !unsynced_.empty() && calls_.is_synced(unsynced_.front().call); unsynced_.pop_front()) {
    const auto& [call, key, next] = unsynced_.front();
    if (Synced& synced = synced_[key]; call >= synced.began) synced = {synced.began, next, call};
  }
}

Ledger::Listing Ledger::listing(const protocol::CopyId& copy) const {
  if (copy.run == 0 && copy.seq < place(copy.user).trusted) return Listing::kSynced;
  Listing best = Listing::kAbsent;
  for_each_span(copy.user, copy.seq, copy.seq + 1, [&](const Span& span, Key key) {
    if (!span.lists(copy.run, copy.seq)) return;
    if (span.kind == Kind::kIdle && !context_.planted(PlantedBug::kForgetConfirmed)) {
      best = std::max(best, Listing::kForNow);
    } else {
      best = std::max(best, copy.seq < synced_[key].next ? Listing::kSynced : Listing::kUnsynced);
    }
  });
  return best;
}

void Ledger::list_for_good(const protocol::CopyId& copy) {
  for (auto& [span, key, reach] : place(copy.user).ranges.items()) {
    if (span.kind != Kind::kIdle || !span.lists(copy.run, copy.seq)) continue;
    span.kind = Kind::kVoid;
    synced_[key] = {calls_.last() + 1, 0};
    write(key, span);
    unsynced_.push_back({calls_.last(), key, span.next});
  }
}

bool Ledger::is_unacked(const protocol::CopyId& copy) const {
  bool is = false;
  for_each_range(copy.user, copy.seq, copy.seq + 1, [&](const Span& span, Key /*key*/) {
    is |= span.is_unacked() && span.lists(copy.run, copy.seq);
  });
  return is;
}

Calls::Number Ledger::call_of(const protocol::CopyId& copy) const {
  Calls::Number call = 0;
  for_each_span(copy.user, copy.seq, copy.seq + 1, [&](const Span& span, Key key) {
    const Synced& synced = synced_[key];
    if (span.lists(copy.run, copy.seq) && synced.next == copy.seq + 1) call = synced.call;
  });
  return call;
}

Ledger::Match Ledger::match(const protocol::CopyId& copy, RunId origin, std::uint64_t digest) const {
  Match found{.may_repeat = is_below_floor(copy.block())};
  for_each_span(copy.user, copy.seq, copy.seq + 1, [&](const Span& span, Key /*key*/) {
    if (!span.has(copy.seq)) return;
    found.is_gap |= span.is_gap();
    found.is_marked |= span.is_marked && span.run == copy.run;
    if (span.origin != origin) return;
    found.is_unacked |= span.kind == Kind::kUnackedByAll && copy.run != 0 && run(copy.run) == nullptr;
    found.may_repeat |= span.kind == Kind::kTaken;
    found.is_same |= context_.planted(PlantedBug::kAnyDigest) ? span.has_digest() || span.kind == Kind::kTaken
                                                              : span.has_digest() && span.digest == digest;
  });
  return found;
}

bool Ledger::is_accounted_for(const protocol::BlockId& block) const {
  // A gap that no mark had passed was counted as no loss.
  bool is_counted = false;
  for_each_span(block.user, block.seq, block.seq + 1, [&](const Span& span, Key /*key*/) {
    is_counted |= span.is_gap() && span.is_marked && span.has(block.seq);
  });
  return is_counted || is_below_floor(block);
}

bool Ledger::has_lost_before(const protocol::BlockId& block) const {
  bool has = false;
  for_each_range(block.user, first_seq(generation_of(block.seq)), block.seq,
                 [&](const Span& span, Key /*key*/) { has |= span.is_gap() && span.is_marked; });
  return has;
}

std::optional<Ledger::Standing> Ledger::standing(UserId user, Generation generation) const {
  const Seq end = first_seq(generation + 1);
  Standing its{.cursor = first_seq(generation)};
  const auto follow = [&](const Span& span, Key /*key*/) {
    if (!span.moves_cursor()) return;
    its.cursor = std::max(its.cursor, span.next);
    its.is_listed = true;
    if (span.kind != Kind::kVacant) its.origin = span.origin;
  };
  for_each_range(user, first_seq(generation), end, follow);
  // Each late block asks this, and adds a digest.
  if (its.cursor < end) for_each_span(user, first_seq(generation), end, follow);
  if (!its.is_listed) its.cursor = std::max(its.cursor, place(user).floor);
  return its.cursor < end ? std::optional(its) : std::nullopt;
}

bool Ledger::is_next(const protocol::BlockId& block) const {
  std::optional<Seq> cursor;
  const bool is_first = count_of(block.seq) == 0;
  for_each_span(block.user, block.seq - (is_first ? 0 : 1), last_seq_of(block.seq),
                [&](const Span& span, Key /*key*/) {
                  if (span.moves_cursor()) cursor = std::max(cursor.value_or(0), span.next);
                });
  return cursor ? *cursor == block.seq : is_first || block.seq <= place(block.user).floor;
}

std::vector<Generation> Ledger::open_generations(UserId user) const {
  std::set<Generation> listed;
  for_each_span(user, 0, ~Seq{0}, [&](const Span& span, Key /*key*/) {
    if (span.moves_cursor() && (count_of(span.next) > 0 || span.next == span.first))
      listed.insert(generation_of(span.next));
  });
  std::erase_if(listed, [&](Generation generation) { return !standing(user, generation); });
  return {listed.begin(), listed.end()};
}

Generation Ledger::top(UserId user) const {
  const SpansOfPlace& its = place(user);
  Seq highest = std::max({first_seq(head_.base), its.floor, its.ranges.reach()});
  if (!its.digests.empty()) highest = std::max(highest, its.digests.rbegin()->first);
  return generation_of(highest);
}

bool Ledger::has_passed(UserId user, Seq begun, RunId run) const {
  bool has = false;
  for_each_span(
      user, first_seq(generation_of(begun)), last_seq_of(begun), [&](const Span& span, Key /*key*/) {
        has |= span.kind == Kind::kHole ||
               (span.moves_cursor() && span.kind != Kind::kGone && span.run != run && span.next > begun);
      });
  return has;
}

std::vector<std::pair<Span, std::int64_t>> Ledger::missing() const {
  std::vector<std::pair<Span, std::int64_t>> gaps;
  for (const UserId user : with_missing_) {
    const SpansOfPlace& its = place(user);
    for (const auto& [gap, key, reach] : its.ranges.items()) {
      if (!gap.is_missing) continue;
      auto blocks = static_cast<std::int64_t>(gap.next - gap.first);
      for (auto late = its.digests.lower_bound(gap.first);
           late != its.digests.end() && late->first < gap.next; late = its.digests.upper_bound(late->first))
        --blocks;
      gaps.emplace_back(gap, blocks);
    }
  }
  return gaps;
}

void Ledger::end_missing(const Span& gap) {
  bool has_more = false;
  for (auto& [span, key, reach] : place(gap.user).ranges.items()) {
    if (span.first == gap.first && std::exchange(span.is_missing, false)) write(key, span);
    has_more |= span.is_missing;
  }
  if (!has_more) with_missing_.erase(gap.user);
}

}  // namespace ranpool::upper
