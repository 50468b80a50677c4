#include "rig/check/delivery_check.h"

#include <algorithm>
#include <utility>

#include "rig/check/event_range.h"

namespace ranpool::rig {

DeliveryCheck::DeliveryCheck(const RunContext& run, Ledger& ledger, Findings& findings)
    : run_(run),
      ledger_(ledger),
      findings_(findings),
      site_(run.settings.site_of_carrier(ledger.carrier())),
      uppers_(run.history.of_site(site_).uppers),
      resumptions_(run.history.of_site(site_).resumptions) {}

Ledger::User& DeliveryCheck::user_at(BlockId id, Nanos t) {
  User& user = ledger_.user(id);
  // The site's history cannot place a user that it recorded no attempt of, so any start afresh may be its
  // end.
  const std::vector<Nanos>& forgot = run_.history.notes(NodeId::site(site_)).forgot;
  if (user.blocks.empty() && !forgot.empty() && forgot.front() <= t) user.forgotten = forgot.front();
  return user;
}

void DeliveryCheck::begin_call(User& user, history::LedgerDigest ledger) {
  if (ledger != 0 && !resumptions_.empty()) calls_.push_back({&user, user.cursor, user.ended, fates_.size()});
}

void DeliveryCheck::set_fate(User& user, Seq count, Fate fate) {
  const Fate before = std::exchange(user.blocks[count].fate, fate);
  if (!resumptions_.empty() && !calls_.empty()) fates_.emplace_back(count, before);
}

void DeliveryCheck::name_as_lost(User& user, Seq from, Seq to, Nanos t) {
  for (Seq count = from; count < std::min<Seq>(to, user.blocks.size()); ++count) {
    if (user.blocks[count].fate != Fate::kOpen) continue;
    set_fate(user, count, Fate::kNamedLost);
    user.blocks[count].named = t;
  }
}

void DeliveryCheck::skip_unrecorded(User& user, Seq to, Nanos until) {
  for (Seq count = user.cursor; count < std::min<Seq>(to, user.blocks.size()); ++count) {
    if (user.blocks[count].acked > until || user.blocks[count].fate == Fate::kRecovered) continue;
    user.blocks[count].fate = Fate::kDelivered;
    ++findings_.deliveries_unverified;
  }
  user.cursor = std::max(user.cursor, to);
}

std::string_view DeliveryCheck::step(User& user, BlockId id, Seq next, history::LedgerDigest ledger) {
  if (ledger == 0 && !move_place(id)) return "before its place's last user had ended";
  if (user.is_over()) return "after its user had ended";
  const Seq count = count_of(id.seq);
  if (const Nanos until = std::exchange(user.unrecorded_until, kLongAgo); until != kLongAgo)
    skip_unrecorded(user, count, until);
  const Seq expected = std::exchange(user.cursor, std::max(user.cursor, count_of(next)));
  if (count == expected) return {};
  return count > expected ? "while an earlier block was missing" : "after its turn";
}

Ledger::Block* DeliveryCheck::take(BlockId id, User& user, std::uint64_t digest, Nanos t, bool in_doubt) {
  const auto broke = [&](std::string_view what) { ledger_.report(Rule::kOneOutcome, t, id, what); };
  Block* block = user.offered(id.seq);
  const bool unacked = block == nullptr || t < block->acked;
  if (in_doubt && user.doubted.insert(count_of(id.seq)).second) {
    ++findings_.in_doubt;
    if (unacked) ++findings_.delivered_without_ack;
  }
  const bool unverified =
      !in_doubt && (block == nullptr || block->acked == kNever) &&
      (was_there_unrecorded(user, t) || (user.is_at_its_site() && site_leaves_undecided(t)));
  if (unverified) ++findings_.deliveries_unverified;
  if (block != nullptr && digest != block->digest) broke("delivered with other bytes than the device sent");
  if (unacked && !in_doubt && !unverified) {
    broke(block == nullptr         ? "delivered, but no device sent it"
          : block->acked == kNever ? "delivered, but never acknowledged"
                                   : "delivered before it was acknowledged");
  }
  return block;
}

void DeliveryCheck::on(const history::Deliver& deliver, NodeId node) {
  const BlockId id{deliver.user, deliver.seq};
  const auto broke = [&](std::string_view what) { ledger_.report(Rule::kOneOutcome, deliver.t, id, what); };
  if (!uppers_.contains(node)) return broke("delivered at an upper node that does not serve its site");
  if (deliver.snr != 0) {
    CarrierFindings& carrier = findings_.carriers[run_.settings.carrier_of(deliver.user)];
    carrier.snr_db_sum += deliver.snr_db();
    ++carrier.snr_blocks;
  }
  User& user = user_at(id, deliver.t);
  begin_call(user, deliver.ledger);
  if (const std::string_view when = step(user, id, id.seq + 1, deliver.ledger); !when.empty())
    ledger_.report(Rule::kInOrder, deliver.t, id, "delivered " + std::string(when));

  const bool unacked = user.offered(id.seq) == nullptr || deliver.t < user.offered(id.seq)->acked;
  const bool in_doubt =
      deliver.in_doubt || (unacked && user.is_orphan() && !run_.history.notes(node).marks_doubt);
  if (in_doubt && deliver.t < user.forgotten && !user.is_orphan())
    broke("delivered in doubt, though its site could say whether it was acknowledged");
  Block* block = take(id, user, deliver.digest, deliver.t, in_doubt);
  if (block == nullptr) return;
  if (block->has_arrived()) broke("delivered twice");
  set_fate(user, count_of(id.seq), Fate::kDelivered);
  if (!unacked && !std::exchange(block->ever_delivered, true)) time_delivery(user, *block, deliver.t);
}

void DeliveryCheck::on(const history::Recovered& recovered, NodeId node) {
  const BlockId id{recovered.user, recovered.seq};
  const auto broke = [&](Rule rule, std::string_view what) { ledger_.report(rule, recovered.t, id, what); };
  if (!uppers_.contains(node))
    return broke(Rule::kOneOutcome, "recovered at an upper node that does not serve its site");
  User& user = user_at(id, recovered.t);
  begin_call(user, recovered.ledger);
  const Block* block = take(id, user, recovered.digest, recovered.t, recovered.in_doubt);
  if (block == nullptr) return;
  if (block->has_arrived()) {
    if (!recovered.may_repeat)
      broke(Rule::kOneOutcome, "came twice, and was not flagged as one that may repeat");
    return;
  }
  if (block->acked <= recovered.t && user.is_at_its_site() && !user.is_orphan() &&
      user.unrecorded_until == kLongAgo && !site_leaves_undecided(recovered.t))
    broke(Rule::kInOrder, "came out of order, though its site had it");
  set_fate(user, count_of(id.seq), Fate::kRecovered);
}

// What the application had from there on is gone, and is owed to it again.
void DeliveryCheck::on(const history::Noted& found, NodeId node) {
  if (!uppers_.contains(node)) reject_event(node);
  const Resumption& resumption = resumptions_.front();
  resumptions_ = resumptions_.subspan(1);
  if (resumption.calls.empty()) {
    const Nanos until = run_.unrecorded_until(node, found.t);
    ledger_.for_each_user(
        [&](BlockId, User& user) { user.unrecorded_until = std::max(user.unrecorded_until, until); });
    return;
  }
  const std::size_t kept = resumption.calls[ledger_.carrier() % run_.settings.carriers_per_site];
  for (; calls_.size() > kept; calls_.pop_back()) {
    const Call& call = calls_.back();
    call.user->cursor = call.cursor;
    call.user->ended = call.ended;
    for (; fates_.size() > call.fates; fates_.pop_back())
      call.user->blocks[fates_.back().first].fate = fates_.back().second;
  }
  // A generation that was never synced reached no site, so it may be given again. A life that finds a real
  // orphan says so anew, and with several upper nodes that record may have been read already.
  const auto is_later = [&](const Block& block) { return block.offered > found.t; };
  ledger_.for_each_user([&](BlockId, User& user) {
    if (user.last_orphaned < found.t && !user.is_over() && std::ranges::all_of(user.blocks, is_later))
      user.orphaned = kNever;
  });
}

bool DeliveryCheck::was_there_unrecorded(const User& user, Nanos time) const {
  const NodeId site = NodeId::site(site_);
  const Nanos until = run_.unrecorded_until(site, time);
  const HistoryGap* end = run_.unrecorded_end(site);
  if (until == kLongAgo || (end != nullptr && end->to == until)) return false;
  // The site came back with no state or an old one, and either ends its users.
  const auto last = std::find_if(user.blocks.rbegin(), user.blocks.rend(),
                                 [](const Block& block) { return block.offered != kNever; });
  return last == user.blocks.rend() || last->offered <= until + run_.clock_doubt;
}

bool DeliveryCheck::is_undecided(NodeId node, Nanos from, Nanos to) {
  const HistoryGap* end = run_.unrecorded_end(node);
  if (end == nullptr || end->to + run_.clock_doubt < from || to < end->from - run_.clock_doubt) return false;
  findings_.undecided.insert(node);
  return true;
}

void DeliveryCheck::time_delivery(User& user, const Block& block, Nanos t) {
  findings_.delivery.add(t - block.created);
  if (block.acked < user.latest_delivered_ack) return;
  findings_.release.add(t - block.acked);
  user.latest_delivered_ack = block.acked;
}

// A reboot leaves gaps for blocks that were never acknowledged too. An ACK needs two holders, though, so only
// the servers' histories can tell those from a loss, and only if they are whole.
bool DeliveryCheck::may_hide_an_ack(const User& user, const history::Gap& gap) const {
  if (user.left != kNever) return false;
  for (const HistoryGap& lost : run_.facts.history_gaps) {
    if (lost.node != NodeId::site(site_) || lost.from > gap.t) continue;
    const bool was_there =
        user.blocks.empty() || (lost.from <= user.forgotten && user.blocks.front().created <= lost.to);
    if (!was_there) continue;
    std::set<NodeId> unrecorded;
    for (const HistoryGap& other : run_.facts.history_gaps) {
      if (other.node.kind() == NodeKind::kServer && other.from <= lost.to &&
          lost.from - run_.settings.deadline <= other.to)
        unrecorded.insert(other.node);
    }
    if (unrecorded.size() >= 2) return true;
    const auto& held = user.holders_without_ack;
    for (auto at = held.lower_bound(count_of(gap.seq)); at != held.lower_bound(count_of(gap.next)); ++at) {
      std::set<NodeId> holders = unrecorded;
      holders.insert(at->second.begin(), at->second.end());
      if (holders.size() >= 2) return true;
    }
  }
  return false;
}

void DeliveryCheck::on(const history::Gap& gap, NodeId node) {
  if (!uppers_.contains(node)) reject_event(node);
  const BlockId id{gap.user, gap.seq};
  User& user = user_at(id, gap.t);
  begin_call(user, gap.ledger);
  if (gap.next <= gap.seq || generation_of(gap.next) != generation_of(gap.seq))
    return ledger_.report(Rule::kInOrder, gap.t, id, "a gap that is empty, or runs into the next user");
  if (const std::string_view when = step(user, id, gap.next, gap.ledger); !when.empty())
    ledger_.report(Rule::kInOrder, gap.t, id, "named as lost " + std::string(when));
  const auto is_given_up = [&](Seq seq) { return user.offered(seq) && user.offered(seq)->given_up <= gap.t; };
  Seq unexplained = gap.seq;
  while (unexplained < gap.next && is_given_up(unexplained)) ++unexplained;
  // One over an acknowledged block is judged as a loss.
  const Block* first = user.offered(unexplained);
  if (unexplained < gap.next && first != nullptr && first->acked == kNever && !user.has_lost_its_site() &&
      !site_leaves_undecided(gap.t))
    ledger_.report(Rule::kInOrder, gap.t, {id.user, unexplained},
                   "named as a gap while its MAC still sent it");
  if (!user.cut_short && unexplained < gap.next && may_hide_an_ack(user, gap)) {
    user.cut_short = true;
    ++findings_.loss.users_cut_short;
    findings_.loss.sites.insert(site_);
    ledger_.report(Rule::kTwoCopies, gap.t, id,
                   "named as lost, and its ACK may have gone with its site's history");
  }
  for (Seq count = count_of(gap.seq); count < std::min<Seq>(count_of(gap.next), user.blocks.size());
       ++count) {
    // To call an acknowledged block given up is to lose it in silence.
    if (!gap.is_given_up || user.blocks[count].acked == kNever) name_as_lost(user, count, count + 1, gap.t);
  }
}

void DeliveryCheck::on(const history::Ending& ending, NodeId node) {
  if (node.kind() == NodeKind::kSite) return;
  if (!uppers_.contains(node)) reject_event(node);
  const BlockId id{ending.user, ending.seq};
  User& user = user_at(id, ending.t);
  if (ending.step == history::Ending::Step::kEnded) return on_end(id, user, ending);
  if (ending.step == history::Ending::Step::kSetAside) return on_set_aside(id, user, node, ending.t);
  user.orphaned = std::min(user.orphaned, ending.t);
  user.last_orphaned = std::max(user.last_orphaned, ending.t);
}

void DeliveryCheck::on_end(BlockId id, User& user, const history::Ending& ending) {
  const Nanos t = ending.t;
  begin_call(user, ending.ledger);
  if (ending.ledger == 0 ? !step(user, id, id.seq, 0).empty() : user.is_over())
    ledger_.report(Rule::kInOrder, t, id, "its user ended twice, or out of turn");
  if (t < user.left && t < user.forgotten && user.orphaned == kNever && !was_there_unrecorded(user, t) &&
      !(user.is_at_its_site() && site_leaves_undecided(t)))
    ledger_.report(Rule::kInOrder, t, id, "its user ended without its site's word");
  if (const Nanos until = std::exchange(user.unrecorded_until, kLongAgo); until != kLongAgo)
    skip_unrecorded(user, user.blocks.size(), until);
  findings_.users_unsettled += ending.is_unsettled ? 1 : 0;
  if (ending.is_unsettled) name_as_lost(user, user.cursor, user.blocks.size(), t);
  user.ended = t;
}

void DeliveryCheck::count_loss(BlockId id, const User& user, const Block& block,
                               bool behind_an_unacked_block) {
  LossFindings& loss = findings_.loss;
  loss.sites.insert(site_);
  if (user.was_given_up()) ++loss.of_orphans;
  if (block.acked < run_.last_power_cut_end) ++loss.before_a_power_cut;
  const auto broke = [&](Rule rule, std::string_view what) { ledger_.report(rule, block.acked, id, what); };
  // A page that still stands at the end names what went with every copy.
  const bool is_paged = user.has_lost_its_site() && block.held_until != kNever &&
                        run_.facts.counter(node::Counter::runs_in_doubt) > 0;
  if (block.fate == Fate::kNamedLost || is_paged) {
    ++loss.named;
    // The history does not show when a copy was freed, so it cannot say that one was left.
    const bool had_a_copy = !user.has_lost_its_site() ||
                            (block.has_returned ? block.held_before_return : block.held_until) > block.named;
    if (had_a_copy && block.ever_delivered)
      return broke(Rule::kTwoCopies, "delivered, lost by the application, and not delivered again");
    if (!user.has_lost_its_site()) return broke(Rule::kTwoCopies, "named as lost, though its site had it");
    if (had_a_copy) return broke(Rule::kTwoCopies, "named as lost, though a server had it");
    ++loss.with_every_copy;
    return broke(Rule::kTwoCopies, "lost with its site and its servers, and named to the application");
  }
  ++loss.unnamed;
  const auto is_for_good = [&](const Fault& fault) {
    return uppers_.contains(fault.node) && fault.end == kNever;
  };
  const bool may_still_come =
      block.held_until == kNever && !user.is_over() && count_of(id.seq) >= user.cursor;
  if (may_still_come && run_.facts.live && std::ranges::any_of(run_.facts.faults, is_for_good)) {
    ++loss.awaiting_upper;
  }
  if (behind_an_unacked_block && user.ended == kNever) {
    ++findings_.blocks_behind_a_gap;
    if (may_still_come) ++loss.awaiting_earlier_block;
    return broke(Rule::kTwoCopies, "acknowledged, but waits behind a block that never was");
  }
  for (const Rule rule : {Rule::kOneOutcome, Rule::kTwoCopies})
    broke(rule, "acknowledged, but never delivered");
}

void DeliveryCheck::finish_user(BlockId first, const User& user) {
  if (user.ended != kNever) ++findings_.users_ended;
  if (user.was_given_up()) ++findings_.users_given_up;
  // Its end may be among what the history lost.
  const bool is_over = user.is_over() || std::min(user.left, user.forgotten) <= user.unrecorded_until;
  if (!is_over && user.left != kNever && !user.dismissed) {
    if (!upper_leaves_undecided(user.left))
      ledger_.report(Rule::kProgress, user.left, {first.user, first.seq + user.last_mark},
                     "left, but never ended");
  } else if (!is_over && user.forgotten != kNever && !user.blocks.empty() &&
             !upper_leaves_undecided(user.forgotten)) {
    ledger_.report(Rule::kProgress, user.forgotten, first, "its site forgot it, but it never ended");
  }
  const bool device_has_gone = user.forgotten != kNever || (user.is_orphan() && is_over);
  bool stuck = false;
  bool has_loss = false;
  for (Seq count = 0; count < user.blocks.size(); ++count) {
    const Block& block = user.blocks[count];
    const BlockId id{first.user, first.seq + count};
    if (block.acked == kNever) {
      const bool was_sent_to_the_end = block.given_up == kNever || block.outlasted_the_run;
      if (!was_sent_to_the_end && (block.fate != Fate::kOpen || block.given_up <= user.unrecorded_until))
        continue;
      if (stuck || device_has_gone || (user.left != kNever && count >= user.last_mark)) continue;
      if (was_sent_to_the_end ? user.is_at_its_site() && site_leaves_undecided(kNever)
                              : upper_leaves_undecided(block.given_up))
        continue;
      stuck = true;
      ledger_.report(Rule::kProgress, std::min(block.offered, user.blocks.back().offered), id,
                     was_sent_to_the_end ? "never acknowledged" : "given up, but never named as a gap");
    } else if (block.fate == Fate::kDelivered) {
      ++findings_.blocks_delivered;
      findings_.delivered_bytes += block.counted_bytes;
    } else if (block.fate == Fate::kRecovered) {
      ++findings_.blocks_recovered;
    } else if (block.fate == Fate::kOpen && !user.is_over() && count >= user.cursor &&
               (block.acked <= user.unrecorded_until || (!stuck && upper_leaves_undecided(block.acked)))) {
      ++findings_.deliveries_unverified;
    } else {
      has_loss = true;
      count_loss(id, user, block, stuck);
    }
  }
  if (has_loss) ++findings_.loss.users;
}

void DeliveryCheck::finish() {
  ledger_.for_each_user([this](BlockId first, const User& user) { finish_user(first, user); });
}

}  // namespace ranpool::rig
