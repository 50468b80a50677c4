#include "upper/census.h"

namespace ranpool::upper {
namespace {

using protocol::Holding;
using Tail = Reorder::Tail;

// A round that settles nothing is followed by a longer one.
constexpr Slot kShortestRound = 4;
constexpr Slot kLongestRound = 64;
constexpr std::size_t kQuestionsPerRound = 256;
// Orphans mostly end sooner. Setting one aside decides nothing, so a timer may do it.
constexpr Slot kOrphanPatience = slot_at(millis(10));
// A site of which neither the application nor any server that answers has a trace is almost surely new. If
// its users cannot be set aside, it must not wait for ever for a server that was never installed.
constexpr Slot kUnknownSitePatience = slot_at(millis(1000));
// A site that has its memory is almost surely right, and is the only copy of what silent servers have lost.
constexpr Slot kRollCallPatience = slot_at(millis(20));

}  // namespace

Census::Census(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers,
               ServerSigns& signs)
    : context_(context),
      site_(site),
      reorder_(reorder),
      servers_(servers),
      horizon_(context, site, servers, signs),
      round_(std::uint64_t{context.boot} << 32) {
  for (const Stream stream : reorder_.aside_of(site)) {
    questions_[stream].limit = Holding::kNone;
    trace_ = std::max(
        trace_, count_of(reorder_.place(stream).cursor) > 0 ? Trace::kPresentUsers : Trace::kEndedUsers);
  }
}

// The site knows nothing of the users that are set aside.
void Census::set_safe_until(Nanos time) {
  if (!reorder_.has_aside(site_)) horizon_.advance(time);
}

void Census::end_users(Trace trace, bool new_users_wait) {
  trace_ = reorder_.has_aside(site_) ? std::max(trace_, trace) : trace;
  new_users_wait_ = new_users_wait;
  const UserId users = context_.settings.users_per_site();
  for (UserId user = site_ * users; user < (site_ + 1) * users; ++user) {
    questions_[{user}] = {.limit = Holding::kNone, .answered = {}};
    reorder_.orphan(user);
  }
  orphans_ = users;
  calls_ = 0;
  slots_asking_ = slots_left_ = round_slots_ = 0;
}

void Census::call_roll() {
  const UserId users = context_.settings.users_per_site();
  for (UserId user = site_ * users; user < (site_ + 1) * users; ++user) {
    questions_[{user}].roll_call = true;
    questions_[{user}].answered.clear();
  }
  calls_ = users;
  slots_asking_ = slots_left_ = round_slots_ = 0;
}

void Census::skip(UserId user, Seq next) {
  Question& question = questions_[{user}];
  question.limit = std::max(question.limit, next);
}

void Census::tick(std::int64_t& questions) {
  horizon_.tick();
  ++slots_asking_;
  if (questions_.empty() || --slots_left_ > 0 || questions <= 0) return;
  round_slots_ = judge() ? kShortestRound : std::clamp(2 * round_slots_, kShortestRound, kLongestRound);
  slots_left_ = round_slots_;
  questions -= ask();
  if (questions_.empty()) slots_left_ = round_slots_ = 0;
}

std::int64_t Census::ask() {
  const int servers = context_.settings.servers;
  ++round_;
  // A wait for silent servers may last for days, and one question finds out when it is over.
  const std::size_t most_aside = had_proof_ && !is_busy() ? kQuestionsPerRound : 1;
  std::size_t count = 0;
  std::size_t aside = 0;
  auto next = questions_.lower_bound(next_asked_);
  for (std::size_t left = questions_.size(); left > 0 && count < kQuestionsPerRound; --left, ++next) {
    if (next == questions_.end()) next = questions_.begin();
    auto& [stream, question] = *next;
    if (stream.is_aside() && ++aside > most_aside) continue;
    question.seq = reorder_.place(stream).cursor;
    question.first_held = Holding::kNone;
    question.answered.assign(servers, false);
    for (int server = 0; server < servers; ++server)
      servers_.to(NodeId::server(server), site_).add(protocol::Census{{stream.user, question.seq}, round_});
    next_asked_ = {stream.user + 1, 0};
    ++count;
  }
  return static_cast<std::int64_t>(count) * servers;
}

void Census::on_holding(NodeId server, const Holding& holding) {
  const protocol::BlockId& asked = holding.asked.block;
  const auto found = questions_.find(reorder_.stream_of(asked));
  if (holding.asked.round != round_ || found == questions_.end() || found->second.answered.empty() ||
      found->second.seq != asked.seq || (holding.first != Holding::kNone && !can_end(holding.first)))
    return;
  Question& question = found->second;
  question.answered[server.index()] = true;
  if (!found->first.is_aside() || holding.first < last_seq_of(asked.seq))
    question.first_held = std::min(question.first_held, holding.first);
  if (can_end(holding.after)) reorder_.note_held(asked.user, holding.after);
  horizon_.note_intact(server, holding.intact);
  if (holding.served) trace_ = std::max(trace_, Trace::kEndedUsers);
}

bool Census::has_waited(const Question& question, Slot slots) const {
  return slots_asking_ > slots && std::ranges::count(question.answered, true) >= 2;
}

bool Census::is_open(Stream stream, const Question& question) const {
  if (question.is_orphan()) return reorder_.is_orphan(stream);
  return reorder_.place(stream).cursor < question.limit;
}

void Census::judge_orphan(Stream stream, Question& question, Horizon::Harm harm) {
  const bool is_new_site =
      trace_ == Trace::kNone && !reorder_.sets_users_aside() && has_waited(question, kUnknownSitePatience);
  if (!harm.is_proof() && !is_new_site) {
    if (slots_asking_ > kOrphanPatience && !std::exchange(question.counted, true))
      context_.count(node::Counter::users_awaiting_servers);
    return;
  }
  // No alarm for users that are not known to have sent anything, such as those of a site removed long ago.
  const Tail lost = trace_ == Trace::kPresentUsers ? Tail::kMayBeLost : Tail::kOfUnknownUser;
  reorder_.skip_or_end(stream, question.first_held,
                       harm.two_domains || trace_ == Trace::kNone ? lost : Tail::kNone);
}

bool Census::judge(Stream stream, Question& question) {
  const Horizon::Harm harm = horizon_.weigh(question.answered);
  had_proof_ |= harm.is_proof();
  if (is_open(stream, question) && reorder_.place(stream).cursor == question.seq) {
    if (question.is_orphan()) {
      judge_orphan(stream, question, harm);
    } else if (harm.is_proof()) {
      reorder_.skip_to(stream, std::min(question.first_held, question.limit));
    }
  }
  if (question.is_orphan() && new_users_wait_ && is_open(stream, question) &&
      has_waited(question, kOrphanPatience)) {
    if (const std::optional<Stream> aside = reorder_.set_aside(stream, question.first_held))
      questions_[*aside] = {.limit = Holding::kNone, .counted = question.counted, .answered = {}};
  }
  const bool called = question.roll_call && (harm.is_proof() || has_waited(question, kRollCallPatience));
  if (called) {
    question.roll_call = false;
    --calls_;
  }
  return called || !is_open(stream, question) || reorder_.place(stream).cursor != question.seq;
}

bool Census::judge() {
  bool moved = false;
  had_proof_ = false;
  for (auto entry = questions_.begin(); entry != questions_.end();) {
    auto& [stream, question] = *entry;
    if (!question.answered.empty()) moved |= judge(stream, question);
    question.answered.clear();
    const bool open = is_open(stream, question);
    if (!open && question.is_orphan() && !stream.is_aside()) --orphans_;
    if (!open) question.limit = 0;
    entry = open || question.roll_call ? std::next(entry) : questions_.erase(entry);
  }
  return moved;
}

}  // namespace ranpool::upper
