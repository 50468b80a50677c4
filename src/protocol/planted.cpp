#include "protocol/planted.h"

#include "base/error.h"

namespace ranpool::protocol {

void require_plantable(const Settings& settings, bool simulated) {
  const PlantedBug bug = settings.planted_bug;
  if (bug == PlantedBug::kNoThirdCopy && !simulated)
    throw InputError("planted_bug: no_third_copy can only be simulated");
  if (is_in_the_nodes(bug) && !is_planted(settings, bug)) {
    throw InputError(
        "planted_bug: this program has no planted bugs. Set it to none or no_third_copy, or use the test "
        "program "
        "ranpool-planted");
  }
}

}  // namespace ranpool::protocol
