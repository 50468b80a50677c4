#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>

#include "base/wire.h"
#include "protocol/block_check.h"
#include "rig/cell/fakes.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

constexpr UserId kSender = 256 + 70;

/// What the sender's acknowledged blocks add up to, with failures of every kind and restarts of the site.
std::string sent_by_device(const std::string& file, const std::vector<std::string>& overrides) {
  const TempDir folder;
  FakeSite site(
      parse_scenario(fmt::format("{{sites: 2, duration_s: 1, traffic: {{uplink_load: 0.3, file: '{}', "
                                 "file_user: {}}}}}",
                                 folder.write("file", file).string(), kSender),
                     overrides),
      1);
  std::map<Seq, std::string> blocks;
  site.verdict = [&](const ru::PlannedBlock& block) {
    const history::End end = any_end(block);
    if (block.pusch.user == kSender && end == history::End::kAcked) {
      const Bytes bytes = site.cell->transmission(block.pusch).block;
      EXPECT_TRUE(protocol::block_check_passes(kSender, block.seq, bytes));
      blocks[block.seq].assign(bytes.begin(), bytes.end() - protocol::kBlockCheckBytes);
    }
    return end;
  };
  for (Slot end = 50; end <= 3000; end += 50) {
    site.run(end);
    if (end < 500) site.restart();
  }
  EXPECT_TRUE(site.drained());
  EXPECT_FALSE(blocks.empty());
  std::string whole;
  for (const auto& [seq, block] : blocks) {
    std::uint32_t left = 0;
    WireReader({reinterpret_cast<const std::uint8_t*>(block.data()), block.size()}).get(left);
    EXPECT_EQ(left, file.size() - whole.size());
    whole += block.substr(sizeof left, left);
  }
  return whole;
}

std::string numbers(int count) {
  std::string text;
  for (int number = 0; number < count; ++number) text += std::to_string(number);
  return text;
}

TEST(Upload, TheDevicesBlocksAreTheFile) { EXPECT_EQ(sent_by_device(numbers(5000), {}), numbers(5000)); }

TEST(Upload, TheSmallestBlockStillCarriesSome) {
  EXPECT_EQ(sent_by_device(numbers(100), {"traffic.file_prbs=4", "traffic.snr_db=-10"}), numbers(100));
}

TEST(Upload, AnEmptyFileIsOneBlock) { EXPECT_EQ(sent_by_device("", {}), ""); }

}  // namespace
}  // namespace ranpool::rig
