#include "rig/application/ledger_memory.h"

#include "daemon/ends/delivery_log.h"

namespace ranpool::rig {

std::size_t LedgerMemory::most_entries(const protocol::Settings& settings) {
  return 1024 + std::size_t{16} * settings.users_per_site();
}

LedgerMemory::LedgerMemory(const protocol::Settings& settings, int upper, daemon::SurvivingLayout& layout)
    : upper_(upper),
      uppers_(settings.uppers),
      most_entries_(most_entries(settings)),
      used_(layout.take<std::atomic<std::uint32_t>>(daemon::sites_of_upper(settings, upper))),
      values_(layout.take<Value>(daemon::sites_of_upper(settings, upper) * most_entries_)) {}

LedgerMemory::Value& LedgerMemory::value_of(const upper::Entry& entry) {
  const std::size_t row = entry.site / uppers_;
  if (static_cast<int>(entry.site) % uppers_ != upper_ || row >= used_.size() || entry.key >= most_entries_)
    throw std::logic_error("an entry is of another node's site, or beyond most_entries");
  const std::span<Value> values = values_.subspan(row * most_entries_, most_entries_);
  if (const std::uint32_t used = used_[row]; entry.key >= used) {
    std::ranges::fill(values.first(entry.key + 1).subspan(used), Value{});
    used_[row] = entry.key + 1;
  }
  return values[entry.key];
}

void LedgerMemory::put(const upper::Entry& entry, daemon::UndoLog& log) {
  log.edit(value_of(entry)) = entry.value;
}

void LedgerMemory::append(std::size_t row, std::vector<upper::Entry>& entries) const {
  for (std::uint32_t key = 0; key < used_[row]; ++key) {
    const upper::Entry entry{static_cast<std::uint32_t>(row * uppers_ + upper_), key,
                             values_[row * most_entries_ + key]};
    if (!entry.is_empty()) entries.push_back(entry);
  }
}

std::vector<upper::Entry> LedgerMemory::of(int site) const {
  std::vector<upper::Entry> entries;
  append(site / uppers_, entries);
  return entries;
}

std::vector<upper::Entry> LedgerMemory::all() const {
  std::vector<upper::Entry> entries;
  for (std::size_t row = 0; row < used_.size(); ++row) append(row, entries);
  return entries;
}

void LedgerMemory::assign(std::span<const upper::Entry> entries) {
  for (std::atomic<std::uint32_t>& used : used_) used = 0;
  for (const upper::Entry& entry : entries) value_of(entry) = entry.value;
}

}  // namespace ranpool::rig
