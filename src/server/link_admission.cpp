#include "server/link_admission.h"

#include <cmath>

namespace ranpool::server {
namespace {

// A site's demand counts against it for about this many slots: longer than a burst, so that a bystander's
// burst is told from a surge.
constexpr double kPressureSlots = 32;
// The levels below are reached only by waiting, so that a block that has waited outranks all new ones.
constexpr int kFreshLevel = 4;
constexpr double kLevelsPerDoubling = 5;
// From this level on a site is far beyond its usual demand. Two bursts at once reach it, but do not last.
constexpr int kSurgeLevel = 19;
constexpr double kSurgePressure = 4;
constexpr int kWaitsPerLevel = 2;
constexpr int kWaitsBeforeDebt = 4;

}  // namespace

LinkAdmission::LinkAdmission(protocol::Context& context, Peers& peers, Sites& sites,
                             const LinkGovernor& governor, fronthaul::Direction direction, Decide decide)
    : context_(context),
      sites_(sites),
      governor_(governor),
      timing_(direction == fronthaul::Direction::kUplink ? context.timing.uplink : context.timing.downlink),
      decide_(std::move(decide)),
      unlimited_(context.settings.policy == protocol::Policy::kFifo ||
                 context.planted(protocol::PlantedBug::kAdmitEverything)),
      dealer_(context, peers, direction == fronthaul::Direction::kDownlink, timing_,
              [this](Slot slot, std::int64_t bytes) {
                Round& round = rounds_[slot];
                if (round.slot != slot || !round.reported || std::exchange(round.answered, true)) return;
                round.bytes += bytes;
                due_ = kLongAgo;
              }),
      rounds_(context.timing.open_slots),
      opener_(timing_.opens, 1),
      pressure_(context.settings.sites) {
  const int most = std::min(context.settings.users_per_site(), protocol::Settings::kMaxBlocksPerPlan);
  for (Round& round : rounds_) round.requests.reserve(sites.all().size() * most);
}

LinkAdmission::Round& LinkAdmission::open(Slot slot) {
  due_ = kLongAgo;
  Round& round = rounds_[slot];
  if (round.slot != slot) {
    round.requests.clear();
    round = {.slot = slot, .requests = std::move(round.requests)};
  }
  return round;
}

void LinkAdmission::add_guarantee(Slot slot, std::int64_t message_bytes) {
  Round& round = open(slot);
  ++round.guarantees;
  round.bytes +=
      static_cast<std::int64_t>(governor_.bytes_per_slot() / context_.settings.sites) - message_bytes;
}

void LinkAdmission::request(Slot slot, Site& site, std::span<Request> requests, double core_share) {
  rank(site, requests, core_share);
  Round& round = open(slot);
  round.requests.insert(round.requests.end(), requests.begin(), requests.end());
  round.sorted = false;
}

// Weighted max-min fairness: a request ranks by how far beyond its usual demand it takes its site.
void LinkAdmission::rank(Site& site, std::span<Request> requests, double core_share) {
  const protocol::Settings& settings = context_.settings;
  std::ranges::sort(requests, [](const Request& a, const Request& b) {
    return std::tuple(b.waited, a.bytes, a.index) < std::tuple(a.waited, b.bytes, b.index);
  });
  const double usual = std::min(governor_.bytes_per_slot() / settings.sites, core_share) *
                       (1 + sites_.map().weight(site.index) / 2);
  const double site_link = settings.site_gbps / 8 * kSlotTime;
  double& pressure = pressure_[site.index];
  double total = 0;
  for (Request& request : requests) {
    total += request.bytes;
    const auto beyond =
        static_cast<int>(kLevelsPerDoubling * std::log2(static_cast<float>(1 + (total + pressure) / usual)));
    const int level = std::min(kFreshLevel + beyond, protocol::kLevels - 1) - request.waited / kWaitsPerLevel;
    request.surging = level >= kSurgeLevel && pressure > kSurgePressure * usual;
    const bool barred = total > site_link && &request != requests.data();
    request.level = static_cast<std::uint8_t>(barred ? protocol::kLevels : std::max(level, 0));
  }
  pressure += (total - pressure) / kPressureSlots;
}

bool LinkAdmission::is_settled(Slot slot) const {
  const Round& round = rounds_[slot];
  return round.slot == slot && round.reported && round.requests.empty();
}

bool LinkAdmission::fund(Round& round) const {
  if (!std::exchange(round.sorted, true)) {
    std::ranges::sort(round.requests, {}, [](const Request& request) {
      return std::uint64_t{request.level} << 48 | std::uint64_t{255U - request.waited} << 40 |
             request.site->place << 16 | request.index;
    });
  }
  bool all = true;
  for (Request& request : round.requests) {
    if (request.funded || (request.level == protocol::kLevels && !unlimited_)) continue;
    request.funded = request.bytes <= round.bytes || unlimited_;
    if (request.funded) round.bytes -= request.bytes;
    all &= request.funded;
  }
  return all;
}

// A block that is most of one slot of the whole link would never be paid for. It goes on credit, waits in the
// switch's queue, and the following slots repay it.
void LinkAdmission::fund_oversized(Round& round) {
  for (Request& request : round.requests) {
    if (debt_ > 0) return;
    if (request.funded || request.waited < kWaitsBeforeDebt || request.bytes < governor_.bytes_per_slot() / 2)
      continue;
    request.funded = true;
    debt_ = request.bytes - std::exchange(round.bytes, 0);
  }
}

Nanos LinkAdmission::advance(Round& round) {
  const Nanos since = context_.now - slot_start(round.slot);
  if (!round.reported) {
    // Whoever was heard for the last slot is worth waiting for.
    const Round& last = rounds_[round.slot - 1];
    const bool all_in = last.slot == round.slot - 1 && round.guarantees >= last.guarantees;
    if (!all_in && since < timing_.reports) return slot_start(round.slot) + timing_.reports;
    const std::int64_t repaid = std::clamp<std::int64_t>(round.bytes, 0, debt_);
    debt_ -= repaid;
    round.bytes -= repaid;
    fund(round);
    protocol::LinkReport report{.slot = round.slot};
    report.spare = static_cast<std::uint32_t>(std::clamp<std::int64_t>(round.bytes, 0, INT32_MAX));
    round.bytes -= report.spare;
    for (const Request& request : round.requests) {
      if (!request.funded && request.level < protocol::kLevels) report.wanted[request.level] += request.bytes;
    }
    round.reported = true;
    if (!unlimited_) dealer_.report(report);
  }
  if (round.requests.empty()) return kNever;
  if (!fund(round)) {
    if (!round.answered && since < dealer_.answer_due()) return slot_start(round.slot) + dealer_.answer_due();
    fund_oversized(round);
  }
  decide_(round.slot, round.requests);
  round.requests.clear();
  return kNever;
}

Nanos LinkAdmission::on_time() {
  const Nanos next_round = opener_.advance(context_.now, [&](Slot slot) { open(slot); });
  dealer_.on_time();
  while (context_.now >= due_) {
    due_ = kNever;
    for (Round& round : rounds_) {
      if (round.slot == slot_at(kLongAgo) || (round.reported && round.requests.empty())) continue;
      const Nanos next = advance(round);
      due_ = std::min(due_, next);
    }
  }
  return std::min({dealer_.on_time(), due_, next_round});
}

}  // namespace ranpool::server
