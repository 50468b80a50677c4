#include "rig/scenario/scenario.h"

#include <cstdlib>

#include "base/error.h"

/// A scenario is refused with a message, or else is saved as one that reads back the same.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ranpool;
  const std::string yaml(data, data + size);
  // Some keys name files. A slash, or an escape for one, could lead out of the fuzzer's own folder.
  if (yaml.find_first_of("/\\") != std::string::npos) return 0;
  std::string saved;
  try {
    saved = rig::to_yaml(rig::parse_scenario(yaml));
  } catch (const InputError&) {
    return 0;
  }
  if (rig::to_yaml(rig::parse_scenario(saved)) != saved) std::abort();
  return 0;
}
