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
      upper_(NodeId::upper(run.settings.upper_of_site(site_))) {}

Ledger::User& DeliveryCheck::user_at(BlockId id, Nanos t) {
  User& user = ledger_.user(id);
  // The site's history cannot place a user that it recorded no attempt of, so any start afresh may be its
  // end.
  const std::vector<Nanos>& forgot = run_.history.notes(NodeId::site(site_)).forgot;
  if (user.blocks.empty() && !forgot.empty() && forgot.front() <= t) user.forgotten = forgot.front();
  return user;
}

std::string_view DeliveryCheck::step(BlockId id, Seq next) {
  const Generation generation = generation_of(id.seq);
  Seq& cursor = ledger_.place(id.user).cursor_of(generation);
  if (generation < generation_of(cursor)) return "after its user had ended";
  if (generation > generation_of(cursor)) {
    // An end may skip generations.
    if (cursor == 0 || count_of(cursor) > 0) return "before its place's last user had ended";
    cursor = first_seq(generation);
  }
  const Seq expected = std::exchange(cursor, std::max(cursor, next));
  if (id.seq == expected) return {};
  return id.seq > expected ? "while an earlier block was missing" : "after its turn";
}

void DeliveryCheck::on(const history::Deliver& deliver, NodeId node) {
  const BlockId id{deliver.user, deliver.seq};
  const auto broke = [&](std::string_view what) { ledger_.report(Rule::kOneOutcome, deliver.t, id, what); };
  if (node != upper_) return broke("delivered at an upper node that does not serve its site");
  if (const std::string_view when = step(id, id.seq + 1); !when.empty())
    ledger_.report(Rule::kInOrder, deliver.t, id, "delivered " + std::string(when));

  User& user = user_at(id, deliver.t);
  Block* block = user.offered(id.seq);
  const bool unacked = block == nullptr || deliver.t < block->acked;
  const bool in_doubt =
      deliver.in_doubt || (unacked && user.is_orphan() && !run_.history.notes(node).marks_doubt);
  if (in_doubt && deliver.t < user.forgotten && !user.is_orphan())
    broke("delivered in doubt, though its site could say whether it was acknowledged");
  if (in_doubt && count_of(id.seq) >= user.doubted_up_to) {
    user.doubted_up_to = count_of(id.seq) + 1;
    ++findings_.in_doubt;
    if (unacked) ++findings_.delivered_without_ack;
  }
  const bool unverified =
      !in_doubt && (block == nullptr || block->acked == kNever) &&
      (was_there_unrecorded(user, deliver.t) || (user.is_at_its_site() && site_leaves_undecided(deliver.t)));
  if (unverified) ++findings_.deliveries_unverified;
  if (block == nullptr) {
    if (!in_doubt && !unverified) broke("delivered, but no device sent it");
    return;
  }
  if (deliver.digest != block->digest) broke("delivered with other bytes than the device sent");
  if (std::exchange(block->fate, Fate::kDelivered) == Fate::kDelivered) return broke("delivered twice");
  if (!unacked && !std::exchange(block->ever_delivered, true)) time_delivery(user, *block, deliver.t);
  if (!unacked || in_doubt || unverified) return;
  broke(block->acked == kNever ? "delivered, but never acknowledged"
                               : "delivered before it was acknowledged");
}

bool DeliveryCheck::was_there_unrecorded(const User& user, Nanos time) const {
  const NodeId site = NodeId::site(site_);
  const std::vector<Nanos>& forgot = run_.history.notes(site).forgot;
  const Nanos until = run_.unrecorded_until(site, time);
  const auto next_start = std::ranges::lower_bound(forgot, until);
  // The history cannot say which start afresh ended a user that it has no attempt of.
  return until != kLongAgo && next_start != forgot.end() &&
         (user.blocks.empty() || user.forgotten <= *next_start);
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
  if (node != upper_) reject_event(node);
  const BlockId id{gap.user, gap.seq};
  if (gap.next <= gap.seq || generation_of(gap.next) != generation_of(gap.seq))
    return ledger_.report(Rule::kInOrder, gap.t, id, "a gap that is empty, or runs into the next user");
  if (const std::string_view when = step(id, gap.next); !when.empty())
    ledger_.report(Rule::kInOrder, gap.t, id, "named as lost " + std::string(when));
  User& user = user_at(id, gap.t);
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
  std::vector<Block>& blocks = user.blocks;
  for (Seq count = count_of(gap.seq); count < std::min<Seq>(count_of(gap.next), blocks.size()); ++count) {
    if (blocks[count].fate != Fate::kOpen) continue;
    blocks[count].fate = Fate::kNamedLost;
    blocks[count].named = gap.t;
  }
}

