#include "base/stream_copy.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace ranpool {
namespace {

TEST(StreamBytes, CopiesAnyLengthBetweenAnyAlignmentsAndNoMore) {
  Random random(1);
  for (std::size_t size = 0; size < 2000; ++size) {
    std::vector<std::uint8_t> memory(1 + random() % 64 + size);
    for (std::uint8_t& byte : memory) byte = static_cast<std::uint8_t>(random());
    const Bytes from = Bytes(memory).last(size);
    const std::size_t lead = random() % 64;
    std::vector<std::uint8_t> copy(lead + size + 64, 7);
    std::vector<std::uint8_t> wanted = copy;
    copy_bytes(from, &wanted[lead]);
    stream_bytes(from, &copy[lead]);
    finish_streaming();
    ASSERT_EQ(copy, wanted) << size;
  }
}

}  // namespace
}  // namespace ranpool
