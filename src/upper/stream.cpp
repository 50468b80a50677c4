#include "upper/stream.h"

namespace ranpool::upper {

using node::Counter;
using protocol::PlantedBug;
using Kind = Span::Kind;

namespace {
// A third of the arena. The holders offer a copy that is dropped again.
constexpr std::size_t kMostWaitingOfSite = std::size_t{256} << 20;
// A window of blocks with every other given up, many times over. Only a faulty site has more.
constexpr std::size_t kMostMarks = 8 * protocol::Settings::kWindow;
}  // namespace

Stream::Stream(Handing& handing, UserId user, const Ledger::Standing& standing)
    : handing_(handing),
      user_(user),
      generation_(generation_of(standing.cursor)),
      origin_(standing.origin),
      is_origin_saved_(origin_.has_value()),
      cursor_(standing.cursor),
      safe_(standing.cursor),
      mark_(standing.cursor) {}

Stream::~Stream() {
  waiting_.clear_and_dispose([&](Waiting* waiting) { handing_.context().arena.destroy(waiting); });
}

void Stream::leave_gauges() {
  while (!waiting_.empty()) forget(*waiting_.begin());
  if (is_orphan_ && !has_ended()) handing_.context().count(Counter::orphaned_users, -1);
}

bool Stream::is_marked(const protocol::CopyId& id) const {
  return std::ranges::any_of(marks_,
                             [&](const Marked& marked) {
                               return marked.run == id.run && marked.first <= id.seq && id.seq < marked.next;
                             }) ||
         handing_.context().planted(PlantedBug::kDeliverPastMark);
}

bool Stream::add_holders(const protocol::CopyId& id, const Holders& holders) {
  for (auto same = waiting_.lower_bound(id.seq); same != waiting_.end() && same->copy.id.seq == id.seq;
       ++same) {
    if (same->copy.id != id) continue;
    for (const NodeId holder : holders) {
      Holders& known = same->copy.holders;
      auto* const place = std::ranges::find_if(known, [&](NodeId one) { return !one || one == holder; });
      if (holder && place != known.end()) *place = holder;
    }
    return true;
  }
  return false;
}

void Stream::on_copy(const Copy& copy) {
  protocol::Context& context = handing_.context();
  if (is_rival(copy)) save_origin();
  if (copy.id.seq < cursor_ || is_rival(copy)) return handing_.pass(copy, is_marked(copy.id));
  if (context.planted(PlantedBug::kSkipGaps)) {
    cursor_ = copy.id.seq;
    marks_.assign(1, {copy.id.run, 0, cursor_ + 1});
  }
  // The next block needs no memory, so a full arena cannot stop a user for good.
  if (copy.id.seq == cursor_ && (is_marked(copy.id) || is_in_doubt()) && may_deliver()) {
    deliver(copy);
    return advance();
  }
  Buffer memory =
      handing_.waiting_bytes() < kMostWaitingOfSite ? context.arena.copy_of(copy.bytes) : Buffer();
  Waiting* waiting = memory ? context.arena.create<Waiting>() : nullptr;
  if (waiting == nullptr) return context.count(Counter::out_of_memory);
  waiting->copy = copy;
  waiting->copy.bytes = memory.bytes();
  waiting->memory = std::move(memory);
  waiting_.insert(waiting_.end(), *waiting);
  handing_.waiting_bytes() += sizeof(Waiting) + Arena::footprint_of_buffer(copy.bytes.size());
  context.count(Counter::held_blocks);
  context.count(Counter::held_bytes, std::ssize(copy.bytes));
}

void Stream::forget(Waiting& waiting) {
  protocol::Context& context = handing_.context();
  handing_.waiting_bytes() -= sizeof(Waiting) + Arena::footprint_of_buffer(waiting.copy.bytes.size());
  context.count(Counter::held_blocks, -1);
  context.count(Counter::held_bytes, -std::ssize(waiting.copy.bytes));
  waiting_.erase(waiting_.iterator_to(waiting));
  context.arena.destroy(&waiting);
}

// Or a later life could give the generation to the rival, and wait for ever for blocks that have come late.
void Stream::save_origin() {
  if (!std::exchange(is_origin_saved_, true) && count_of(cursor_) == 0 && !has_ended())
    handing_.note(span_to(Kind::kVoid, *origin_, cursor_));
}

void Stream::pass_rivals() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    Waiting& waiting = *next++;
    if (!is_rival(waiting.copy)) continue;
    save_origin();
    handing_.pass(waiting.copy, false);
    forget(waiting);
  }
}

