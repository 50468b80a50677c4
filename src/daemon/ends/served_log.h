#pragma once

#include <map>

#include "history/events.h"

namespace ranpool::daemon {

/// Records when an application begins and ceases to be asked for each site's downlink.
class ServedLog {
 public:
  /// It outlives this.
  explicit ServedLog(history::Recorder& history) : history_(history) {}

  void on_asked(int site, Slot slot) {
    if (slot != slot_) {
      std::erase_if(last_asked_, [&](const auto& entry) {
        if (entry.second + 1 != slot) record(entry.first, entry.second + 1, false);
        return entry.second + 1 != slot;
      });
      slot_ = slot;
    }
    if (last_asked_.insert_or_assign(site, slot).second) record(site, slot, true);
  }

 private:
  void record(int site, Slot slot, bool begins) {
    history_.record(history::Served{slot, static_cast<std::uint16_t>(site), begins});
  }

  history::Recorder& history_;
  std::map<int, Slot> last_asked_;  ///< by site
  Slot slot_ = 0;
};

}  // namespace ranpool::daemon
