#include "daemon/state/undo_log.h"

namespace ranpool::daemon {

UndoLog::UndoLog(State& state, history::Recorder& history) : state_(state), history_(history) {
  const std::uint64_t event = state.committing_event.load();
  if (event == 0 || history.count() < event) {
    for (std::uint64_t index = state.entry_count.load(); index-- > 0;) {
      const State::Entry& entry = state.entries.at(index);
      void* object = reinterpret_cast<void*>(reinterpret_cast<std::intptr_t>(&state) + entry.offset);
      std::memcpy(object, entry.before.data(), entry.size);
    }
  }
  settle();
}

}  // namespace ranpool::daemon
