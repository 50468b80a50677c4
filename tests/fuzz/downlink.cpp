#include "support/downlink_reading.h"

/// Any bytes are safe to read as a downlink descriptor, and one that passes is safe to encode and to map.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static ranpool::fake::DownlinkReading reading;
  reading.play({data, size});
  return 0;
}
