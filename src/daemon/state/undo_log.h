#pragma once

#include <array>
#include <atomic>
#include <cstring>

#include "history/events.h"

namespace ranpool::daemon {

/// Makes a few changes to surviving memory, and at most one history event, happen together or not at all,
/// whichever instruction the process dies at. Make changes through `edit`, then `commit`.
class UndoLog {
 public:
  /// Lives in the same mapping as everything that is edited.
  struct State {
    struct Entry {
      std::int64_t offset;  ///< from this State, since each life maps the memory somewhere else
      std::uint64_t size;
      std::array<std::uint8_t, 64> before;
    };
    std::atomic<std::uint64_t> entry_count;
    /// If not 0, the changes stand once the history has this many events.
    std::atomic<std::uint64_t> committing_event;
    std::array<Entry, 4> entries;
  };

  /// Settles what the last life left unfinished. This life must not have recorded anything yet.
  UndoLog(State& state, history::Recorder& history);

  template <typename T>
  T& edit(T& object) {
    static_assert(std::is_trivially_copyable_v<T> && sizeof(T) <= sizeof(State::Entry::before));
    const std::uint64_t count = state_.entry_count.load(std::memory_order_relaxed);
    State::Entry& entry = state_.entries.at(count);
    entry.offset = reinterpret_cast<std::intptr_t>(&object) - reinterpret_cast<std::intptr_t>(&state_);
    entry.size = sizeof(T);
    std::memcpy(entry.before.data(), &object, sizeof(T));
    store_in_order(state_.entry_count, count + 1);
    return object;
  }

  void commit() { store_in_order(state_.entry_count, 0); }

  /// The event's arrival in the history is what commits.
  template <typename Event>
  void commit(const Event& event) {
    store_in_order(state_.committing_event, history_.count() + 1);
    history_.record(event);
    settle();
  }

 private:
  /// A kill is a signal, so only the compiler could reorder what the next life sees.
  static void store_in_order(std::atomic<std::uint64_t>& word, std::uint64_t value) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    word.store(value, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  void settle() {
    commit();
    store_in_order(state_.committing_event, 0);
  }

  State& state_;
  history::Recorder& history_;
};

}  // namespace ranpool::daemon
