#pragma once

#include "config/value.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

using config::Value;
using config::Values;

/// One entry of `events`, as written.
struct EventValues {
  Value entry;
  Values values;
};

/// `scenario` has all of its other keys.
Event read_event(const EventValues& written, const Scenario& scenario);
/// One line of flow-style YAML.
std::string write_event(const Event& event, const Scenario& scenario);

}  // namespace ranpool::rig