// What the application had from there on went with its host, and is owed to it again.
void DeliveryCheck::on(const history::Rewind& rewind, NodeId node) {
  if (node != upper_) reject_event(node);
  Ledger::Place& place = ledger_.place(rewind.user);
  if (rewind.seq > place.cursor) {
    const Nanos until = run_.unrecorded_until(node, rewind.t);
    if (until != kLongAgo) return skip_unrecorded(rewind, until);
    if (count_of(rewind.seq) > 0 || !step({rewind.user, rewind.seq}, rewind.seq).empty())
      ledger_.report(Rule::kInOrder, rewind.t, {rewind.user, rewind.seq}, "a reboot moved its cursor on");
    return;
  }
  place.cursor = rewind.seq;
  place.aside.erase(place.aside.lower_bound(generation_of(rewind.seq)), place.aside.end());
  for (auto at = place.users.lower_bound(generation_of(rewind.seq)); at != place.users.end(); ++at) {
    auto& [generation, user] = *at;
    user.ended = kNever;
    // No site has been given a generation whose start was not synced, so it may yet get a real user.
    if (generation > generation_of(rewind.seq)) user.orphaned = kNever;
    const Seq first = generation == generation_of(rewind.seq) ? count_of(rewind.seq) : 0;
    for (Seq count = first; count < user.blocks.size(); ++count) user.blocks[count].fate = Fate::kOpen;
  }
}

// The application had synced more than its history had. Only what was acknowledged by then can be among it.
void DeliveryCheck::skip_unrecorded(const history::Rewind& rewind, Nanos until) {
  Ledger::Place& place = ledger_.place(rewind.user);
  for (auto& [generation, user] : place.users) {
    for (Seq count = 0; count < user.blocks.size(); ++count) {
      const Seq seq = first_seq(generation) + count;
      Block& block = user.blocks[count];
      if (seq < place.cursor || seq >= rewind.seq || block.acked > until) continue;
      block.fate = Fate::kDelivered;
      ++findings_.deliveries_unverified;
    }
  }
  place.cursor = rewind.seq;
}

void DeliveryCheck::on(const history::Ending& ending, NodeId node) {
  if (node.kind() == NodeKind::kSite) return;
  if (node != upper_) reject_event(node);
  const BlockId id{ending.user, ending.seq};
  User& user = user_at(id, ending.t);
  if (ending.step == history::Ending::Step::kEnded) return on_end(id, user, ending.t);
  if (ending.step == history::Ending::Step::kSetAside) return on_set_aside(id, user, node, ending.t);
  user.orphaned = std::min(user.orphaned, ending.t);
}

void DeliveryCheck::on_set_aside(BlockId id, User& user, NodeId node, Nanos t) {
  Ledger::Place& place = ledger_.place(id.user);
  const Generation generation = generation_of(id.seq);
  const auto broke = [&](std::string_view what) { ledger_.report(Rule::kInOrder, t, id, what); };
  const Nanos until = run_.unrecorded_until(node, t);
  const bool is_known = place.aside.contains(generation);
  if (!is_known && (until == kLongAgo || generation >= generation_of(place.cursor))) {
    if (user.orphaned == kNever) broke("set aside, though it was no orphan");
    if (!step(id, first_seq(generation + 1)).empty()) broke("set aside twice, or out of turn");
    place.aside[generation] = id.seq;
    return;
  }
  // What its history lost came after that end, and so cannot have set the user aside.
  if (!is_known && user.ended != kNever) return broke("set aside after it had ended");
  // The application has restarted, and says where the user's own cursor is.
  Seq& cursor = place.aside.try_emplace(generation, id.seq).first->second;
  if (id.seq > cursor && until == kLongAgo) return broke("a reboot moved its cursor on");
  for (Seq count = 0; count < user.blocks.size(); ++count) {
    Block& block = user.blocks[count];
    if (count >= count_of(id.seq)) {
      block.fate = Fate::kOpen;
    } else if (first_seq(generation) + count >= cursor && block.acked <= until) {
      block.fate = Fate::kDelivered;
      ++findings_.deliveries_unverified;
    }
  }
  cursor = id.seq;
  user.ended = kNever;
  user.orphaned = std::min(user.orphaned, t);
}

