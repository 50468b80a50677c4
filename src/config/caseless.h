#pragma once

#include <string>

namespace ranpool::config::text {

/// The same for a name in UTF-8 in any letter case. `lower` knows only ASCII.
std::string caseless(std::string_view name);

}  // namespace ranpool::config::text
