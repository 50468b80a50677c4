#include "upper/census.h"

namespace ranpool::upper {
namespace {

using protocol::Held;

constexpr Slot kShortestWait = 4;
// A round that has got no further, and has asked again after this long, begins anew, so that no answer is
// old.
constexpr Slot kLongestWait = 64;
// Rounds that move nothing grow rare.
constexpr Slot kLongestPause = slot_at(millis(250));
constexpr Slot kPatience = slot_at(millis(100));

}  // namespace

void Census::hurry(Slot at) {
  asked_.clear();
  due_ = at;
  pause_ = 0;
}

void Census::rest() {
  asked_ = {};
  answered_ = {};
  answers_ = {};
}

void Census::begin() {
  const int servers = context_.settings.servers;
  ++round_;
  if (asked_.empty()) stuck_at_.clear();
  stuck_at_.resize(servers);
  for (std::size_t server = 0; server < asked_.size(); ++server)
    stuck_at_[server] = answers_.boots[server] != 0 ? 0 : std::max(stuck_at_[server], asked_[server].next);
  asked_.assign(servers, {});
  answered_.resize(servers, boots_.now());
  answers_ = {.asked = boots_.now(),
              .boots = std::vector<BootTag>(servers),
              .holds_earlier_runs = std::vector<bool>(servers),
              .has_single_copies = std::vector<bool>(servers)};
  // There is no roll for what came before the ledger's first run.
  awaits_all_ = ledger_.is_blank() || (ledger_.run(0) != nullptr && !ledger_.run(0)->is_settled);
  wait_ = kShortestWait;
}

void Census::ask(int server) {
  const int site = ledger_.site();
  servers_.to(NodeId::server(server), site)
      .add(protocol::Census{static_cast<std::uint16_t>(site), round_, asked_[server].next,
                            ledger_.head().warrant, question_.is_of_pairs, boots_.members().version});
}

bool Census::on_holding(const node::Envelope& from, const protocol::Holding& holding, Bytes entries) {
  const int server = from.from.index();
  const std::uint32_t places = ledger_.end_user() - ledger_.first_user();
  if (holding.next <= holding.first || holding.next > places) return false;
  if (holding.round != round_ || asked_.empty() || holding.first != asked_[server].next) return true;
  // Its earlier pages were of a boot that held other blocks.
  if (holding.first != 0 && asked_[server].boot != Boots::tag_of(from)) {
    asked_[server] = {};
    return true;
  }
  const bool is_good = protocol::for_each_entry<Held>(entries, [&](const Held& held) {
    const auto& [run, user, seq] = held.block;
    if (!ledger_.has_place(user) || !can_end(seq)) return false;
    if (held.is_freed) {
      answers_.freed.push_back(held.block);
      return true;
    }
    // It will be freed and not delivered, so no gap is named up to it.
    const Seq bound = ledger_.is_unacked(held.block) ? first_seq(generation_of(seq)) : seq;
    Seq& lowest = answers_.lowest.try_emplace({user, generation_of(seq)}, bound).first->second;
    lowest = std::min(lowest, bound);
    if (run != ledger_.head().present || run == 0) answers_.holds_earlier_runs[server] = true;
    return true;
  });
  if (!is_good) return false;
  asked_[server] = {holding.next, holding.unread || asked_[server].unread, Boots::tag_of(from)};
  if (holding.next < places) {
    // A big site's answer has more pages than any wait has slots.
    wait_ = kShortestWait;
    due_ = boots_.now() + wait_;
    if (holding.next > stuck_at_[server] && !holding.unread) answered_[server] = boots_.now();
    ask(server);
  } else {
    answers_.boots[server] = Boots::tag_of(from);
    answers_.has_single_copies[server] = !holding.is_paired;
    answers_.hears_site |= holding.hears_site;
    if (!holding.unread) answered_[server] = boots_.now();
  }
  return true;
}

// A drained server has handed its blocks over, and the operator has given a removed one's up.
bool Census::lacks(int server) const {
  const BootTag boot = ledger_.roll()[server];
  // What a spool had before the roll's boot began, the application has had since.
  const bool may_hide = asked_[server].unread && (awaits_all_ || answers_.boots[server] != boot);
  return !boots_.is_idle(server) && (awaits_all_ || boot != 0) && (answers_.boots[server] == 0 || may_hide);
}

bool Census::is_overdue(int server) const {
  return std::max(boots_.now() - answered_[server], boots_.silence_of(server)) > kPatience;
}

std::vector<NodeId> Census::silent() const {
  std::vector<NodeId> servers;
  for (int server = 0; server < std::ssize(asked_); ++server) {
    if (lacks(server) && is_overdue(server)) servers.push_back(NodeId::server(server));
  }
  return servers;
}

bool Census::has_enough() {
  // Both holders of a block may be servers that this round has not asked.
  if (std::ssize(asked_) < context_.settings.servers || ledger_.is_ahead()) return false;
  protocol::Spread lacking(context_.settings);
  for (int server = 0; server < std::ssize(asked_); ++server) {
    if (!lacks(server)) continue;
    if (!is_overdue(server)) return false;
    lacking.add(NodeId::server(server));
  }
  answers_.has_all = lacking.is_empty();
  if (!answers_.has_all && question_.moves_streams) {
    // The silent one has the last copy if the other holder has restarted, or has been removed.
    const Witnesses found = witnesses(answers_);
    for (const std::vector<NodeId>* servers : {&found.restarted, &found.silent}) {
      for (const NodeId server : *servers) lacking.add(server);
    }
  }
  // One that has only just come back needs time to answer.
  return !lacking.has_two_domains() &&
         boots_.now() - answers_.asked >= (answers_.has_all ? 1 : kShortestWait);
}

void Census::tick(Question question, std::int64_t& questions,
                  const std::function<bool(const Answers&)>& judge) {
  question_ = question;
  const Slot now = boots_.now();
  if (!asked_.empty() && has_enough()) {
    asked_.clear();
    pause_ = std::clamp(2 * pause_, kShortestWait, kLongestPause);
    due_ = now + pause_;
    if (judge(answers_)) hurry(now + kShortestWait);
  }
  if (now < due_ || questions <= 0) return;
  wait_ *= 2;
  if (asked_.empty() || wait_ > kLongestWait) begin();
  for (int server = 0; server < std::ssize(asked_); ++server) {
    if (answers_.boots[server] != 0) continue;
    ask(server);
    --questions;
  }
  due_ = now + wait_;
}

}  // namespace ranpool::upper
