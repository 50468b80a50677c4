#pragma once

#include "daemon/state/layout.h"
#include "daemon/state/undo_log.h"
#include "protocol/settings.h"
#include "upper/application.h"

namespace ranpool::rig {

/// One copy of the ledgers of an upper node's sites, in memory that outlives a crash. The sites share its
/// room, since a fault grows only some of them.
class LedgerMemory {
 public:
  LedgerMemory(const protocol::Settings& settings, int upper, daemon::SurvivingLayout& layout);

  /// These two only after an `assign` in this life. An entry stands once `log` commits. Throws InputError if
  /// there is no room for it.
  void put(const upper::Entry& entry, daemon::UndoLog& log);
  std::vector<upper::Entry> of(int site) const;

  std::vector<upper::Entry> all() const;
  /// A crash may leave this half done.
  void assign(std::span<const upper::Entry> entries);

 private:
  upper::Entry& place_of(const upper::Entry& entry);

  std::span<std::atomic<std::uint32_t>> used_;
  std::span<upper::Entry> entries_;
  std::vector<std::vector<upper::Entry*>> places_;  ///< by site and key
};

}  // namespace ranpool::rig
