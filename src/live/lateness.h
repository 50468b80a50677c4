#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "history/events.h"

namespace ranpool::live {

/// Turns a runtime's delays into history::Late events that do not overlap.
class Lateness {
 public:
  static constexpr Nanos kAllowed = micros(250);

  /// What was due at `due` was done at `done`.
  std::optional<history::Late> note(Nanos due, Nanos done) {
    if (done - due <= kAllowed || done <= noted_until_) return std::nullopt;
    return history::Late{std::max(due, std::exchange(noted_until_, done)), done};
  }

 private:
  Nanos noted_until_ = kLongAgo;
};

}  // namespace ranpool::live
