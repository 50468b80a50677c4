#include "daemon/ends/recorded_application.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "base/wire.h"
#include "history/digest.h"
#include "upper/endpoint.h"

namespace ranpool::daemon {
namespace {

// The pool's epoch goes before the endpoint's record of the map.
constexpr std::size_t kEpochBytes = sizeof(std::int64_t);

// 1 once an application has been given a record. It follows what 0.3.0 had.
std::uint8_t& gave_record_in(const protocol::Settings& settings, int upper, MutableBytes surviving) {
  return surviving[UpperState(settings, upper, {}).size];
}

std::atomic_ref<std::uint8_t> map_is_overdue_in(const protocol::Settings& settings, int upper,
                                                MutableBytes surviving) {
  return std::atomic_ref(surviving[UpperState(settings, upper, {}).size + 1]);
}

constexpr Nanos kPatienceWithMap = millis(100);

}  // namespace

bool RecordedApplication::awaits_sync_of_map(const protocol::Settings& settings, int upper,
                                             MutableBytes surviving) {
  return map_is_overdue_in(settings, upper, surviving) != 0;
}

std::size_t RecordedApplication::surviving_bytes(const protocol::Settings& settings, int upper) {
  constexpr std::size_t kCacheLine = 64;
  return UpperState(settings, upper, {}).size + kCacheLine;
}

void RecordedApplication::after_reboot(const protocol::Settings& settings, int upper,
                                       MutableBytes surviving) {
  gave_record_in(settings, upper, surviving) = 0;
}

RecordedApplication::RecordedApplication(const config::Deployment& deployment, int upper,
                                         history::Recorder& history, MutableBytes surviving,
                                         upper::Application& outside, bool history_is_whole)
    : deployment_(deployment),
      history_(history),
      outside_(outside),
      state_(deployment.settings, upper, SurvivingLayout(surviving)),
      log_(deployment.settings, upper, state_.log, history_),
      first_slot_(state_.next_slot.front()),
      map_is_overdue_(map_is_overdue_in(deployment.settings, upper, surviving)),
      phy_(deployment.duration == kNever ? nullptr : phy::make_phy(deployment.settings.phy)),
      padded_(phy::shape(phy::kMaxPrbs, phy::kMaxMcs).bytes + phy::kReadPadding),
      symbols_(phy::downlink_bytes(phy::kMaxPrbs, phy::shape(1, phy::kMaxMcs).qm) + phy::kReadPadding) {
  map_is_overdue_ = 0;
  check_epoch();
  std::uint8_t& gave_record = gave_record_in(deployment.settings, upper, surviving);
  // Any life of this pool would have saved one before it moved a cursor.
  const bool lacks_record = gave_record != 0 && outside.synced_map().empty();
  log_.start_from(
      [&](UserId user) {
        const Seq saved = outside.cursor(user);
        const Seq handed_over = log_.handed_over(user);
        if (history_is_whole && (saved > handed_over || saved < log_.synced(user))) {
          throw InputError(fmt::format(
              "the application's cursor for user {} is {}, but this run has handed over {} blocks: its state "
              "{}",
              user, saved, handed_over,
              saved > handed_over ? "is from another run" : "was not saved with every block and every end"));
        }
        if (lacks_record && saved > std::max(handed_over, log_.synced(user))) {
          throw InputError(
              fmt::format("the application's cursor for user {} is {}, but this node has handed over only "
                          "{}: its state is from another run. If it is right, remove the node-state",
                          user, saved, handed_over));
        }
        return saved;
      },
      [&](UserId user) { return outside.cursors_aside(user); });
  if (!history_is_whole) log_.record_start();
  gave_record = 1;
  if (outside.synced_map().empty()) save_map({});
}

void RecordedApplication::check_epoch() {
  const Bytes record = outside_.synced_map();
  if (record.empty()) return;
  std::int64_t saved = 0;
  if (!WireReader(record).get(saved))
    throw InputError("the application's synced_map is not a record that save_map was given");
  if (saved != deployment_.settings.epoch) {
    throw InputError(
        fmt::format("the application's state is from another run: its pool's epoch_ns was {}, and this one's "
                    "is {}. Its cursors would drop this pool's blocks",
                    saved, deployment_.settings.epoch));
  }
}

void RecordedApplication::save_map(Bytes record) {
  std::vector<std::uint8_t> stamped(kEpochBytes + record.size());
  WireWriter writer(stamped.data());
  writer.put(deployment_.settings.epoch);
  writer.put_bytes(record);
  outside_.save_map(stamped);
  unsynced_map_ = std::move(stamped);
}

void RecordedApplication::watch_map(Nanos now) {
  if (unsynced_map_.empty()) return;
  if (std::ranges::equal(outside_.synced_map(), unsynced_map_)) unsynced_map_.clear();
  map_due_ = unsynced_map_.empty() ? kNever : std::min(map_due_, now + kPatienceWithMap);
  map_is_overdue_ = now > map_due_ ? 1 : 0;
}

Bytes RecordedApplication::synced_map() {
  const Bytes stamped = outside_.synced_map();
  return stamped.subspan(std::min(stamped.size(), kEpochBytes));
}

// Recorded first: after a crash in between, the history goes back and has the block again. The other order
// would leave a delivered block out of the history for good.
void RecordedApplication::deliver(UserId user, Seq seq, Bytes block, Nanos now) {
  log_.deliver(user, seq, block, now, false);
  outside_.deliver(user, seq, block, now);
}

void RecordedApplication::deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos now) {
  log_.deliver(user, seq, block, now, true);
  outside_.deliver_in_doubt(user, seq, block, now);
}

