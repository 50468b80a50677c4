#include "rig/wire/memif_link.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "support/loopback.h"

namespace ranpool::rig {
namespace {

constexpr NodeId kServer = NodeId::server(0);
constexpr int kLog2Size = 3;
constexpr std::uint32_t kRoom = 2048;
constexpr std::uint32_t kRingBytes = Ring::bytes_for(kLog2Size);
constexpr std::uint32_t kMbufBytes = 16 * kRoom;

live::Descriptor file_of(std::size_t bytes) {
  live::Descriptor file(memfd_create("memif", MFD_CLOEXEC));
  live::checked(ftruncate(file.number(), static_cast<off_t>(bytes)), "ftruncate");
  return file;
}

/// The test plays the driver.
class MemifLinkTest : public testing::Test {
 protected:
  static live::AddressBook book() {
    live::AddressBook all;
    all.nodes = {{kServer, {.port = 1}}};
    return all;
  }
  static test::Buffer numbered(std::uint32_t number) {
    return test::numbered({kServer, kServer, {}}, number, 100 + number * 37 % 1400);
  }
  MemifLink new_link() const {
    return {{.log2_ring_size = kLog2Size, .offsets = {{{0, kRingBytes}}}}, 1, rings_file, mbufs_file, false};
  }
  Frame in_wire(Bytes bytes) {
    const Frame frame = store.allocate(bytes.size());
    copy_bytes(bytes, store.data(frame));
    return frame;
  }
  Bytes in_mbuf(const Frame& frame) const { return mbufs.bytes().subspan(frame.offset, frame.length); }

  live::Descriptor file{memfd_create("wire", MFD_CLOEXEC)};
  Wire wire{book(), {.dpdk = true}, file};
  FrameStore store = wire.switch_store(0);
  live::Descriptor rings_file = file_of(std::size_t{2} * kRingBytes);
  live::Descriptor mbufs_file = file_of(kMbufBytes);
  live::Mapping rings{std::size_t{2} * kRingBytes, rings_file};
  live::Mapping mbufs{kMbufBytes, mbufs_file};
  Ring sent{rings.bytes().data(), kLog2Size};
  Ring offered{&rings.bytes()[kRingBytes], kLog2Size};
};

TEST_F(MemifLinkTest, FramesCrossBothWaysWhileTheSwitchRestarts) {
  MemifLink link = new_link();
  // More than a ring's positions can count.
  for (std::uint32_t number = 0; number < 70'000; ++number) {
    if (number % 9999 == 0) link = new_link();
    const test::Buffer bytes = numbered(number);
    const Frame mbuf{.length = static_cast<std::uint32_t>(bytes.size()), .offset = number % 8 * kRoom};
    copy_bytes(bytes, &mbufs.bytes()[mbuf.offset]);
    ASSERT_EQ(sent.write({&mbuf, 1}), 1);
    Frame frame;
    ASSERT_EQ(link.take(0, store, wire.frame_bytes(), {&frame, 1}), 1);

    const Frame room{.length = kRoom, .offset = mbuf.offset + 8 * kRoom};
    ASSERT_EQ(offered.write({&room, 1}), 1);
    ASSERT_EQ(link.give(0, wire, {&frame, 1}), 1);
    ASSERT_TRUE(std::ranges::equal(in_mbuf(offered.at(offered.tail() - 1)), bytes)) << number;
  }
}

TEST_F(MemifLinkTest, OnlyMbufsThatAreOfferedAreWritten) {
  const std::array frames = {in_wire(numbered(1)), in_wire(numbered(2)), in_wire(numbered(3))};
  const std::array<Frame, 2> rooms = {{{.length = 10}, {.length = kRoom, .offset = kMbufBytes - 10}}};
  offered.write(rooms);
  EXPECT_EQ(new_link().give(0, wire, frames), 2);
  EXPECT_EQ(offered.at(0).length + offered.at(1).length, 0) << "neither has room";
  EXPECT_EQ(std::ranges::count(mbufs.bytes(), 0), kMbufBytes);
}

}  // namespace
}  // namespace ranpool::rig
