#include "rig/capture/buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

namespace ranpool::rig {
namespace {

TEST(CaptureBuffer, ThreadsFillItWithWholeDatagramsAndThenItStops) {
  constexpr std::size_t kBytes = 2'000'000;
  std::vector<std::uint8_t> memory(CaptureBuffer::memory_for(kBytes));
  CaptureBuffer buffer(memory);
  EXPECT_FALSE(buffer.is_on());
  buffer.turn_on({.bytes = kBytes});
  const node::Envelope envelope{.from = NodeId::site(0), .to = NodeId::server(0)};
  const auto fill = [&](Nanos first) {
    for (Nanos now = first; buffer.wants(envelope, now); now += 4)
      buffer.add(std::vector<std::uint8_t>(1 + now % 200, now % 251), now);
  };
  {
    const std::array threads = {std::jthread(fill, 0), std::jthread(fill, 1), std::jthread(fill, 2),
                                std::jthread(fill, 3)};
  }
  EXPECT_TRUE(buffer.overflowed());
  std::size_t bytes = 0;
  Nanos last = -1;
  for (const auto& [time, datagram] : buffer.datagrams()) {
    ASSERT_GT(time, std::exchange(last, time));
    ASSERT_TRUE(std::ranges::equal(datagram, std::vector<std::uint8_t>(1 + time % 200, time % 251)));
    bytes += datagram.size();
  }
  EXPECT_GT(bytes, kBytes * 3 / 4);
}

}  // namespace
}  // namespace ranpool::rig