void RecordedApplication::gap(UserId user, Seq seq, Seq next, Nanos now) {
  log_.gap(user, seq, next, now);
  outside_.gap(user, seq, next, now);
}

void RecordedApplication::given_up(UserId user, Seq seq, Seq next, Nanos now) {
  log_.gap(user, seq, next, now);
  outside_.given_up(user, seq, next, now);
}

void RecordedApplication::end(UserId user, Seq next, Nanos now) {
  log_.end(user, next, now);
  outside_.end(user, next, now);
}

void RecordedApplication::set_aside(UserId user, Seq seq, Seq next, Nanos now) {
  log_.set_aside(user, seq, next, now);
  outside_.set_aside(user, seq, next, now);
}

std::size_t RecordedApplication::unsynced(Nanos now) {
  const std::size_t count = outside_.unsynced(now);
  log_.sync(count, now);
  watch_map(now);
  return count;
}

std::span<const upper::DownlinkBlock> RecordedApplication::downlink(CarrierId carrier, Slot slot) {
  if (!state_.begin_slot(first_slot_, slot, deployment_.duration) ||
      !deployment_.tdd.carries(config::Direction::kDownlink, slot))
    return {};
  const std::span<const upper::DownlinkBlock> blocks = outside_.downlink(carrier, slot);
  if (!upper::downlink_fault(deployment_.settings, carrier, blocks).empty()) return blocks;
  for (const upper::DownlinkBlock& block : blocks) record(carrier, slot, block);
  return blocks;
}

void RecordedApplication::record(CarrierId carrier, Slot slot, const upper::DownlinkBlock& block) {
  // A digest of 0 says that the block's bytes are unknown.
  if (!phy_)
    return history_.record(
        history::Submit{slot, block.user, block.first_prb, block.prbs, block.mcs, 0, true});
  copy_bytes(block.bytes, padded_.data());
  const MutableBytes symbols(symbols_.data(),
                             phy::downlink_bytes(block.prbs, phy::shape(block.prbs, block.mcs).qm));
  phy_->encode({slot, carrier, block.user, block.first_prb, block.prbs, block.mcs, 0},
               Bytes(padded_).first(block.bytes.size()), symbols);
  history_.record(history::Submit{slot, block.user, block.first_prb, block.prbs, block.mcs,
                                  history::digest(symbols), true});
}

}  // namespace ranpool::daemon
