// DPDK's bbdev vectors (BSD-3-Clause), which are not part of this repository. RANPOOL_DPDK_VECTORS names
// their folder, app/test-bbdev/test_vectors in DPDK's source.

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "nr/coding/block_codec.h"
#include "nr/coding/crc.h"
#include "nr/coding/graph.h"
#include "support/every_target.h"

namespace ranpool::nr {
namespace {

std::filesystem::path folder() {
  const char* named = std::getenv("RANPOOL_DPDK_VECTORS");
  return named != nullptr ? named : RANPOOL_SOURCE_DIR "/../shared/nr/public/dpdk";
}

/// A file of `key =` lines, each followed by its values.
class Vector {
 public:
  explicit Vector(const std::string& name) {
    std::ifstream file(folder() / (name + ".data"));
    std::string key;
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with('#')) continue;
      if (line.find('=') != std::string::npos) {
        key = line.substr(0, line.find_first_of(" ="));
      } else {
        fields_[key] += line + ' ';
      }
    }
  }

  int number(const std::string& key) const { return std::stoi(fields_.at(key)); }
  bool has_crc() const { return fields_.at("op_flags").find("24B") != std::string::npos; }
  int qm() const { return number("q_m"); }
  int symbols() const { return number("e") / qm(); }

  /// Written as little-endian words, of which the last may be short.
  std::vector<std::uint8_t> bytes(const std::string& key) const {
    std::vector<std::uint8_t> out;
    std::istringstream words(fields_.at(key));
    for (std::string word; words >> word;) {
      std::size_t length = 0;
      const auto value = std::stoul(word, &length, 16);
      for (std::size_t i = 0; i < (length - 2) / 2; ++i) out.push_back(value >> (8 * i));
    }
    return out;
  }

  Code code() const {
    const auto graph = static_cast<BaseGraph>(number("basegraph"));
    const int z = number("z_c");
    return {graph, has_crc() ? Crc::k24B : Crc::kNone, z, message_columns(graph) * z - number("n_filler")};
  }

 private:
  std::map<std::string, std::string> fields_;
};

/// Combines the named transmissions. Returns whether that gives the message that the last one expects.
bool decodes(const std::vector<std::string>& names) {
  const std::vector<Vector> vectors(names.begin(), names.end());
  const Vector& last = vectors.back();
  std::vector<std::vector<std::int8_t>> planes;
  std::vector<SoftBits> transmissions;
  for (const Vector& vector : vectors) {
    const std::vector<std::uint8_t> input = vector.bytes("input0");
    planes.push_back(
        deinterleave(std::vector<std::int8_t>(input.begin(), input.begin() + last.number("e")), last.qm()));
    transmissions.push_back(
        {planes.back().data(), static_cast<std::size_t>(last.symbols()), vector.number("rv_index")});
  }
  Decoder decoder;
  const DecodeResult result =
      decoder.decode_code_block(last.code(), last.qm(), last.symbols(), transmissions, {.give_up = false});
  const Bytes data = decoder.message().first((last.code().message_bits - crc_bits(last.code().crc)) / 8);
  return result.passed == last.has_crc() && std::ranges::equal(data, last.bytes("output0"));
}

RANPOOL_EVERY_TARGET_SUITE(Dpdk);

TEST_P(Dpdk, EncoderVectorsMatch) {
  if (!exists(folder())) GTEST_SKIP() << "set RANPOOL_DPDK_VECTORS to run this";
  for (const std::string name : {"v11835", "v2342", "v7813", "v8568", "v9503"}) {
    const Vector vector("ldpc_enc_" + name);
    std::vector<std::uint8_t> message = vector.bytes("input0");
    if (vector.has_crc()) {
      const std::uint32_t value = crc(Crc::k24B, message);
      message.resize(message.size() + 3);
      write_crc(Crc::k24B, value, &message[message.size() - 3]);
    }
    ASSERT_EQ(8 * message.size(), vector.code().message_bits) << name;
    std::vector<std::uint64_t> words(vector.qm() * plane_words(vector.symbols()));
    const BitPlanes planes{words.data(), plane_words(vector.symbols())};
    encode_code_block(vector.code(), vector.number("rv_index"), message, vector.qm(), 0, vector.symbols(),
                      planes);

    const std::vector<std::uint8_t> coded = interleave(planes, vector.qm(), vector.symbols());
    EXPECT_EQ(coded, vector.bytes("output0")) << name;
  }
}

TEST_P(Dpdk, DecoderAndHarqVectorsMatch) {
  if (!exists(folder())) GTEST_SKIP() << "set RANPOOL_DPDK_VECTORS to run this";
  for (const std::string name : {"v11835", "v2342_drop", "v7813", "v8480", "v8568", "v9503"}) {
    EXPECT_TRUE(decodes({"ldpc_dec_" + name})) << name;
  }
  EXPECT_TRUE(decodes({"ldpc_dec_HARQ_1_0", "ldpc_dec_HARQ_1_1"}));
  EXPECT_TRUE(decodes({"ldpc_dec_HARQ_1_0", "ldpc_dec_HARQ_1_1", "ldpc_dec_HARQ_1_2"}));
  EXPECT_FALSE(decodes({"ldpc_dec_HARQ_1_1"}));
}

}  // namespace
}  // namespace ranpool::nr
