#include "daemon/ends/recorded_application.h"

#include <utility>

#include "base/error.h"
#include "daemon/ends/submit_record.h"
#include "upper/submission.h"

namespace ranpool::daemon {
namespace {

bool is_special_slot(const protocol::Settings& settings, CarrierId id, Slot slot) {
  const protocol::Carrier carrier = settings.carrier(id);
  return carrier.duplex == protocol::Duplex::kTdd && carrier.names_a_slot(Direction::kDownlink, slot) &&
         settings.tdd_pattern[carrier.air_slot(slot) % settings.tdd_pattern.size()] == 'S';
}

}  // namespace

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
      log_(deployment.settings, state_.log, history_),
      first_slot_(state_.next_slot.front()),
      sees_every_life_(sees_every_life),
      has_begun_(surviving[state_.size]) {
  if (deployment.duration != kNever) encoder_.emplace(deployment.settings.phy);
}

std::optional<std::vector<upper::Entry>> RecordedApplication::ledger(int site) {
  std::optional<std::vector<upper::Entry>> entries = outside_.ledger(site);
  if (!entries) return entries;
  if (sees_every_life_ && has_begun_ == 0 && !entries->empty() && !shares_storage())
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
  if (shares_storage()) served_.on_asked(deployment_.settings.site_of_carrier(carrier), slot);
  if (std::exchange(asked_, slot) != slot) history_.record(history::Asked{slot});
  const protocol::Settings& settings = *settings_;
  if (!settings.carries(carrier, Direction::kDownlink, slot) &&
      !(outside_.uses_special_slots() && is_special_slot(settings, carrier, slot))) {
    return {};
  }
  const std::span<const upper::DownlinkBlock> blocks = outside_.downlink(carrier, slot);
  upper::BlockChecker checker(settings, carrier, slot);
  if (std::ranges::all_of(blocks, [&](const upper::DownlinkBlock& block) { return !checker.add(block); }))
    record(carrier, slot, blocks);
  return blocks;
}

void RecordedApplication::record(CarrierId carrier, Slot slot, std::span<const upper::DownlinkBlock> blocks) {
  upper::BlockChecker checker(*settings_, carrier, slot);
  for (const upper::DownlinkBlock& block : blocks) {
    checker.add(block);
    const phy::Pdsch& pdsch = checker.pdsch();
    const std::uint64_t digest = encoder_ ? phy::digest(pdsch, encoder_->encode(pdsch.pdu, block.bytes)) : 0;
    history_.record(digested_submit(slot, block, pdsch, digest, &block != blocks.data()));
  }
}

}  // namespace ranpool::daemon