void DeliveryCheck::on_end(BlockId id, User& user, Nanos t) {
  const Seq next = first_seq(generation_of(id.seq) + 1);
  if (!step(id, next).empty()) ledger_.report(Rule::kInOrder, t, id, "its user ended twice, or out of turn");
  Seq& cursor = ledger_.place(id.user).cursor_of(generation_of(id.seq));
  cursor = std::max(cursor, next);
  if (t < user.left && t < user.forgotten && user.orphaned == kNever && !was_there_unrecorded(user, t) &&
      !(user.is_at_its_site() && site_leaves_undecided(t)))
    ledger_.report(Rule::kInOrder, t, id, "its user ended without its site's word");
  user.ended = t;
}

void DeliveryCheck::count_loss(BlockId id, const User& user, const Block& block,
                               bool behind_an_unacked_block) {
  LossFindings& loss = findings_.loss;
  loss.sites.insert(site_);
  if (user.was_given_up()) ++loss.of_orphans;
  if (block.acked < run_.last_power_cut_end) ++loss.before_a_power_cut;
  const auto broke = [&](Rule rule, std::string_view what) { ledger_.report(rule, block.acked, id, what); };
  if (block.fate == Fate::kNamedLost) {
    ++loss.named;
    if (!user.has_lost_its_site()) return broke(Rule::kTwoCopies, "named as lost, though its site had it");
    if ((block.has_returned ? block.held_before_return : block.held_until) > block.named)
      return broke(Rule::kTwoCopies, "named as lost, though a server had it");
    ++loss.with_every_copy;
    return broke(Rule::kTwoCopies, "lost with its site and its servers, and named to the application");
  }
  ++loss.unnamed;
  const auto is_for_good = [&](const Fault& fault) { return fault.node == upper_ && fault.end == kNever; };
  if (block.held_until == kNever && id.seq >= ledger_.place(id.user).cursor_of(generation_of(id.seq)) &&
      run_.facts.live && std::ranges::any_of(run_.facts.faults, is_for_good)) {
    ++loss.awaiting_upper;
  }
  if (behind_an_unacked_block && user.ended == kNever) {
    ++findings_.blocks_behind_a_gap;
    return broke(Rule::kTwoCopies, "acknowledged, but waits behind a block that never was");
  }
  for (const Rule rule : {Rule::kOneOutcome, Rule::kTwoCopies})
    broke(rule, "acknowledged, but never delivered");
}

void DeliveryCheck::finish_user(BlockId first, const User& user) {
  if (user.ended != kNever) ++findings_.users_ended;
  if (user.was_given_up()) ++findings_.users_given_up;
  const Seq cursor = ledger_.place(first.user).cursor_of(generation_of(first.seq));
  const bool is_over = generation_of(cursor) > generation_of(first.seq);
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
      if (block.given_up != kNever && block.fate != Fate::kOpen) continue;
      if (stuck || device_has_gone || (user.left != kNever && count >= user.last_mark)) continue;
      if (block.given_up == kNever ? user.is_at_its_site() && site_leaves_undecided(kNever)
                                   : upper_leaves_undecided(block.given_up))
        continue;
      stuck = true;
      ledger_.report(Rule::kProgress, std::min(block.offered, user.blocks.back().offered), id,
                     block.given_up == kNever ? "never acknowledged" : "given up, but never named as a gap");
    } else if (block.fate == Fate::kDelivered) {
      ++findings_.blocks_delivered;
      findings_.delivered_bytes += block.counted_bytes;
    } else if (block.fate == Fate::kOpen && !stuck && id.seq >= cursor &&
               upper_leaves_undecided(block.acked)) {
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
