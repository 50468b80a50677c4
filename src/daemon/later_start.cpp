#include "daemon/later_start.h"

#include <fstream>

#include "live/durable_file.h"

namespace ranpool::daemon {

bool LaterStart::look(bool has_heard_peers) {
  Life found = 0;
  std::ifstream file(file_);
  if ((!file && errno != ENOENT) || (file >> found).bad()) return false;
  // An earlier start has a higher life if its host's clock was ahead.
  if (!found_at_first_) found_at_first_ = found;
  if (found > life_ && found != found_at_first_) return true;
  try {
    if (has_heard_peers && found != life_) live::replace_file(file_, std::to_string(life_) + '\n');
  } catch (const std::system_error&) {
    // The next look tries again.
  }
  return false;
}

}  // namespace ranpool::daemon
