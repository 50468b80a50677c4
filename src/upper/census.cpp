#include "upper/census.h"

namespace ranpool::upper {
namespace {

using protocol::Holding;

// A round that settles nothing is followed by a longer one.
constexpr Slot kShortestRound = 4;
constexpr Slot kLongestRound = 64;
constexpr std::size_t kQuestionsPerRound = 256;
// A site of which neither the application nor any server that answers has a trace is almost surely new, and
// must not wait for ever for a server that was never installed.
constexpr Slot kUnknownSitePatience = slot_at(millis(1000));

}  // namespace

Census::Census(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers,
               const ServerSigns& signs)
    : context_(context),
      site_(site),
      reorder_(reorder),
      servers_(servers),
      signs_(signs),
      round_(std::uint64_t{context.boot} << 32) {}

void Census::end_users(bool unknown) {
  never_served_ = unknown;
  slots_asking_ = 0;
  const UserId users = context_.settings.users_per_site();
  for (UserId user = site_ * users; user < (site_ + 1) * users; ++user) {
    questions_[user] = {.limit = Holding::kNone, .answered = {}};
    reorder_.orphan(user);
  }
  orphans_ = users;
  slots_left_ = round_slots_ = 0;
}

void Census::skip(UserId user, Seq next) {
  Question& question = questions_[user];
  question.limit = std::max(question.limit, next);
}

void Census::tick() {
  ++slots_asking_;
  if (questions_.empty() || --slots_left_ > 0) return;
  round_slots_ = judge() ? kShortestRound : std::clamp(2 * round_slots_, kShortestRound, kLongestRound);
  slots_left_ = round_slots_;
  ask();
  if (questions_.empty()) slots_left_ = round_slots_ = 0;
}

void Census::ask() {
  const int servers = context_.settings.servers;
  original_.resize(servers);
  ++round_;
  auto next = questions_.lower_bound(next_asked_);
  for (std::size_t left = std::min(questions_.size(), kQuestionsPerRound); left > 0; --left, ++next) {
    if (next == questions_.end()) next = questions_.begin();
    auto& [user, question] = *next;
    question = {question.limit, reorder_.place(user).cursor, Holding::kNone, std::vector<bool>(servers)};
    for (int server = 0; server < servers; ++server)
      servers_.to(NodeId::server(server), site_).add(protocol::Census{{user, question.seq}, round_});
    next_asked_ = user + 1;
  }
}

void Census::on_holding(NodeId server, const Holding& holding) {
  const auto found = questions_.find(holding.asked.block.user);
  if (holding.asked.round != round_ || found == questions_.end() || found->second.answered.empty()) return;
  Question& question = found->second;
  question.answered[server.index()] = true;
  question.first_held = std::min(question.first_held, holding.first);
  original_[server.index()] = holding.original;
  never_served_ &= !holding.served;
}

Census::Proof Census::weigh(const Question& question) const {
  bool all_answered = true;
  bool two_domains = false;
  NodeId harmed;
  for (int index = 0; index < context_.settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    const bool answered = question.answered[index];
    if (answered ? original_[index] || signs_.has_run_since(server, safe_until_)
                 : signs_.was_gone_by(server, safe_until_))
      continue;
    // Removal is an operator's word that it will not come back.
    all_answered &= answered || context_.host.duty(server).is_removed();
    two_domains |= harmed && context_.settings.apart(harmed, server);
    if (!harmed) harmed = server;
  }
  if (never_served_) {
    const bool waited =
        slots_asking_ > kUnknownSitePatience && std::ranges::count(question.answered, true) >= 2;
    return {all_answered || !two_domains || waited, Reorder::Tail::kOfUnknownUser};
  }
  return {all_answered || !two_domains, two_domains ? Reorder::Tail::kMayBeLost : Reorder::Tail::kNone};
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
    moved |= !question.answered.empty() && place.cursor != question.seq;
    question.answered.clear();
    if (!is_open() && orphan) --orphans_;
    entry = is_open() ? std::next(entry) : questions_.erase(entry);
  }
  return moved;
}

}  // namespace ranpool::upper
