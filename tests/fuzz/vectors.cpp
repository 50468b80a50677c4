#include "base/error.h"
#include "phy/vectors/player.h"

/// A line of `ranpool codec vectors` is refused with a message, or else is answered.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ranpool;
  static phy::VectorPlayer player({});
  try {
    player.answer(phy::read_vector({reinterpret_cast<const char*>(data), size}), true);
  } catch (const InputError&) {
    return 0;
  }
  return 0;
}
