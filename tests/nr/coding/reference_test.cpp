#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

#include "nr/coding/block_codec.h"
#include "support/every_target.h"
#include "support/shake128.h"

namespace ranpool::nr {
namespace {

std::vector<nlohmann::json> reference_cases() {
  std::ifstream file(RANPOOL_SOURCE_DIR "/tests/data/ulsch_vectors.jsonl");
  std::vector<nlohmann::json> cases;
  for (std::string line; std::getline(file, line);) cases.push_back(nlohmann::json::parse(line));
  EXPECT_EQ(cases.size(), 300);
  return cases;
}

std::string sha256(Bytes data) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(data.data(), data.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

TEST(BlockSizes, MatchTheReferenceCases) {
  for (const auto& test : reference_cases()) {
    const Mcs mcs = kMcsTable.at(test["mcs"]);
    EXPECT_EQ(mcs.qm, test["qm"]) << test;
    EXPECT_EQ(mcs.rate, test["rate"]) << test;
    EXPECT_EQ(transport_block_size(mcs, test["prbs"], test["re_per_prb"]), test["tbs"]) << test;
  }
}

RANPOOL_EVERY_TARGET_SUITE(Reference);

TEST_P(Reference, EveryCaseEncodesToItsDigest) {
  for (const auto& test : reference_cases()) {
    const TransportFormat format = make_format(test["tbs"], {test["qm"], test["rate"]}, test["coded_bits"]);
    const std::vector<std::uint8_t> block = shake128(test["seed"].dump(), format.bytes);
    EXPECT_EQ(sha256(encode_block(format, test["rv"], block)), test["sha256"]) << test;
  }
}

}  // namespace
}  // namespace ranpool::nr