void Stream::set_origin(RunId origin) {
  if (std::exchange(origin_, origin) != origin) pass_rivals();
}

void Stream::deliver(const Copy& copy) {
  RANPOOL_INVARIANT(handing_.context(), "a block beyond the mark is delivered only in doubt",
                    copy.id.seq < mark_ || is_in_doubt());
  set_origin(copy.origin.run);
  handing_.deliver(copy, is_marked(copy.id));
  ++cursor_;
}

Stream::Waiting* Stream::next_waiting() {
  Waiting* unmarked = nullptr;
  for (auto next = waiting_.begin(); next != waiting_.end() && next->copy.id.seq == cursor_; ++next) {
    if (is_marked(next->copy.id)) return &*next;
    unmarked = &*next;
  }
  return is_in_doubt() ? unmarked : nullptr;
}

void Stream::advance() {
  while (!waiting_.empty()) {
    Waiting* waiting = &*waiting_.begin();
    if (waiting->copy.id.seq < cursor_) {
      handing_.pass(waiting->copy, is_marked(waiting->copy.id));
    } else if (waiting = next_waiting(); waiting != nullptr && may_deliver()) {
      deliver(waiting->copy);
    } else {
      if (waiting != nullptr && !std::exchange(is_held_, true)) handing_.pace().hold({user_, generation_});
      break;
    }
    forget(*waiting);
  }
  if (!leave_ || has_ended() ||
      (cursor_ < leave_->second && !handing_.context().planted(PlantedBug::kEndAtOnce)))
    return;
  const bool is_idle = count_of(cursor_) == 0 && origin_ != leave_->first && waiting_.empty();
  end(span_to(is_idle ? Kind::kIdle : Kind::kVoid, leave_->first, first_seq(generation_ + 1)), true);
}

void Stream::resume() {
  is_held_ = false;
  advance();
}

void Stream::on_mark(RunId run, Seq first, Seq next) {
  mark_ = std::max(mark_, next);
  vouch(run, first, next);
  advance();
}

void Stream::vouch(RunId run, Seq first, Seq next) {
  const auto known = std::ranges::find_if(marks_, [&](const Marked& marked) {
    return marked.run == run && marked.first <= next && first <= marked.next;
  });
  if (known == marks_.end()) {
    // A copy that needs one of these comes late, and only its flag depends on it.
    constexpr std::size_t kMostPassed = 16;
    const auto passed =
        std::ranges::find_if(marks_, [&](const Marked& marked) { return marked.next <= cursor_; });
    if (marks_.size() >= kMostPassed && passed != marks_.end()) marks_.erase(passed);
    if (marks_.size() < kMostMarks) marks_.push_back({run, first, next});
  } else {
    *known = {run, std::min(known->first, first), std::max(known->next, next)};
  }
}

void Stream::on_leave(RunId run, Seq mark) {
  leave_ = {run, mark};
  advance();
}

void Stream::drop_unacked(RunId run, Seq mark) {
  // What any mark has passed is kept, whatever is said later.
  const Seq first = std::max(mark, mark_);
  handing_.note({Kind::kUnacked, user_, run, origin_.value_or(0), first, last_seq_of(mark)});
  for (auto next = waiting_.lower_bound(first); next != waiting_.end();) {
    Waiting& waiting = *next++;
    if (waiting.copy.id.run != run) continue;
    handing_.pass(waiting.copy, false);
    forget(waiting);
  }
}

