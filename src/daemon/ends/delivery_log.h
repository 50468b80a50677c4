#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "daemon/state/layout.h"
#include "daemon/state/undo_log.h"
#include "protocol/settings.h"
#include "upper/application.h"

namespace ranpool::daemon {

/// Records each thing that an application is told, with a digest of the ledger that it leads to.
class DeliveryLog {
 public:
  struct Totals {
    std::atomic<std::uint64_t> published;  ///< `delivered`, once it is committed
    std::uint64_t delivered;
    std::atomic<bool> rewinding;  ///< the reference application must go back to what it had synced
  };
  struct State {
    /// Of the cursors that releases before 0.7.0 kept. The first row has each place's own. In the others, a
    /// user that was set aside has its cursor plus one, and 0 is free.
    static constexpr std::size_t kRows = 8;

    State(const protocol::Settings& settings, int upper, SurvivingLayout& layout);
    std::span<Totals> totals;
    std::span<UndoLog::State> log;
    std::span<Seq> cursors;  ///< these two are only imported
    std::span<Seq> synced;
  };

  /// The arguments outlive it. This life must not have recorded anything yet.
  DeliveryLog(const protocol::Settings& settings, const State& state, history::Recorder& history);

  /// What is edited through it is committed by the next call that is recorded.
  UndoLog& undo_log() { return log_; }

  /// This life goes on from this ledger.
  void found(int site, std::span<const upper::Entry> entries);
  /// Before the first call, `found` has no time to date it by. The calls below do this first.
  void record_found(Nanos now);

  void deliver(const upper::Block& block, bool in_doubt, const upper::Entry& entry, Nanos now);
  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry, Nanos now);
  void gap(const upper::Range& range, bool is_given_up, const upper::Entry& entry, Nanos now);
  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now);
  void note(const upper::Entry& entry, Nanos now);

 private:
  struct Site {
    history::LedgerDigest digest = 1;
    std::vector<std::uint64_t> by_key = {};
    /// By place, and only if nothing has been added to the ledger since its import.
    std::optional<std::map<UserId, std::set<Seq>>> imported = {};
    std::vector<Seq> passed = {};  ///< by place
  };

  history::LedgerDigest apply(const upper::Entry& entry);
  history::LedgerDigest apply(const upper::Entry& entry, Nanos now);
  void record_imported(int site, Nanos now);
  Seq& passed(UserId place);

  const protocol::Settings& settings_;
  Totals& totals_;
  history::Recorder& history_;
  UndoLog log_;
  std::vector<Site> sites_;
  std::vector<int> found_;
  std::optional<Nanos> now_;  ///< of the last call
};

/// What outlives an upper node's crashes.
struct UpperState {
  UpperState(const protocol::Settings& settings, int upper, SurvivingLayout&& layout);
  /// Whether a life that began at `first` may hand in the slot, which it then is taken to have done. An
  /// earlier life may have handed in other bytes for the slots before.
  bool begin_slot(Slot first, Slot slot, Nanos end_of_traffic) const;

  DeliveryLog::State log;
  std::span<std::atomic<Slot>> next_slot;  ///< no downlink slot from here on has been begun
  std::size_t size;
};

int sites_of_upper(const protocol::Settings& settings, int upper);

}  // namespace ranpool::daemon
