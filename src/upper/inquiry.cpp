#include "upper/inquiry.h"

#include <fmt/core.h>

#include "protocol/spread.h"

namespace ranpool::upper {
namespace {

// A pool whose servers stay away must still page, and serve with those that it has.
constexpr Slot kPatience = slot_at(millis(100));
// One answer shows that this node's link works, and the others have been asked three times by then.
constexpr Slot kAfterAnAnswer = slot_at(millis(10));
constexpr Slot kShortestPause = 8;
constexpr Slot kLongestPause = slot_at(millis(250));

}  // namespace

Inquiry::Inquiry(protocol::Context& context, Ledger& ledger, const Boots& boots, InquiryLinks& links)
    : context_(context), ledger_(ledger), boots_(boots), links_(links), writer_(ledger.writer()) {
  if (writer_ == 0 || ledger.is_blank()) {
    result_ = Result::kPassed;
    return;
  }
  spans_ = ledger.spans();
  for (int server = 0; server < context.settings.servers; ++server)
    servers_.push_back({ledger.roll()[server]});
}

void Inquiry::end(Result result) {
  result_ = result;
  spans_ = std::vector<Span>();
  servers_.clear();
}

bool Inquiry::had(const protocol::CopyId& copy) const {
  const auto covers = [&](const Span& span) {
    return span.lists(copy.run, copy.seq) || (span.kind == Span::Kind::kFloor && copy.seq < span.next);
  };
  return std::ranges::any_of(std::ranges::lower_bound(spans_, copy.user, {}, &Span::user),
                             std::ranges::upper_bound(spans_, copy.user, {}, &Span::user), covers);
}

// Each copy had holders in two domains, and a server remembers only what its present boot has freed.
bool Inquiry::has_enough() const {
  protocol::Spread no_witnesses(context_.settings);
  bool awaits_any = false;
  for (int index = 0; index < std::ssize(servers_); ++index) {
    const Server& server = servers_[index];
    if (server.rolled == 0 || server.rolled >= kDrained) continue;
    awaits_any |= owes_answer(server) && boots_.silence_of(index) <= kPatience;
    if (owes_answer(server) || server.heard != server.rolled) no_witnesses.add(NodeId::server(index));
  }
  return !awaits_any || !no_witnesses.has_two_domains();
}

void Inquiry::ask(int server) {
  links_.ask(server,
             {static_cast<std::uint16_t>(ledger_.site()), ledger_.reader(), writer_, servers_[server].next});
}

void Inquiry::tick() {
  if (servers_.empty()) return;
  // A later answer must not bring back a page that has been accepted.
  if (ledger_.has_noted_behind()) return waive();
  const Slot silence = ++ticks_ - answered_at_;
  const bool is_overdue = silence > (answered_at_ == 0 ? kPatience : kAfterAnAnswer);
  if (result_ == Result::kOpen && (is_overdue || has_enough())) result_ = Result::kPassed;
  if (ticks_ < due_ || !links_.has_room()) return;
  due_ = ticks_ + std::clamp(silence / 2, kShortestPause, kLongestPause);
  bool has_all = true;
  for (int server = 0; server < std::ssize(servers_); ++server) {
    if (!owes_answer(servers_[server])) continue;
    ask(server);
    has_all = false;
  }
  if (has_all) end(Result::kPassed);
}

bool Inquiry::on_answer(const node::Envelope& from, const protocol::FreedCopies& answer, Bytes copies) {
  const int index = from.from.index();
  if (answer.next <= answer.asked.first || answer.next > places()) return false;
  if (index >= std::ssize(servers_) || answer.asked.asker != ledger_.reader() ||
      answer.asked.first != servers_[index].next)
    return true;
  bool lacks_any = false;
  if (!protocol::for_each_entry<protocol::CopyId>(copies, [&](const protocol::CopyId& copy) {
        lacks_any |= !had(copy);
        return ledger_.has_place(copy.user);
      }))
    return false;
  if (lacks_any) {
    context_.host.log(true, fmt::format("the ledger of site-{} has gone back: it lacks a block that the "
                                        "application had synced, and {} has freed",
                                        ledger_.site(), from.from.name()));
    if (result_ == Result::kPassed) ledger_.note_behind(Head::Behind::kGoneBack);
    end(result_ == Result::kOpen ? Result::kFailed : result_);
    return true;
  }
  Server& server = servers_[index];
  server.heard = Boots::tag_of(from);
  server.next = answer.next;
  answered_at_ = ticks_;
  if (owes_answer(server)) ask(index);
  if (result_ == Result::kOpen && has_enough()) result_ = Result::kPassed;
  return true;
}

}  // namespace ranpool::upper
