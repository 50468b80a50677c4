#include "api/durable_application.h"

#include <fmt/core.h>

#include <map>
#include <utility>

#include "api/logs.h"
#include "durable/log.h"
#include "upper/lines.h"

namespace ranpool {
namespace {

using durable::Call;
using durable::Log;
using durable::LogWriter;
using Kind = Record::Kind;

Call call_of(Kind kind, const upper::Entry& entry, const upper::Block& block, upper::Flags flags = {}) {
  return {.entry = entry,
          .seq = block.seq,
          .slot = block.slot,
          .run = block.run,
          .origin = block.origin,
          .user = block.user,
          .snr_db = block.snr_db,
          .kind = static_cast<std::uint8_t>(kind),
          .in_doubt = static_cast<std::uint8_t>(flags.in_doubt),
          .may_repeat = static_cast<std::uint8_t>(flags.may_repeat)};
}

Call call_of(Kind kind, const upper::Entry& entry, const upper::Range& range) {
  return {.entry = entry,
          .seq = range.seq,
          .next = range.next,
          .user = range.user,
          .kind = static_cast<std::uint8_t>(kind)};
}

class Silence final : public upper::Sender {
 public:
  std::span<const upper::DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }
};

upper::Sender& sender_in(const DurableOptions& options) {
  static Silence silence;
  return options.sender != nullptr ? *options.sender : silence;
}

std::map<int, std::vector<upper::StoredCursor>> cursors_by_site(
    const Network& network, std::span<const upper::StoredCursor> cursors) {
  if (network.epoch == 0) throw InputError("only a pool that is started by hand has cursors to import");
  std::map<int, std::vector<upper::StoredCursor>> by_site;
  for (const upper::StoredCursor& cursor : cursors) {
    if (cursor.user >= static_cast<UserId>(network.users()) || !can_end(cursor.seq)) {
      throw InputError(fmt::format("the cursor {} of place {} cannot be of this pool, which has {} places",
                                   cursor.seq, cursor.user, network.users()));
    }
    by_site[static_cast<int>(cursor.user) / (network.users() / network.sites)].push_back(cursor);
  }
  return by_site;
}

}  // namespace

void DurableApplication::import(const std::filesystem::path& folder, const Network& network,
                                std::span<const upper::StoredCursor> cursors, Bytes checkpoint) {
  std::vector<upper::Entry> entries;
  for (const auto& [site, own] : cursors_by_site(network, cursors))
    std::ranges::copy(upper::imported_ledger(network.epoch, site, own), std::back_inserter(entries));
  LogWriter::begin_log(folder, entries, checkpoint);
}

void DurableApplication::import_shared(const std::filesystem::path& folder, const Network& network,
                                       std::span<const upper::StoredCursor> cursors,
                                       const std::function<std::vector<std::uint8_t>(int site)>& checkpoint) {
  const auto by_site = cursors_by_site(network, cursors);
  Log::prepare(folder);
  std::vector<int> sites;
  sites.reserve(by_site.size());
  for (const auto& [site, own] : by_site) sites.push_back(site);
  durable::import_site_logs(folder, sites, [&](int site) {
    durable::begin_site_log(folder, site, upper::imported_ledger(network.epoch, site, by_site.at(site)),
                            checkpoint(site));
  });
}

DurableApplication::DurableApplication(const std::filesystem::path& folder, Receiver& receiver,
                                       const DurableOptions& options)
    : sender_(sender_in(options)), take_at_once_(options.take_at_once) {
  Log::prepare(folder);
  logs_ = durable::one_log(std::filesystem::absolute(folder), receiver, options);
}

DurableApplication::DurableApplication(const std::filesystem::path& folder, Receivers receivers,
                                       const SharedOptions& options)
    : sender_(sender_in({options.sender})), shares_storage_(true) {
  Log::prepare(folder);
  if (Log::exists(folder)) {
    throw InputError(folder.string() +
                     " has the log of a node that shares nothing. Cursors for a shared folder are imported "
                     "with import_shared");
  }
  logs_ =
      durable::site_logs(std::filesystem::absolute(folder), std::move(receivers), options.checkpoint_bytes);
}

DurableApplication::~DurableApplication() = default;

void DurableApplication::finish() { logs_->finish(); }

void DurableApplication::claim(int site) { logs_->claim(site); }

bool DurableApplication::has_lost(int site) { return logs_->has_lost(site); }

void DurableApplication::release(int site) {
  logs_->release(site);
  sender_.release(site);
}

std::optional<std::vector<upper::Entry>> DurableApplication::ledger(int site) { return logs_->ledger(site); }

bool DurableApplication::resume(int site) { return logs_->resume(site); }

void DurableApplication::deliver(const upper::Block& block, const upper::Entry& entry, Nanos /*now*/) {
  if (take_at_once_) take_at_once_(block);
  logs_->add(call_of(Kind::kDeliver, entry, block), take_at_once_ ? Bytes{} : block.bytes);
}

void DurableApplication::deliver_in_doubt(const upper::Block& block, const upper::Entry& entry,
                                          Nanos /*now*/) {
  logs_->add(call_of(Kind::kDeliverInDoubt, entry, block), block.bytes);
}

void DurableApplication::recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                                   Nanos /*now*/) {
  logs_->add(call_of(Kind::kRecovered, entry, block, flags), block.bytes);
}

void DurableApplication::gap(const upper::Range& range, const upper::Entry& entry, Nanos /*now*/) {
  logs_->add(call_of(Kind::kGap, entry, range));
}

void DurableApplication::given_up(const upper::Range& range, const upper::Entry& entry, Nanos /*now*/) {
  logs_->add(call_of(Kind::kGivenUp, entry, range));
}

void DurableApplication::end(const upper::User& user, bool is_settled, const upper::Entry& entry,
                             Nanos /*now*/) {
  logs_->add({.entry = entry,
              .seq = first_seq(user.generation),
              .user = user.place,
              .kind = static_cast<std::uint8_t>(Kind::kEnd),
              .is_settled = static_cast<std::uint8_t>(is_settled)});
}

// The count has gone back with the log, so it goes on from the host's time: no log gets a record a
// nanosecond. The pool's time would not do, since a node may take its turn before it knows that.
void DurableApplication::note(const upper::Entry& entry, Nanos /*now*/) {
  Call call{.entry = entry};
  if (upper::shows_restore(entry))
    call.next = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  logs_->add(call);
}

std::size_t DurableApplication::unsynced(Nanos /*now*/) { return logs_->unsynced(); }

std::optional<std::size_t> DurableApplication::unsynced_of(int site) { return logs_->unsynced_of(site); }

}  // namespace ranpool
