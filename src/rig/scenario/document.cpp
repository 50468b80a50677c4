#include "rig/scenario/document.h"

#include <charconv>

#include "base/error.h"
#include "config/reading.h"
#include "rig/scenario/keys.h"
#include "rig/scenario/retired.h"

namespace ranpool::rig {
namespace {

constexpr std::string_view kEvents = "events";

EventValues event_values(const Value& entry) {
  EventValues event{entry, {}};
  for (const Value& member : entry.members()) add_once(event.values, member);
  return event;
}

}  // namespace

Document::Document(const Value& root) {
  const Scenario defaults;
  scenario_keys(defaults, form::lister(names_));
  names_.emplace_back(kEvents);
  take(root);
}

void Document::take(const Value& value) {
  Values taken;
  config::add_known(value, names_, taken, is_retired);
  drop_retired(taken);
  for (const auto& [key, member] : taken) values_.insert_or_assign(key, member);
  const auto events = taken.find(kEvents);
  if (events == taken.end()) return;
  events_.clear();
  for (const Value& entry : events->second.items()) events_.push_back(event_values(entry));
  if (events_.size() > kMostEvents) events->second.fail(fmt::format("the limit is {} events", kMostEvents));
}

void Document::override_with(const std::string& assignment) {
  const std::string source = "--set " + text::quote(assignment);
  const std::size_t equals = assignment.find('=');
  const std::string key = text::lower(text::trimmed(std::string_view(assignment).substr(0, equals)));
  if (equals == std::string::npos || key.empty()) throw InputError(source + ": expected key.path=value");
  const Value value = Value::parse(assignment.substr(equals + 1), source, false).with_key(key);
  if (key.starts_with("events.") || key.starts_with("events[")) {
    override_event(value, std::string_view(key).substr(kEvents.size() + 1));
  } else {
    take(value);
  }
}

void Document::override_event(const Value& value, std::string_view path) {
  std::size_t index = 0;
  const auto [end, error] = std::from_chars(path.begin(), path.end(), index);
  if (error != std::errc{}) value.fail("expected an event's number from 0, as in events.0.at_s");
  std::string_view key(end, path.end());
  key.remove_prefix(std::min(key.size(), key.find_first_not_of("].")));
  if (index == events_.size() && key.empty()) {
    events_.push_back(event_values(value));
  } else if (index >= events_.size()) {
    value.fail(
        fmt::format("there is no event {}: the scenario has {}, numbered from 0", index, events_.size()));
  } else if (key.empty()) {
    events_[index] = event_values(value);
  } else if (value.is_empty()) {
    if (events_[index].values.erase(std::string(key)) == 0) value.fail("the event has no such key to remove");
  } else {
    events_[index].values.insert_or_assign(std::string(key), value);
  }
}

bool leaves_uppers_open(const std::filesystem::path& file, const std::vector<std::string>& overrides) {
  Document document(Value::parse(config::read_file(file, "scenario"), file.string(), true));
  for (const std::string& assignment : overrides) document.override_with(assignment);
  const auto uppers = document.values().find("pool.uppers");
  return uppers == document.values().end() || uppers->second.word() == "auto";
}

}  // namespace ranpool::rig
