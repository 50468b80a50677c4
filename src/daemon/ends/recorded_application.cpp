#include "daemon/ends/recorded_application.h"

#include <utility>

#include "base/error.h"
#include "history/digest.h"
#include "upper/endpoint.h"

namespace ranpool::daemon {

std::size_t RecordedApplication::surviving_bytes(const protocol::Settings& settings, int upper) {
  constexpr std::size_t kCacheLine = 64;
  return UpperState(settings, upper, {}).size + kCacheLine;
}

RecordedApplication::RecordedApplication(const config::Deployment& deployment, int upper,
                                         history::Recorder& history, MutableBytes surviving,
                                         upper::Application& outside, bool sees_every_life)
    : deployment_(deployment),
      history_(history),
      outside_(outside),
      state_(deployment.settings, upper, SurvivingLayout(surviving)),
      log_(deployment.settings, upper, state_.log, history_),
      first_slot_(state_.next_slot.front()),
      sees_every_life_(sees_every_life),
      has_begun_(surviving[state_.size]),
      phy_(deployment.duration == kNever ? nullptr : phy::make_phy(deployment.settings.phy)),
      padded_(phy::shape(phy::kMaxPrbs, phy::kMaxMcs).bytes + phy::kReadPadding),
      symbols_(phy::downlink_bytes(phy::kMaxPrbs, phy::shape(1, phy::kMaxMcs).qm) + phy::kReadPadding) {}

std::optional<std::vector<upper::Entry>> RecordedApplication::ledger(int site) {
  std::optional<std::vector<upper::Entry>> entries = outside_.ledger(site);
  if (!entries) return entries;
  if (sees_every_life_ && has_begun_ == 0 && !entries->empty())
    throw InputError("the application's storage is from another run: this one has given it nothing yet");
  has_begun_ = 1;
  log_.found(site, *entries);
  return entries;
}

// Recorded first: after a crash in between, the history goes back and has the block again. The other order
// would leave a delivered block out of the history for good.
void RecordedApplication::deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) {
  log_.deliver(block, false, entry, now);
  outside_.deliver(block, entry, now);
}

void RecordedApplication::deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) {
  log_.deliver(block, true, entry, now);
  outside_.deliver_in_doubt(block, entry, now);
}

void RecordedApplication::recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                                    Nanos now) {
  log_.recovered(block, flags, entry, now);
  outside_.recovered(block, flags, entry, now);
}

void RecordedApplication::gap(const upper::Range& range, const upper::Entry& entry, Nanos now) {
  log_.gap(range, false, entry, now);
  outside_.gap(range, entry, now);
}

void RecordedApplication::given_up(const upper::Range& range, const upper::Entry& entry, Nanos now) {
  log_.gap(range, true, entry, now);
  outside_.given_up(range, entry, now);
}

void RecordedApplication::end(const upper::User& user, bool is_settled, const upper::Entry& entry,
                              Nanos now) {
  log_.end(user, is_settled, entry, now);
  outside_.end(user, is_settled, entry, now);
}

void RecordedApplication::note(const upper::Entry& entry, Nanos now) {
  log_.note(entry, now);
  outside_.note(entry, now);
}

std::size_t RecordedApplication::unsynced(Nanos now) {
  log_.record_found(now);
  return outside_.unsynced(now);
}

std::span<const upper::DownlinkBlock> RecordedApplication::downlink(CarrierId carrier, Slot slot) {
  if (!state_.begin_slot(first_slot_, slot, deployment_.duration)) return {};
  if (std::exchange(asked_, slot) != slot) history_.record(history::Asked{slot});
  if (!deployment_.settings.carries(carrier, Direction::kDownlink, slot)) return {};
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
  phy_->encode({slot, carrier, block.user, block.first_prb, block.prbs, block.mcs},
               Bytes(padded_).first(block.bytes.size()), symbols);
  history_.record(history::Submit{slot, block.user, block.first_prb, block.prbs, block.mcs,
                                  history::digest(symbols), true});
}

}  // namespace ranpool::daemon
