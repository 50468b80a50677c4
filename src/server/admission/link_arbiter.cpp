#include "server/admission/link_arbiter.h"

namespace ranpool::server {
namespace {

void sort(std::vector<Request>& requests) {
  std::ranges::sort(requests, [](const Request& a, const Request& b) {
    return std::tuple(a.rank, b.waited, a.place.site, a.index) <
           std::tuple(b.rank, a.waited, b.place.site, b.index);
  });
}

}  // namespace

LinkArbiter::LinkArbiter(protocol::Timing::Round timing, Slot open_slots, std::size_t most_requests,
                         Decide decide)
    : timing_(timing), decide_(std::move(decide)), rounds_(open_slots), opener_(timing.opens, 1) {
  for (Round& round : rounds_) round.requests.reserve(most_requests);
  reports_.reserve(rounds_.size());
}

LinkArbiter::Round& LinkArbiter::open(Slot slot) {
  due_ = kLongAgo;
  Round& round = rounds_[slot];
  if (round.slot != slot) {
    // After a stall. Whoever posted these is still waiting for them.
    if (!round.requests.empty()) decide_(round.requests);
    round.requests.clear();
    round = {.slot = slot, .requests = std::move(round.requests)};
  }
  return round;
}

void LinkArbiter::add_guarantee(Slot slot, std::int64_t bytes) {
  Round& round = open(slot);
  round.bytes += bytes + (round.guarantees++ == 0 ? unclaimed_ : 0);
}

void LinkArbiter::add(const Request& request) { open(request.place.slot).requests.push_back(request); }

void LinkArbiter::on_deal(Slot slot, std::int64_t bytes) {
  Round& round = rounds_[slot];
  if (round.slot != slot || !round.reported || std::exchange(round.answered, true)) return;
  round.bytes += bytes;
  due_ = kLongAgo;
}

bool LinkArbiter::is_settled(Slot slot) const {
  const Round& round = rounds_[slot];
  return round.slot == slot && round.reported && round.requests.empty();
}

std::optional<protocol::LinkReport> LinkArbiter::take_report() {
  if (reports_.empty()) return std::nullopt;
  const protocol::LinkReport oldest = reports_.front();
  reports_.erase(reports_.begin());
  return oldest;
}

// Excess waits for the dealer even if it could be paid for here, since another server may want those bytes
// for a conforming block. So does all that is behind an overdue block, which may need more than this server
// has.
void LinkArbiter::report(Round& round) {
  sort(round.requests);
  round.brought = round.bytes;
  protocol::LinkReport report{.slot = round.slot};
  for (Request& request : round.requests) {
    request.funded = request.is_conforming() && report.overdue == 0 && request.bytes <= round.bytes;
    if (request.funded) {
      round.bytes -= request.bytes;
    } else if (request.is_conforming() && request.is_overdue() && report.overdue == 0 &&
               request.bytes <= largest_block_) {
      report.overdue = request.bytes;
    } else {
      (request.is_conforming() ? report.conforming : report.excess) += request.bytes;
    }
  }
  // While over half of the link is idle, some is kept back for covering a partner, which may be the dealer.
  const Round& last = rounds_[round.slot - 1];
  const std::int64_t kept =
      last.slot == round.slot - 1 ? std::max<std::int64_t>(last.bytes - last.brought / 2, 0) / 2 : 0;
  report.spare = static_cast<std::uint32_t>(std::clamp<std::int64_t>(round.bytes - kept, 0, INT32_MAX));
  round.bytes -= report.spare;
  round.reported = true;
  if (std::ssize(reports_) < rounds_.size()) reports_.push_back(report);
}

void LinkArbiter::fund(Round& round) {
  HeldSites held;
  for (Request& request : round.requests) {
    if (request.funded) continue;
    request.funded = request.bytes <= round.bytes && !held.holds(request);
    if (request.funded) {
      round.bytes -= request.bytes;
    } else {
      held.on_refused(request);
    }
  }
}

Nanos LinkArbiter::advance(Round& round, Nanos now) {
  const Nanos start = slot_start(round.slot);
  if (!round.reported) {
    // Whoever was heard for the last slot is worth waiting for.
    const Round& last = rounds_[round.slot - 1];
    const bool all_in = last.slot == round.slot - 1 && round.guarantees >= last.guarantees;
    if (!all_in && now < start + timing_.reports) {
      gathering_ = true;
      return start + timing_.reports;
    }
    report(round);
  }
  if (round.requests.empty()) return kNever;
  if (!std::ranges::all_of(round.requests, &Request::funded)) {
    if (!round.answered && now < start + timing_.dealt) return start + timing_.dealt;
    sort(round.requests);
    fund(round);
  }
  decide_(round.requests);
  round.requests.clear();
  return kNever;
}

Nanos LinkArbiter::advance(Nanos now) {
  const Nanos next_round = opener_.advance(now, [&](Slot slot) { open(slot); });
  if (now >= due_) {
    due_ = kNever;
    gathering_ = false;
    for (Round& round : rounds_) {
      if (round.slot != slot_at(kLongAgo) && !is_settled(round.slot))
        due_ = std::min(due_, advance(round, now));
    }
  }
  return std::min(due_, next_round);
}

}  // namespace ranpool::server
