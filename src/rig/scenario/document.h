#pragma once

#include "rig/scenario/events.h"

namespace ranpool::rig {

inline constexpr std::size_t kMostEvents = 10'000;

/// A scenario as written, with its overrides: known keys and their values, not yet read.
class Document {
 public:
  explicit Document(const Value& root);

  /// `key.path=value`, where the value is YAML. `events=[...]` replaces the events, `events.N.key=value`
  /// changes one, and `events.N={...}` replaces one, or adds one if N is their count.
  void override_with(const std::string& assignment);

  /// By dotted key.
  const Values& values() const { return values_; }
  const std::vector<EventValues>& events() const { return events_; }

 private:
  void take(const Value& value);
  void override_event(const Value& value, std::string_view path);

  std::vector<std::string> names_;
  Values values_;
  std::vector<EventValues> events_;
};

/// Whether the scenario in `file`, with these overrides, has `pool.uppers: auto`.
bool leaves_uppers_open(const std::filesystem::path& file, const std::vector<std::string>& overrides);

}  // namespace ranpool::rig
