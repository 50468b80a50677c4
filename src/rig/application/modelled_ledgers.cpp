#include "rig/application/modelled_ledgers.h"

#include "rig/application/application.h"

namespace ranpool::rig {

std::optional<std::vector<upper::Entry>> ModelledLedgers::ledger(int site) {
  if (has_lost(site)) return std::nullopt;
  std::vector<upper::Entry> entries = storage_.sites[site].entries;
  std::erase_if(entries, [](const upper::Entry& entry) { return entry.is_empty(); });
  return entries;
}

void ModelledLedgers::note(const upper::Entry& entry, Nanos /*now*/) {
  unsynced_.push_back({entry, claims_[static_cast<int>(entry.site)]});
}

std::size_t ModelledLedgers::unsynced(Nanos now) {
  if (now < sync_ends_ || faults_.is_full(now)) return unsynced_.size();
  for (; syncing_ > 0; --syncing_, unsynced_.pop_front()) {
    const auto& [entry, claim] = unsynced_.front();
    SharedStorage::Site& site = storage_.sites[static_cast<int>(entry.site)];
    if (claim != site.claims) continue;
    if (entry.key >= site.entries.size()) site.entries.resize(entry.key + std::size_t{1});
    site.entries[entry.key] = entry;
  }
  syncing_ = unsynced_.size();
  if (syncing_ > 0) sync_ends_ = now + ReferenceApplication::kSyncTime;
  return syncing_;
}

}  // namespace ranpool::rig
