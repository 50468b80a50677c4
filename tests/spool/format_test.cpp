#include "spool/format.h"

#include <gtest/gtest.h>

namespace ranpool::spool {
namespace {

using File = std::vector<std::uint8_t>;

constexpr Owner kOwner{77, NodeId::server(1), 256};
constexpr RunId kRun = 0xFEDCBA9876543210;
constexpr protocol::Origin kOrigin{0x0123456789ABCDEF, true};

/// Block `seq` is `10 + seq` bytes of that value.
File written(const Format& format, Seq first, Seq end) {
  File write(kPageBytes, 0xEE);
  std::size_t size = 0;
  for (Seq seq = first; seq < end; ++seq) {
    size =
        format.append(write.data(), size, {.block = {kRun, 5, seq}, .attempt = {9, 0, 3}, .origin = kOrigin},
                      File(10 + seq, seq));
  }
  EXPECT_EQ(Format::pad(write.data(), size).size(), kPageBytes);
  return write;
}

/// Expects blocks from 0 on, intact, and counts them.
std::pair<Reading, Seq> read(const File& file) {
  Seq next = 0;
  const Reading reading = Format(kOwner).read(file, [&](const protocol::Copy& copy, Bytes block) {
    EXPECT_EQ(copy.block, (protocol::CopyId{kRun, 5, next}));
    EXPECT_EQ(copy.origin, kOrigin);
    EXPECT_EQ(copy.attempt.slot, 9);
    EXPECT_EQ(File(block.begin(), block.end()), File(10 + next, next));
    ++next;
  });
  return {reading, next};
}

TEST(Format, ReadsBackWriteAfterWrite) {
  File file = written(Format(kOwner), 0, 3);
  std::ranges::copy(written(Format(kOwner), 3, 5), std::back_inserter(file));
  EXPECT_EQ(read(file), std::pair(Reading::kWhole, Seq{5}));
}

TEST(Format, KeepsABlockOfMoreThan16BitsOfLength) {
  const File block(143'000, 7);
  File write(Format::padded(block.size() + kPageBytes));
  Format::pad(write.data(), Format(kOwner).append(write.data(), 0, {}, block));
  File found;
  EXPECT_EQ(Format(kOwner).read(
                write, [&](const auto& /*copy*/, Bytes bytes) { found.assign(bytes.begin(), bytes.end()); }),
            Reading::kWhole);
  EXPECT_EQ(found, block);
}

TEST(Format, AnyDamagedByteOrCutEndsTheFileAtTheRecordBefore) {
  const File whole = written(Format(kOwner), 0, 3);
  std::size_t at = 0;
  std::size_t end = Format::kHeaderBytes;
  for (Seq intact = 0; intact < 3; ++intact) {
    for (end += Format::kRecordOverheadBytes + 10 + intact; at < end; ++at) {
      File damaged = whole;
      damaged[at] ^= 0x10;
      EXPECT_EQ(read(damaged), std::pair(Reading::kTorn, intact)) << at;
      damaged.resize(at);
      EXPECT_EQ(read(damaged).second, intact) << at;
    }
  }
}

TEST(Format, AnotherEpochServerLayoutOrVersionIsForeignAndNotTorn) {
  for (const auto& [other, reading] : {std::pair(Format({78, kOwner.server, 256}), Reading::kOtherPool),
                                       {Format({77, NodeId::server(2), 256}), Reading::kForeign},
                                       {Format({77, kOwner.server, 128}), Reading::kForeign},
                                       {Format(kOwner, kVersion + 1), Reading::kForeign}}) {
    File file = written(other, 0, 3);
    EXPECT_EQ(read(file), std::pair(reading, Seq{0}));
    // As when a torn write shows what the disk had there before.
    std::copy_n(written(Format(kOwner), 0, 1).begin(), Format::kHeaderBytes, file.begin());
    EXPECT_EQ(read(file), std::pair(Reading::kTorn, Seq{0}));
  }
}

}  // namespace
}  // namespace ranpool::spool
