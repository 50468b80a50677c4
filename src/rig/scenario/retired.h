#pragma once

#include "config/value.h"

namespace ranpool::rig {

/// Keys that earlier versions had, and wrote into every folder.
bool is_retired(std::string_view key);

/// Takes the retired options out. Asking for one is an error, except in a folder that an earlier version
/// saved, which must still open.
void drop_retired(config::Values& values);

}  // namespace ranpool::rig
