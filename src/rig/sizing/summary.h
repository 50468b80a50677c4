#pragma once

#include <nlohmann/json.hpp>

#include "rig/sizing/day.h"
#include "rig/sizing/sizing.h"

namespace ranpool::rig::sizing {

/// What `ranpool size` prints. The scenario lasts one run, the answer has a size, and `boxes` is from
/// `size_boxes`.
nlohmann::ordered_json summarise(const Scenario& scenario, const Options& options, const Answer& answer,
                                 const std::vector<int>& boxes);

/// Adds the sentences of `hidden_limits` and `deadline_limit`, and what binds.
void add_limits(nlohmann::ordered_json& summary, const Scenario& scenario,
                const std::vector<std::string>& limits);
void add_day(nlohmann::ordered_json& summary, const std::optional<Day>& day);
/// Makes it say that it comes from dry runs of this length, which assure nothing.
void mark_as_estimate(nlohmann::ordered_json& summary, Nanos run_length);

/// The five figures, under the summary's keys.
nlohmann::ordered_json figures_of(const Size& size);

struct Step {
  std::string name;
  Verdict verdict;
};

/// The summary for a person, with every size that was tried: one HTML file that needs no other.
std::string page(const nlohmann::ordered_json& summary, const std::vector<Step>& steps);

/// "3 servers x 4 cores, 10 Gbit/s, 25 a site, 100 a port"
std::string describe(const Size& size);
std::string describe(const Verdict& verdict);

}  // namespace ranpool::rig::sizing
