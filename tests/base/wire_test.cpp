#include "base/wire.h"

#include <gmock/gmock.h>

#include <array>

namespace ranpool {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

enum class Kind : std::uint16_t { kOne = 1, kOther = 0x0203 };

struct Inner {
  std::int8_t level = 0;
  bool flag = false;
  constexpr auto fields() { return std::tie(level, flag); }
  bool operator==(const Inner&) const = default;
};

struct Outer {
  Kind kind = Kind::kOne;
  NodeId node;
  std::array<Inner, 2> inner{};
  std::int64_t time = 0;
  constexpr auto fields() { return std::tie(kind, node, inner, time); }
  bool operator==(const Outer&) const = default;
};

constexpr Outer kValue{Kind::kOther, NodeId::site(5), {{{-1, true}, {7, false}}}, -2};
constexpr std::array<std::uint8_t, 16> kOnWire = {0x02, 0x03, 0x40, 0x05, 0xFF, 0x01, 0x07, 0x00,
                                                  0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFE};

TEST(Wire, SizeLeavesOutPadding) {
  EXPECT_EQ(wire_size<Outer>(), kOnWire.size());
  struct Padded {
    std::uint8_t small = 0;
    std::uint64_t large = 0;
    constexpr auto fields() { return std::tie(small, large); }
  };
  EXPECT_EQ(wire_size<Padded>(), 9U);
}

TEST(Wire, WritesNestedFieldsBigEndianInOrder) {
  std::array<std::uint8_t, kOnWire.size()> out{};
  WireWriter writer(out.data());
  writer.put(kValue);
  EXPECT_THAT(out, ElementsAreArray(kOnWire));
  EXPECT_EQ(writer.at(), out.data() + out.size());
}

TEST(Wire, ReadsNestedFields) {
  WireReader reader(kOnWire);
  Outer value;
  ASSERT_TRUE(reader.get(value));
  EXPECT_EQ(value, kValue);
  EXPECT_TRUE(reader.rest().empty());
}

TEST(Wire, AShortReadChangesNothing) {
  for (std::size_t size = 0; size < 6; ++size) {
    WireReader reader(Bytes(kOnWire).first(size));
    std::uint16_t first = 11;
    std::uint32_t second = 22;
    EXPECT_FALSE(reader.get(first, second));
    EXPECT_EQ(first, 11);
    EXPECT_EQ(second, 22U);
    EXPECT_EQ(reader.rest().size(), size);
  }
}

TEST(Wire, AnyByteButZeroIsTrue) {
  bool flag = false;
  ASSERT_TRUE(WireReader(kOnWire).get(flag));
  EXPECT_TRUE(flag);
}

TEST(Wire, WritesRawBytesBetweenUnalignedFields) {
  std::array<std::uint8_t, 7> out{};
  WireWriter writer(out.data());
  writer.put_bytes({});
  writer.put_bytes(Bytes(kOnWire).first(3));
  writer.put(std::uint32_t{0x0A0B0C0D});
  EXPECT_THAT(out, ElementsAre(0x02, 0x03, 0x40, 0x0A, 0x0B, 0x0C, 0x0D));
}

TEST(Wire, ReadsRawBytesInPlaceAndNeverPastTheEnd) {
  WireReader reader(kOnWire);
  Bytes bytes;
  EXPECT_FALSE(reader.get_bytes(SIZE_MAX, bytes));
  ASSERT_TRUE(reader.get_bytes(3, bytes));
  EXPECT_EQ(bytes.data(), kOnWire.data());
  EXPECT_EQ(bytes.size(), 3U);
  EXPECT_FALSE(reader.get_bytes(14, bytes));
  EXPECT_TRUE(reader.get_bytes(13, bytes));
  EXPECT_TRUE(reader.rest().empty());
}

}  // namespace
}  // namespace ranpool
