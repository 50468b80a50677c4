#include "upper/census.h"

namespace ranpool::upper {
namespace {

using protocol::Holding;

// A round that settles nothing is followed by a longer one.
constexpr Slot kShortestRound = 4;
constexpr Slot kLongestRound = 64;
constexpr std::size_t kQuestionsPerRound = 256;
constexpr std::size_t kPassesBetweenVouches = 128;
// A site of which neither the application nor any server that answers has a trace is almost surely new, and
// must not wait for ever for a server that was never installed.
constexpr Slot kUnknownSitePatience = slot_at(millis(1000));
// A site that has its memory is almost surely right, and is the only copy of what silent servers have lost.
constexpr Slot kRollCallPatience = slot_at(millis(20));

}  // namespace

Census::Census(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers,
               const ServerSigns& signs)
    : context_(context),
      site_(site),
      reorder_(reorder),
      servers_(servers),
      signs_(signs),
      vouched_(context.settings.servers),
      round_(std::uint64_t{context.boot} << 32) {}

void Census::end_users(Trace trace) {
  trace_ = trace;
  slots_asking_ = 0;
  const UserId users = context_.settings.users_per_site();
  for (UserId user = site_ * users; user < (site_ + 1) * users; ++user) {
    questions_[user] = {.limit = Holding::kNone, .answered = {}};
    reorder_.orphan(user);
  }
  orphans_ = users;
  calls_ = 0;
  slots_left_ = round_slots_ = 0;
}

void Census::call_roll() {
  const UserId users = context_.settings.users_per_site();
  for (UserId user = site_ * users; user < (site_ + 1) * users; ++user) {
    questions_[user].roll_call = true;
    questions_[user].answered.clear();
  }
  calls_ = users;
  slots_asking_ = slots_left_ = round_slots_ = 0;
}

void Census::skip(UserId user, Seq next) {
  Question& question = questions_[user];
  question.limit = std::max(question.limit, next);
}

// One server a slot, and one that has been told only now and then, in case that was lost.
void Census::vouch() {
  const NodeId server = NodeId::server(static_cast<int>(++vouches_ % vouched_.size()));
  if (!signs_.has_run_since(server, safe_until_)) return;
  const Life life = signs_.life(server);
  const bool repeats = (vouches_ / vouched_.size() + site_) % kPassesBetweenVouches == 0;
  if (std::exchange(vouched_[server.index()], life) != life || repeats)
    servers_.to(server, site_).add(protocol::Vouch{static_cast<std::uint16_t>(site_), life});
}

void Census::tick(std::int64_t& questions) {
  vouch();
  ++slots_asking_;
  if (questions_.empty() || --slots_left_ > 0 || questions <= 0) return;
  round_slots_ = judge() ? kShortestRound : std::clamp(2 * round_slots_, kShortestRound, kLongestRound);
  slots_left_ = round_slots_;
  questions -= ask();
  if (questions_.empty()) slots_left_ = round_slots_ = 0;
}

std::int64_t Census::ask() {
  const int servers = context_.settings.servers;
  intact_.resize(servers);
  ++round_;
  auto next = questions_.lower_bound(next_asked_);
  const std::size_t count = std::min(questions_.size(), kQuestionsPerRound);
  for (std::size_t left = count; left > 0; --left, ++next) {
    if (next == questions_.end()) next = questions_.begin();
    auto& [user, question] = *next;
    question = {question.limit, reorder_.place(user).cursor, Holding::kNone, question.roll_call,
                std::vector<bool>(servers)};
    for (int server = 0; server < servers; ++server)
      servers_.to(NodeId::server(server), site_).add(protocol::Census{{user, question.seq}, round_});
    next_asked_ = user + 1;
  }
  return static_cast<std::int64_t>(count) * servers;
}

void Census::on_holding(NodeId server, const Holding& holding) {
  const auto found = questions_.find(holding.asked.block.user);
  if (holding.asked.round != round_ || found == questions_.end() || found->second.answered.empty() ||
      (holding.first != Holding::kNone && !can_end(holding.first)))
    return;
  Question& question = found->second;
  question.answered[server.index()] = true;
  question.first_held = std::min(question.first_held, holding.first);
  if (can_end(holding.after)) reorder_.note_held(holding.asked.block.user, holding.after);
  intact_[server.index()] = holding.intact;
  if (holding.served) trace_ = std::max(trace_, Trace::kEndedUsers);
}

Census::Proof Census::weigh(const Question& question) const {
  bool all_answered = true;
  bool two_domains = false;
  NodeId harmed;
  for (int index = 0; index < context_.settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    const bool answered = question.answered[index];
    if (answered ? intact_[index] || signs_.has_run_since(server, safe_until_)
                 : signs_.was_gone_by(server, safe_until_))
      continue;
    // Removal is an operator's word that it will not come back.
    all_answered &= answered || context_.host.duty(server).is_removed();
    two_domains |= harmed && context_.settings.apart(harmed, server);
    if (!harmed) harmed = server;
  }
  if (trace_ == Trace::kNone) {
    return {all_answered || !two_domains || has_waited(question, kUnknownSitePatience),
            Reorder::Tail::kOfUnknownUser};
  }
  // No alarm for users that are not known to have sent anything, such as those of a site removed long ago.
  const auto tail =
      trace_ == Trace::kPresentUsers ? Reorder::Tail::kMayBeLost : Reorder::Tail::kOfUnknownUser;
  return {all_answered || !two_domains, two_domains ? tail : Reorder::Tail::kNone};
}

bool Census::has_waited(const Question& question, Slot slots) const {
  return slots_asking_ > slots && std::ranges::count(question.answered, true) >= 2;
}

bool Census::judge() {
  bool moved = false;
  for (auto entry = questions_.begin(); entry != questions_.end();) {
    const UserId user = entry->first;
    Question& question = entry->second;
    const Reorder::Place& place = reorder_.place(user);
    const bool orphan = question.limit == Holding::kNone;
    const auto is_open = [&] { return orphan ? place.orphaned : place.cursor < question.limit; };
    if (is_open() && !question.answered.empty() && place.cursor == question.seq) {
      const Proof proof = weigh(question);
      if (proof.holds && orphan) reorder_.skip_or_end(user, question.first_held, proof.tail);
      if (proof.holds && !orphan) reorder_.skip_to(user, std::min(question.first_held, question.limit));
    }
    if (question.roll_call && !question.answered.empty() &&
        (weigh(question).holds || has_waited(question, kRollCallPatience))) {
      question.roll_call = false;
      moved = true;
      --calls_;
    }
    moved |= !question.answered.empty() && place.cursor != question.seq;
    question.answered.clear();
    if (!is_open() && orphan) {
      --orphans_;
      question.limit = 0;
    }
    entry =
        question.roll_call || (question.limit > 0 && is_open()) ? std::next(entry) : questions_.erase(entry);
  }
  return moved;
}

}  // namespace ranpool::upper
