#include "rig/traffic/model_demand.h"

#include <boost/container/small_vector.hpp>

#include "protocol/block_limit.h"

namespace ranpool::rig {
namespace {
constexpr std::uint64_t kMcsLabel = 0x6D6373;
// Devices give up on a cell that was away for longer, and one that starts years after slot 0 has no backlog.
constexpr Slot kLongestAbsence = slot_at(millis(10'000));
// For each user, each width of a small arrival, and the last of any other.
constexpr std::size_t kWidthsRemembered = 5;
constexpr std::size_t kUsersRemembered = 64;
}  // namespace

ModelDemand::ModelDemand(const Scenario& scenario, const TrafficModel& model, const Channel& channel,
                         CarrierId carrier, Slot first, std::span<Backlog> backlogs, UndoLog& log)
    : most_waiting_prbs_(kMostSlotsWaiting * scenario.settings.prbs_of(carrier)),
      most_block_prbs_(model.direction() == Direction::kUplink ? protocol::most_block_prbs(scenario.settings)
                                                               : scenario.settings.prbs),
      first_user_(carrier * scenario.settings.users_per_carrier),
      backlogs_(backlogs),
      log_(log),
      channel_(channel),
      adaptation_(scenario, carrier, model.direction()),
      layers_(backlogs.size()),
      adapted_(std::min(backlogs.size(), kUsersRemembered) * kWidthsRemembered),
      random_(mix(mix(mix(scenario.seed, kMcsLabel), carrier), first)),
      arrivals_(model, carrier, first) {
  queue_.reserve(backlogs.size());
  for (std::size_t user = 0; user < backlogs.size(); ++user) {
    if (backlogs[user].prbs > 0) queue_.push_back(static_cast<std::uint16_t>(user));
    waiting_prbs_ += backlogs[user].prbs;
  }
  std::ranges::stable_sort(queue_, {}, [&](int user) { return backlogs[user].oldest; });
}

ModelDemand::Adapted& ModelDemand::adapted(int user, int prbs) {
  return adapted_[user % kUsersRemembered * kWidthsRemembered +
                  std::min<std::size_t>(prbs - 1, kWidthsRemembered - 1)];
}

void ModelDemand::advance(Slot slot) {
  if (slot - arrivals_.slot() > kLongestAbsence) arrivals_.skip_to(slot);
  while (arrivals_.slot() <= slot) {
    if (arrivals_.slot() < slot && waiting_prbs_ >= most_waiting_prbs_) arrivals_.skip_to(slot);
    // Many carriers' users do not fit in the cache, so those of a slot are fetched together.
    boost::container::small_vector<Arrivals::Arrival, phy::kMaxPrbs> fresh;
    const Slot now = arrivals_.slot();
    arrivals_.step([&](const Arrivals::Arrival& arrival) {
      __builtin_prefetch(&backlogs_[arrival.user]);
      __builtin_prefetch(&adapted(arrival.user, arrival.prbs));
      fresh.push_back(arrival);
    });
    for (const Arrivals::Arrival& arrival : fresh) add(arrival, now);
  }
}

void ModelDemand::add(const Arrivals::Arrival& arrival, Slot slot) {
  if (waiting_prbs_ >= most_waiting_prbs_) return;
  if (arrival.small && widened_prbs_ >= arrival.prbs) {
    widened_prbs_ -= arrival.prbs;
    return;
  }
  Backlog& backlog = log_.edit(backlogs_[arrival.user]);
  if (backlog.prbs == 0) {
    queue_.push_back(static_cast<std::uint16_t>(arrival.user));
    backlog.oldest = slot;
  }
  backlog.newest = slot;
  backlog.prbs += arrival.prbs;
  log_.commit();
  waiting_prbs_ += arrival.prbs;
}

void ModelDemand::serve(Grid& grid) {
  auto kept = queue_.begin();
  auto next = queue_.begin();
  int cut_short = -1;
  for (; next != queue_.end() && grid.free_prbs() > 0; ++next) {
    const Backlog& backlog = backlogs_[*next];
    const std::int64_t before = backlog.prbs;
    if (grid.accepts(first_user_ + *next)) place(*next, grid);
    if (backlog.prbs == before) {
      *kept++ = *next;
    } else if (backlog.prbs > 0) {
      cut_short = *next;
    }
  }
  queue_.erase(kept, next);
  // It filled the slot, and goes to the back so that a long burst does not shut the others out.
  if (cut_short >= 0) queue_.push_back(static_cast<std::uint16_t>(cut_short));
}

void ModelDemand::place(int user, Grid& grid) {
  const int free = grid.free_prbs();
  const auto taken =
      static_cast<int>(std::min<std::int64_t>(backlogs_[user].prbs, std::min(free, most_block_prbs_)));
  const double snr_db = channel_.mean_snr_db(first_user_ + user);
  std::uint8_t& layers = layers_[user];
  if (layers == 0) layers = static_cast<std::uint8_t>(adaptation_.choose_layers(snr_db));
  Adapted& known = adapted(user, taken);
  if (known.user != user || known.prbs != taken)
    known = {user, taken, adaptation_.search(snr_db, taken, layers)};
  const int mcs = known.choice.draw(random_);
  const int prbs = widened(taken, mcs);
  if (prbs > free) return;

  Backlog& backlog = log_.edit(backlogs_[user]);
  grid.place({first_user_ + user, prbs, mcs, snr_db, backlog.oldest, layers});
  // What is left is the newer part, taking the data to have come evenly.
  if (taken < backlog.prbs) backlog.oldest += (backlog.newest - backlog.oldest) * taken / backlog.prbs;
  backlog.prbs -= taken;
  log_.commit();
  waiting_prbs_ -= taken;
  widened_prbs_ += prbs - taken;
}

}  // namespace ranpool::rig
