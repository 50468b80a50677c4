#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "node/known_map.h"

/// The stored form of what Application::save_map is given.
namespace ranpool::upper {

struct Orphaning {
  Nanos time = 0;                ///< when the site's users last became orphans
  bool has_gone_back = false;    ///< the application has, and not all orphans from then have ended
  Nanos renewed = 0;             ///< the last such time at which that was for a start with no memory
  bool was_welcomed = false;     ///< so its users may have blocks that nobody has heard of
  bool has_untold_gaps = false;  ///< their cursors may have passed given-up blocks that no server knows of
  bool operator==(const Orphaning&) const = default;
};
/// By site.
using Orphanings = std::map<int, Orphaning>;

std::vector<std::uint8_t> map_record(const node::Members& members, const Orphanings& orphanings = {});
/// No record is version 0. Throws InputError.
node::Members read_map_record(Bytes record, Orphanings* orphanings = nullptr);

}  // namespace ranpool::upper
