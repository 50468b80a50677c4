#pragma once

#include "daemon/state/layout.h"
#include "daemon/state/undo_log.h"
#include "protocol/settings.h"
#include "upper/application.h"

namespace ranpool::rig {

/// One copy of the ledgers of an upper node's sites, in memory that outlives a crash. Only the keys that have
/// been used are ever touched.
class LedgerMemory {
 public:
  static std::size_t most_entries(const protocol::Settings& settings);

  LedgerMemory(const protocol::Settings& settings, int upper, daemon::SurvivingLayout& layout);

  /// It stands once `log` commits.
  void put(const upper::Entry& entry, daemon::UndoLog& log);
  std::vector<upper::Entry> of(int site) const;
  std::vector<upper::Entry> all() const;
  /// A crash may leave this half done.
  void assign(std::span<const upper::Entry> entries);

 private:
  using Value = decltype(upper::Entry::value);

  Value& value_of(const upper::Entry& entry);
  void append(std::size_t row, std::vector<upper::Entry>& entries) const;

  int upper_;
  int uppers_;
  std::size_t most_entries_;
  std::span<std::atomic<std::uint32_t>> used_;  ///< for each site, the keys below it
  std::span<Value> values_;
};

}  // namespace ranpool::rig