void Stream::drop_forebears(RunId run, Seq first, Seq next, bool covers_unknown_runs) {
  const auto vouches = [&](const Marked& marked) {
    return (marked.run == run || covers_unknown_runs) && marked.first < next && first < marked.next;
  };
  // A Leave is repeated while the user's last blocks are on their way.
  if (std::ranges::any_of(marks_, vouches) || handing_.ledger().is_unacked({run, user_, next - 1})) return;
  const Kind kind = covers_unknown_runs ? Kind::kUnackedByAll : Kind::kUnacked;
  handing_.note({kind, user_, run, origin_.value_or(0), first, next});
}

// If the cursor is not there yet, a repeat will find it there.
void Stream::on_given_up(RunId run, Seq first, Seq next) {
  if (cursor_ < first || cursor_ >= next) return;
  handing_.give_up(span_to(Kind::kVoid, run, next));
  cursor_ = next;
  advance();
}

void Stream::on_gone(Seq next) {
  gone_ = std::max(gone_, std::min(next, mark_));
  advance();
}

void Stream::orphan() {
  if (std::exchange(is_orphan_, true)) return;
  handing_.context().count(Counter::orphaned_users);
  record_orphan();
  advance();
}

void Stream::record_orphan() const {
  protocol::Context& context = handing_.context();
  if (is_orphan_)
    context.host.history().record(
        history::Ending{user_, cursor_, history::Ending::Step::kOrphaned, context.now});
}

void Stream::name_gap(Seq next, bool has_all_answers) {
  if (next <= cursor_) return;
  Span gap = span_to(is_orphan_ ? Kind::kHole : Kind::kGone, 0, next);
  gap.is_marked = next <= mark_;
  gap.is_missing = gap.is_marked && !has_all_answers;
  for (const Marked& marked : marks_) {
    if (marked.first <= cursor_ && next <= marked.next) gap.run = marked.run;
  }
  handing_.name_gap(gap, next <= accepted_);
  cursor_ = next;
}

void Stream::skip(std::optional<Seq> held, bool has_all_answers, bool is_settled) {
  if (!waiting_.empty()) held = std::min(held.value_or(~Seq{0}), waiting_.begin()->copy.id.seq);
  const Seq next = is_orphan_ ? held.value_or(mark_) : std::min(held.value_or(gone_), gone_);
  name_gap(std::min(next, accepted_), has_all_answers);
  name_gap(std::min(next, mark_), has_all_answers);
  name_gap(next, has_all_answers);
  advance();
  if (is_orphan_ && !held && !has_ended())
    end(span_to(Kind::kEnd, 0, first_seq(generation_ + 1)), is_settled);
}

void Stream::end(Span span, bool is_settled) {
  handing_.end(span, is_settled);
  cursor_ = span.next;
  if (is_orphan_) handing_.context().count(Counter::orphaned_users, -1);
  while (!waiting_.empty()) {
    handing_.pass(waiting_.begin()->copy, is_marked(waiting_.begin()->copy.id));
    forget(*waiting_.begin());
  }
}

std::uint64_t Stream::missing() const {
  constexpr Seq kBits = 64;
  const Seq count = std::min(mark_ - cursor_, kBits);
  std::uint64_t bits = count == kBits ? ~std::uint64_t{0} : (std::uint64_t{1} << count) - 1;
  for (const Waiting& waiting : waiting_) {
    if (waiting.copy.id.seq >= cursor_ + count) break;
    if (is_marked(waiting.copy.id)) bits &= ~(std::uint64_t{1} << (waiting.copy.id.seq - cursor_));
  }
  return bits;
}

bool Stream::has_marks_beside(RunId run, Seq seq) const {
  return std::ranges::any_of(marks_,
                             [&](const Marked& marked) { return marked.run != run && marked.next > seq; });
}

bool Stream::has_copies_beside(RunId run, Seq seq) const {
  return std::any_of(waiting_.lower_bound(seq), waiting_.end(),
                     [&](const Waiting& waiting) { return waiting.copy.id.run != run; });
}

}  // namespace ranpool::upper
