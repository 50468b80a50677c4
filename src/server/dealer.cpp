#include "server/dealer.h"

#include "base/random.h"

namespace ranpool::server {
namespace {

constexpr Slot kOpenTables = 8;

std::uint32_t saturate(std::int64_t bytes) {
  return static_cast<std::uint32_t>(std::min<std::int64_t>(bytes, std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace

using protocol::LinkDeal;
using protocol::LinkReport;

Dealer::Dealer(protocol::Context& context, Peers& peers, bool downlink, protocol::Timing::Round timing,
               Listener listener)
    : context_(context),
      peers_(peers),
      downlink_(downlink),
      timing_(timing),
      listener_(std::move(listener)),
      tree_(context.settings.servers),
      tiers_(tree_.tiers(), SlotRing<Table>(kOpenTables)),
      asked_(peers.size(), kLongAgo) {}

// A dead dealer takes the spare bytes of every report with it, and is not given up as down for milliseconds.
bool Dealer::try_asking(NodeId dealer) {
  if (!peers_.is_reachable(dealer)) return false;
  Nanos& asked = asked_[peers_.place(dealer)];
  if (peers_.heard(dealer) >= asked) asked = context_.now;
  return context_.now - asked < std::min(answer_due() - timing_.opens, tree_.tiers() * kSlotTime * 9 / 10);
}

// NOLINTBEGIN(misc-no-recursion): a server may deal at several tiers, and recurses once for each

void Dealer::report(LinkReport report) {
  report.downlink = downlink_;
  const int self = context_.self.index();
  for (int index = DealingTree::first_dealer(self, report.tier); index < tree_.end_dealer(self, report.tier);
       ++index) {
    if (index == self) break;
    if (try_asking(NodeId::server(index))) {
      peers_.to(NodeId::server(index), context_.now).add(report);
      return;
    }
  }
  on_report(context_.self, report);
}

bool Dealer::on_report(NodeId child, const LinkReport& report) {
  if (report.tier >= tiers_.size() || !protocol::is_plausible(report.slot)) return false;
  // Outside this window the table that would recognise a duplicate may be gone.
  if (std::abs(report.slot - slot_at(context_.now - timing_.opens)) >= kOpenTables / 2) return true;
  SlotRing<Table>& tables = tiers_[report.tier];
  Table& table = tables[report.slot];
  if (table.slot != report.slot) {
    table.slot = report.slot;
    table.children.clear();
    table.in_time = 0;
    table.dealt = false;
    table.for_the_late = 0;
  }
  if (table.children.size() == table.children.capacity() ||
      std::ranges::count(table.children, child, &Child::id) > 0) {
    return true;
  }
  table.children.push_back({child, report});
  if (table.in_time > 0) {
    answer(child, report.slot, report.tier, report.spare + std::exchange(table.for_the_late, 0));
    return true;
  }
  // If the answer is slow to come, a heartbeat tells the child that its dealer is still there.
  if (child != context_.self) peers_.to(child, context_.now + kSlotTime / 2);
  // Whoever reported for the last slot is worth waiting for.
  const Table& last = tables[report.slot - 1];
  if (last.slot == report.slot - 1 && table.children.size() >= last.children.size()) {
    close(table, report.tier);
  } else {
    due_ = std::min(due_, closes(table, report.tier));
  }
  return true;
}

void Dealer::close(Table& table, int tier) {
  table.in_time = table.children.size();
  LinkReport sum{.slot = table.slot, .tier = static_cast<std::uint8_t>(tier + 1)};
  for (const Child& child : table.children) {
    sum.spare = saturate(std::int64_t{sum.spare} + child.report.spare);
    for (int level = 0; level < protocol::kLevels; ++level) {
      sum.wanted[level] = saturate(std::int64_t{sum.wanted[level]} + child.report.wanted[level]);
    }
  }
  if (sum.tier == tiers_.size()) {
    deal(table, tier, sum.spare);
  } else {
    report(sum);
  }
}

void Dealer::deal(Table& table, int tier, std::int64_t bytes) {
  table.dealt = true;
  const auto count = static_cast<std::int64_t>(table.in_time);
  std::array<std::int64_t, decltype(table.children)::static_capacity> given{};
  // At the level where the bytes run out, children are served whole and in turn: a share too small for a
  // block would be wasted.
  const auto first = static_cast<std::int64_t>(mix(table.slot, tier) % count);
  for (int level = 0; level < protocol::kLevels && bytes > 0; ++level) {
    for (std::int64_t turn = first; turn < first + count; ++turn) {
      const std::int64_t child = turn < count ? turn : turn - count;
      const std::int64_t share = std::min<std::int64_t>(bytes, table.children[child].report.wanted[level]);
      given[child] += share;
      bytes -= share;
    }
  }
  const Table& last = tiers_[tier][table.slot - 1];
  if (last.slot == table.slot - 1 && last.children.size() > table.children.size()) {
    table.for_the_late = bytes / (count + 1);
    bytes -= table.for_the_late;
  }
  // What nobody wants goes back too, for late plans and for covering a partner.
  for (std::int64_t child = 0; child < count; ++child) {
    answer(table.children[child].id, table.slot, tier, given[child] + bytes / count);
  }
}

void Dealer::answer(NodeId child, Slot slot, int tier, std::int64_t bytes) {
  const LinkDeal answer{slot, downlink_, static_cast<std::uint8_t>(tier), saturate(bytes)};
  if (child == context_.self) {
    on_deal(answer);
  } else {
    peers_.to(child, context_.now).add(answer);
  }
}

bool Dealer::on_deal(const LinkDeal& answer) {
  if (answer.tier >= tiers_.size()) return false;
  if (answer.tier == 0) {
    listener_(answer.slot, answer.bytes);
    return true;
  }
  Table& table = tiers_[answer.tier - 1][answer.slot];
  if (table.slot == answer.slot && table.in_time > 0 && !table.dealt)
    deal(table, answer.tier - 1, answer.bytes);
  return true;
}

// NOLINTEND(misc-no-recursion)

Nanos Dealer::on_time() {
  if (context_.now < due_) return due_;
  due_ = kNever;
  for (int tier = 0; tier < tree_.tiers(); ++tier) {
    for (Table& table : tiers_[tier]) {
      if (table.children.empty() || table.in_time > 0) continue;
      if (context_.now >= closes(table, tier)) {
        close(table, tier);
      } else {
        due_ = std::min(due_, closes(table, tier));
      }
    }
  }
  return due_;
}

}  // namespace ranpool::server
