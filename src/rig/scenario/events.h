#pragma once

#include "rig/scenario/scenario.h"
#include "rig/scenario/value.h"

namespace ranpool::rig {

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
