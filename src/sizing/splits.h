#pragma once

#include "sizing/prices.h"
#include "sizing/sizing.h"

/// Sets the two values of `radio.combining` side by side.
namespace ranpool::rig::sizing {

/// As `split_figures`, for the scenario's load with its retransmissions.
nlohmann::ordered_json split_of(const Scenario& scenario);

/// The same network with the other split. Throws InputError if it cannot have that.
Scenario with_other_split(Scenario scenario);

/// One entry of the summary's `splits`.
nlohmann::ordered_json priced_split(const Scenario& scenario, const Answer& estimate, const Prices& prices);
nlohmann::ordered_json impossible_split(const std::string& because);

/// Adds `splits`, of the summary's own and the other, and `recommended_split`.
void add_splits(nlohmann::ordered_json& summary, const nlohmann::ordered_json& own,
                const nlohmann::ordered_json& other);

}  // namespace ranpool::rig::sizing
