#include "server/admission/dealer.h"

#include "base/random.h"
#include "server/admission/work.h"

namespace ranpool::server {
namespace {

constexpr Slot kOpenTables = 8;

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
      asked_(peers.size(), kLongAgo) {
  grow();
}

void Dealer::grow() {
  largest_block_ = protocol::uplink_bytes(context_.settings, context_.settings.prbs, phy::kMaxMcs);
  tree_ = DealingTree(context_.settings.servers);
  tiers_.resize(tree_.tiers(), SlotRing<Table>(kOpenTables));
}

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
  const int first = DealingTree::first_dealer(self, report.tier);
  bool has_lost_one = false;
  for (int index = first; index < std::min(self, first + DealingTree::kFanOut); ++index) {
    const NodeId dealer = NodeId::server(index);
    if (try_asking(dealer)) {
      peers_.to(dealer, context_.now).add(report);
      return;
    }
    // Those after the first few are strangers until they are needed.
    if (has_lost_one) peers_.work_with(dealer);
    has_lost_one |= peers_.heard(dealer) != kLongAgo;
  }
  on_report(context_.self, report);
}

bool Dealer::on_report(NodeId child, const LinkReport& report) {
  if (report.tier >= tiers_.size()) return context_.may_be_behind();
  if (!protocol::is_plausible(report.slot)) return false;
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
    answer(child, table, report.tier, report.spare + std::exchange(table.for_the_late, 0));
    return true;
  }
  // If the answer is slow to come, a heartbeat tells the child that its dealer is still there.
  if (child != context_.self) peers_.to(child, context_.now + kSlotTime / 2);
  // Whoever reported for the last slot is worth waiting for. A dealer that has just taken over has seen only
  // some.
  const Table& last = tables[report.slot - 1];
  if (last.slot == report.slot - 1 && table.children.size() >= last.children.size() &&
      tables[report.slot - 2].slot == report.slot - 2) {
    close(table, report.tier);
  } else {
    due_ = std::min(due_, closes(table, report.tier));
  }
  return true;
}

void add_report(LinkReport& sum, const LinkReport& report) {
  sum.overdue += report.overdue;
  sum.spare = on_wire(std::int64_t{sum.spare} + report.spare);
  sum.conforming = on_wire(std::int64_t{sum.conforming} + report.conforming);
  sum.excess = on_wire(std::int64_t{sum.excess} + report.excess);
  sum.news = {on_wire(std::int64_t{sum.news.arrived} + report.news.arrived),
              on_wire(std::int64_t{sum.news.link_time} + report.news.link_time),
              signed_on_wire(std::int64_t{sum.news.pressure} + report.news.pressure),
              std::max(sum.news.stretch, report.news.stretch),
              std::max(sum.news.needed, report.news.needed),
              std::max(sum.news.barred, report.news.barred),
              sum.news.queued.with(report.news.queued),
              {on_wire(std::int64_t{sum.news.demand.asked} + report.news.demand.asked),
               on_wire(std::int64_t{sum.news.demand.share} + report.news.demand.share),
               std::max(sum.news.demand.port_time, report.news.demand.port_time)}};
}

void Dealer::close(Table& table, int tier) {
  table.in_time = table.children.size();
  // Each child is as likely as any other to be served first.
  const auto first = static_cast<std::ptrdiff_t>(mix(table.slot, tier) % table.in_time);
  std::rotate(table.children.begin(), table.children.begin() + first, table.children.end());
  LinkReport sum{.slot = table.slot, .tier = static_cast<std::uint8_t>(tier + 1)};
  for (Child& child : table.children) {
    LinkReport& report = child.report;
    if (sum.overdue > 0)
      report.conforming = on_wire(std::int64_t{report.conforming} + std::exchange(report.overdue, 0));
    add_report(sum, report);
  }
  table.news = sum.news;
  if (sum.tier == tiers_.size()) {
    deal(table, tier, with_credit(sum));
  } else {
    report(sum);
  }
}

// A block that is most of one slot of the whole link would never be paid for. It goes on credit, waits in the
// switch's queue, and later slots repay it. Only the top dealer lends, so the queue is one block at most.
std::int64_t Dealer::with_credit(const LinkReport& sum) {
  if (debt_ == 0 && sum.spare < sum.overdue) {
    debt_ = sum.overdue - sum.spare;
    return sum.overdue;
  }
  const std::int64_t repaid = std::min<std::int64_t>(debt_, sum.spare);
  debt_ -= repaid;
  return sum.spare - repaid;
}

void Dealer::deal(Table& table, int tier, std::int64_t bytes) {
  table.dealt = true;
  const auto count = static_cast<std::int64_t>(table.in_time);
  std::array<std::int64_t, decltype(table.children)::static_capacity> given{};
  // Where the bytes run out, children get equal parts in turn. A part too small for a block would be wasted.
  const std::int64_t part = std::max(largest_block_, bytes / count / DealingTree::kFanOut);
  for (const auto level : {&LinkReport::overdue, &LinkReport::conforming, &LinkReport::excess}) {
    for (bool wanted = true; wanted && bytes > 0;) {
      wanted = false;
      for (std::int64_t child = 0; child < count; ++child) {
        std::uint32_t& wants = table.children[child].report.*level;
        const std::int64_t share = std::min({bytes, part, std::int64_t{wants}});
        given[child] += share;
        bytes -= share;
        wants -= static_cast<std::uint32_t>(share);
        wanted |= wants > 0;
      }
    }
  }
  const Table& last = tiers_[tier][table.slot - 1];
  if (last.slot == table.slot - 1 && last.children.size() > table.children.size()) {
    table.for_the_late = bytes / (count + 1);
    bytes -= table.for_the_late;
  }
  RANPOOL_INVARIANT(context_, "a dealer gives out no more than it has", bytes >= 0);
  // What nobody wants goes back too, for late plans and for covering a partner.
  for (std::int64_t child = 0; child < count; ++child) {
    answer(table.children[child].id, table, tier, given[child] + bytes / count);
  }
}

void Dealer::answer(NodeId child, const Table& table, int tier, std::int64_t bytes) {
  const LinkDeal answer{table.slot, downlink_, static_cast<std::uint8_t>(tier), on_wire(bytes), table.news};
  if (child == context_.self) {
    on_deal(answer);
  } else {
    peers_.to(child, context_.now).add(answer);
  }
}

bool Dealer::on_deal(const LinkDeal& answer) {
  if (answer.tier >= tiers_.size() || !protocol::is_plausible(answer.slot)) return false;
  if (answer.tier == 0) {
    listener_(answer);
    return true;
  }
  Table& table = tiers_[answer.tier - 1][answer.slot];
  if (table.slot == answer.slot && table.in_time > 0 && !table.dealt) {
    table.news = answer.news;
    deal(table, answer.tier - 1, answer.bytes);
  }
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
