#include "upper/inquiry.h"

#include <fmt/core.h>

#include <boost/range/irange.hpp>

#include "upper/pages.h"

namespace ranpool::upper {
namespace {

// The least that it waits, even where no more proof is needed or a page is due anyway.
constexpr Slot kPatience = slot_at(millis(100));
// One answer shows that this node's link works, and the others have been asked three times by then.
constexpr Slot kAfterAnAnswer = slot_at(millis(10));
constexpr Slot kShortestPause = 8;
constexpr Slot kLongestPause = slot_at(millis(250));
// While the node waits for the answer.
constexpr Slot kLongestOpenPause = slot_at(millis(20));
constexpr Slot kDoubtToPage = kPageAfter / kUnitOfDoubt;
// No witness has this in place of its boot.
constexpr BootTag kManyBoots = kDrained;

}  // namespace

Inquiry::Inquiry(protocol::Context& context, Ledger& ledger, const Boots& boots, InquiryLinks& links)
    : context_(context),
      ledger_(ledger),
      boots_(boots),
      links_(links),
      writer_(ledger.writer()),
      doubted_before_(ledger.head().doubted) {
  if (writer_ == 0 || ledger.is_blank()) {
    result_ = Result::kPassed;
    return;
  }
  spans_ = ledger.spans();
  roll_ = ledger.roll();
  servers_.resize(context.settings.servers);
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

bool Inquiry::has_all_below(const protocol::BlockId& end) const {
  // A site is given a generation only once the application has synced that.
  if (generation_of(end.seq) > ledger_.top(end.user)) return false;
  const std::optional<Ledger::Standing> standing = ledger_.standing(end.user, generation_of(end.seq));
  return !standing || standing->cursor >= end.seq;
}

bool Inquiry::is_closed() const { return std::ranges::all_of(ledger_.runs(), &Run::is_settled); }

bool Inquiry::follows_a_restore() const {
  const node::Turn stored = context_.host.turns().stored(ledger_.site()).value_or(node::Turn{});
  // An heir reads the same storage as the node that was named.
  return stored.is_restored || !stored.adoption.ledgers.empty();
}

bool Inquiry::has_sites_proof() const {
  if (!site_.last) return false;
  const protocol::FreedSamples& site = *site_.last;
  const bool is_heir = site.has_users && site.has_age;
  // Without the store, only a memory that goes on from the ledger's last run shows that no later one served.
  if (is_closed() && follows_a_restore())
    return site.run == ledger_.head().present || (is_heir && site.warrant == (ledger_.head().warrant & ~1U));
  return std::ranges::all_of(ledger_.runs(), [&](const Run& run) {
    const bool is_known =
        std::ranges::count(site.unserved, run.id) > 0 || (is_heir && run.warrant == site.warrant);
    return run.is_settled || run.id == site.run || (run.id != 0 && is_known);
  });
}

std::optional<Witnesses> Inquiry::take_doubt() {
  if (doubt_ && (is_closed() || has_sites_proof())) doubt_.reset();
  return std::exchange(doubt_, std::nullopt);
}

Witnesses Inquiry::witnesses() const {
  std::vector<BootTag> roll = roll_;
  std::vector<BootTag> heard(servers_.size());
  for (int server = 0; server < std::ssize(servers_); ++server) {
    // A node that does not serve yet has no map. A call into service would have cost a turn.
    if (roll[server] >= kDrained) roll[server] = 0;
    if (!owes_answer(server)) heard[server] = servers_[server].heard;
  }
  return {context_.settings, roll, boots_, heard};
}

bool Inquiry::has_all_servers() const {
  return std::ranges::none_of(boost::irange(static_cast<int>(servers_.size())),
                              [&](int server) { return owes_answer(server); });
}

bool Inquiry::is_site_removed() const {
  return context_.host.known_map().members().of(NodeId::site(ledger_.site())).is_out;
}

protocol::AskFreed Inquiry::question(std::uint32_t first) const {
  return {static_cast<std::uint16_t>(ledger_.site()), ledger_.reader(), writer_, first};
}

void Inquiry::ask_site() {
  if (result_ != Result::kOpen || site_.next == places()) return;
  site_.is_asked = true;
  protocol::Outbox outbox(context_, NodeId::site(ledger_.site()));
  outbox.add(question(site_.next));
  outbox.flush();
}

void Inquiry::judge() {
  if (result_ != Result::kOpen || site_.awaited_read != 0) return;
  Witnesses servers = witnesses();
  const bool has_all = has_all_servers();
  const bool has_waited = has_all || ticks_ - answered_at_ > (answered_at_ == 0 ? kPatience : kAfterAnAnswer);
  if (servers.are_enough() || has_sites_proof() || (has_waited && is_closed() && !follows_a_restore())) {
    result_ = Result::kPassed;
    return;
  }
  const Slot doubted = std::min<Slot>(doubted_before_ + ticks_ / slot_at(kUnitOfDoubt), kDoubtToPage);
  // Or a node that keeps restarting would neither page nor serve.
  if (Head head = ledger_.head(); std::exchange(head.doubted, static_cast<std::uint8_t>(doubted)) < doubted)
    ledger_.set_head(head);
  const bool has_site = site_.next == places();
  // Silent servers must not keep a rebooted site's new users waiting. The page ends if they answer later.
  const bool is_hopeless = has_site && has_waited;
  const bool is_overdue = has_waited && ticks_ > 2 * kAfterAnAnswer &&
                          (doubted == kDoubtToPage || (has_all && is_site_removed()));
  if (is_hopeless || is_overdue) {
    result_ = Result::kPassed;
    doubt_ = std::move(servers);
    // Before the turn that ends the store's word of the restore, so that the page outlasts this life. An
    // `accept` that came back with the store then covers it no more.
    if (is_closed() || follows_a_restore()) ledger_.doubt_unknown_runs();
  } else if (has_all && !site_.is_asked) {
    ask_site();
  }
}

void Inquiry::tick() {
  if (servers_.empty()) return;
  // A later answer must not bring back a page that has been accepted.
  if (ledger_.has_noted_behind()) return waive();
  if (site_.awaited_read != 0 && context_.host.turns().answered() >= site_.awaited_read) {
    site_.awaited_read = 0;
    if (!is_overtaken()) return refute(NodeId::site(ledger_.site()));
  }
  const Slot silence = ++ticks_ - answered_at_;
  if (ticks_ < due_ || !links_.has_room()) return;
  judge();
  if (result_ != Result::kOpen && has_all_servers()) return end(result_);
  // The servers answer for most starts, so the site is spared the first question.
  if (due_ != 0) ask_site();
  due_ = ticks_ + std::clamp(silence / 2, kShortestPause,
                             result_ == Result::kOpen ? kLongestOpenPause : kLongestPause);
  for (int server = 0; server < std::ssize(servers_); ++server) {
    if (owes_answer(server)) links_.ask(server, question(servers_[server].next));
  }
}

bool Inquiry::is_overtaken() const {
  return context_.host.turns().stored(ledger_.site()).value_or(node::Turn{}).holder.term > ledger_.term();
}

void Inquiry::on_site_ahead() {
  if (ledger_.term() == 0) return refute(NodeId::site(ledger_.site()));
  if (site_.awaited_read == 0 && !is_overtaken()) site_.awaited_read = context_.host.turns().ask_to_read();
}

void Inquiry::refute(NodeId by) {
  context_.host.log(true, fmt::format("the ledger of site-{} has gone back: it lacks a block that the "
                                      "application had synced, and {} has freed",
                                      ledger_.site(), by.name()));
  if (result_ == Result::kPassed) ledger_.note_behind(Head::Behind::kGoneBack);
  end(result_ == Result::kOpen ? Result::kFailed : result_);
}

bool Inquiry::on_answer(const node::Envelope& from, const protocol::FreedCopies& answer, Bytes copies) {
  const int index = from.from.index();
  if (!context_.is_server(from.from) || answer.next <= answer.asked.first || answer.next > places())
    return false;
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
    refute(from.from);
    return true;
  }
  // Two hosts may share its address, and neither has then answered for all places.
  const bool is_one_boot = answer.asked.first == 0 || servers_[index].heard == Boots::tag_of(from);
  servers_[index] = {is_one_boot ? Boots::tag_of(from) : kManyBoots, answer.next};
  answered_at_ = ticks_;
  owes_answer(index) ? links_.ask(index, question(answer.next)) : judge();
  return true;
}

bool Inquiry::on_answer(const node::Envelope& from, const protocol::FreedSamples& answer, Bytes ends) {
  if (from.from != NodeId::site(ledger_.site()) || answer.next <= answer.asked.first ||
      answer.next > places())
    return false;
  // Once this node serves, the site frees what the ledger lacked when it was read.
  if (result_ != Result::kOpen || !site_.is_asked || answer.asked.asker != ledger_.reader() ||
      answer.asked.first != site_.next)
    return true;
  // Its earlier pages were of another memory.
  if (std::exchange(site_.run, answer.run) != answer.run && std::exchange(site_.next, 0) != 0) return true;
  bool lacks_any = false;
  if (!protocol::for_each_entry<protocol::BlockId>(ends, [&](const protocol::BlockId& end) {
        if (!ledger_.has_place(end.user) || !can_end(end.seq)) return false;
        lacks_any |= !has_all_below(end);
        return true;
      }))
    return false;
  // A ledger that is known to be behind, or was adopted over these users, rightly lacks what another had.
  const Head& head = ledger_.head();
  const bool has_same_past = head.behind == Head::Behind::kNo && (answer.warrant | 1) > ledger_.adopted();
  if (lacks_any && has_same_past) {
    on_site_ahead();
    return true;
  }
  site_.next = lacks_any ? places() : answer.next;
  if (site_.next == places() && !lacks_any) site_.last = answer;
  ask_site();
  judge();
  return true;
}

}  // namespace ranpool::upper
