#pragma once

#include <vector>

#include "base/bytes.h"
#include "node/known_map.h"

/// The stored form of what Application::save_map is given.
namespace ranpool::upper {

std::vector<std::uint8_t> map_record(const node::Members& members);
/// No record is version 0. Throws InputError.
node::Members read_map_record(Bytes record);

}  // namespace ranpool::upper
