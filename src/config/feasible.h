#pragma once

#include "config/deployment.h"
#include "config/value.h"

/// What each key allows alone may still be impossible together. `values` give the place to blame.
namespace ranpool::config {

/// Throws InputError, which blames the first of `keys` that the user wrote.
[[noreturn]] void fail(const Values& values, std::initializer_list<std::string_view> keys,
                       const std::string& cause);

void check_sizes(const Deployment& deployment, const Values& values);
void check_timing(const protocol::Settings& s, const Values& values);
/// Only for a pool that has a downlink, which its nodes cannot tell at their start.
void check_downlink_lead(const protocol::Settings& s, const Values& values);

/// Empty unless the timing allows a nearer site, and not one this far away.
std::string why_too_far(protocol::Settings settings, Nanos fibre_delay);
/// Empty if the pool can tell the carrier's uplink layers apart.
std::string why_too_many_layers(const protocol::Carrier& carrier);

}  // namespace ranpool::config
