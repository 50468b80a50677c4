#include "rig/application/ledger_memory.h"

#include <fmt/core.h>

#include "base/error.h"
#include "daemon/ends/delivery_log.h"

namespace ranpool::rig {
namespace {

std::size_t room_for(const protocol::Settings& settings, int upper) {
  constexpr std::size_t kForBacklogsInDoubt = std::size_t{1} << 17;
  const std::size_t for_restarts = 1024 + std::size_t{16} * settings.users_per_site();
  return kForBacklogsInDoubt + for_restarts * daemon::sites_of_upper(settings, upper);
}

}  // namespace

LedgerMemory::LedgerMemory(const protocol::Settings& settings, int upper, daemon::SurvivingLayout& layout)
    : used_(layout.take<std::atomic<std::uint32_t>>()),
      entries_(layout.take<upper::Entry>(room_for(settings, upper))),
      places_(settings.sites) {}

upper::Entry& LedgerMemory::place_of(const upper::Entry& entry) {
  std::vector<upper::Entry*>& places = places_.at(entry.site);
  if (entry.key >= places.size()) places.resize(entry.key + std::size_t{1});
  upper::Entry*& place = places[entry.key];
  if (place != nullptr) return *place;
  if (used_.front() == entries_.size()) {
    throw InputError(
        fmt::format("the reference application's ledgers have filled its {} entries. A DurableApplication "
                    "has no such limit",
                    entries_.size()));
  }
  place = &entries_[used_.front()];
  *place = {entry.site, entry.key};
  ++used_.front();
  return *place;
}

void LedgerMemory::put(const upper::Entry& entry, daemon::UndoLog& log) {
  log.edit(place_of(entry).value) = entry.value;
}

std::vector<upper::Entry> LedgerMemory::of(int site) const {
  std::vector<upper::Entry> entries;
  for (const upper::Entry* entry : places_[site]) {
    if (entry != nullptr && !entry->is_empty()) entries.push_back(*entry);
  }
  return entries;
}

std::vector<upper::Entry> LedgerMemory::all() const {
  std::vector<upper::Entry> entries;
  std::ranges::remove_copy_if(entries_.first(used_.front()), std::back_inserter(entries),
                              &upper::Entry::is_empty);
  return entries;
}

void LedgerMemory::assign(std::span<const upper::Entry> entries) {
  used_.front() = 0;
  for (auto& places : places_) places.clear();
  for (const upper::Entry& entry : entries) place_of(entry) = entry;
}

}  // namespace ranpool::rig
