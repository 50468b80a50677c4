#pragma once

#include <nlohmann/json.hpp>

#include "protocol/settings.h"

namespace ranpool::rig {

/// The value of `radio.combining`.
inline const char* split_name(bool sites_equalise) { return sites_equalise ? "radio" : "pool"; }

/// Which split a report or an answer is for, and what it costs the sites when `uplink_load` of all PRBs is
/// sent. So work that has moved out of the pool shows beside the pool's figures.
nlohmann::ordered_json split_figures(const protocol::Settings& settings, double uplink_load);

}  // namespace ranpool::rig
