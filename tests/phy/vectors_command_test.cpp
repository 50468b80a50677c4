// `ranpool codec vectors`, on vectors from outside transmitters.

#include <gmock/gmock.h>
#include <openssl/sha.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "nr/simd/vector_target.h"
#include "phy/vectors/base64.h"
#include "support/command.h"

namespace ranpool::phy {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kFile = RANPOOL_SOURCE_DIR "/tests/data/standard_vectors.jsonl";

std::vector<json> json_lines(std::istream&& text) {
  std::vector<json> lines;
  for (std::string line; std::getline(text, line);) {
    if (line.starts_with('{')) lines.push_back(json::parse(line));
  }
  return lines;
}

std::vector<std::uint8_t> bytes_of(const json& text) { return from_base64(text.get<std::string>()).value(); }

std::string sha256(Bytes bytes) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(bytes.data(), bytes.size(), digest.data());
  std::string text;
  for (const std::uint8_t byte : digest) text += fmt::format("{:02x}", byte);
  return text;
}

int greatest_difference(Bytes a, Bytes b) {
  if (a.size() != b.size()) return INT16_MAX;
  int most = 0;
  for (std::size_t at = 0; at < a.size(); at += 2)
    most = std::max(most,
                    std::abs(static_cast<std::int16_t>(a[at] + 256 * a[at + 1] - b[at] - 256 * b[at + 1])));
  return most;
}

class VectorsCommand : public Command {
 protected:
  std::vector<json> answers() const { return json_lines(std::istringstream(read("printed"))); }
  json vector(std::string_view id) const {
    return *std::ranges::find_if(vectors,
                                 [&](const json& own) { return own["id"].get<std::string>() == id; });
  }

  const std::vector<json> vectors = json_lines(std::ifstream(kFile));
};

TEST_F(VectorsCommand, AnswersEveryVectorOnEveryTarget) {
  ASSERT_EQ(vectors.size(), 22);
  for (const std::string& target : nr::vector_targets()) {
    ASSERT_EQ(run(fmt::format("codec vectors --iq --vectors {} '{}'", target, kFile)), 0);
    const std::vector<json> got = answers();
    ASSERT_EQ(got.size(), vectors.size());
    for (std::size_t at = 0; at < got.size(); ++at) {
      SCOPED_TRACE(vectors[at]["id"].dump() + " on " + target);
      const json& sent = vectors[at]["transmissions"];
      if (vectors[at]["channel"] == "pdsch") {
        EXPECT_EQ(sha256(bytes_of(got[at].at("levels"))), sent[0]["levels_sha256"].get<std::string>());
        // Their maker keeps 8 bits of each sample.
        if (sent[0].contains("iq")) {
          EXPECT_LE(greatest_difference(bytes_of(got[at].at("iq")), bytes_of(sent[0]["iq"])), 64);
        }
        continue;
      }
      ASSERT_EQ(got[at].at("blocks").size(), sent.size());
      for (std::size_t index = 0; index < sent.size(); ++index) {
        const json& block = got[at]["blocks"][index];
        EXPECT_TRUE(block.is_null() ? sent[index]["expect"] != "pass"
                                    : sent[index]["expect"] != "fail" && block == vectors[at]["payload"]);
      }
    }
  }
}

TEST_F(VectorsCommand, ABadVectorNamesItsKeyAndHarmsNoOther) {
  struct Case {
    std::string id;
    std::string pointer;
    json value;
    std::string error;
  };
  const std::string good = vector("pusch-srsue-msg3").dump() + "\n";
  for (const Case& bad : std::vector<Case>{
           {"pusch-ack1", "/channel", "pucch", "channel must be pusch or pdsch"},
           {"pusch-ack1", "/transmissions", json::array(), "transmissions must have a list of 1 to 16"},
           {"pusch-ack1", "/transmissions/0/qm", 5, "transmission 1: qm must be 2, 4, 6 or 8"},
           {"pusch-ack1", "/transmissions/0/rv", "2", "rv must be a number"},
           {"pusch-ack1", "/transmissions/0/slot", 1.5, "slot must be a whole number"},
           {"pusch-ack1", "/transmissions/0/rnti", nullptr, "rnti is missing"},
           {"pusch-ack1", "/transmissions/0/scs_khz", 60, "scs_khz must be 15 or 30"},
           {"pusch-ack1", "/transmissions/0/base_graph", 257, "base_graph must be 1 or 2"},
           {"pusch-ack1", "/transmissions/0/dmrs_symbols/0", 32, "dmrs_symbols must be 0 to 13"},
           {"pusch-ack1", "/transmissions/0/uci/g_ack", 84, "g_ack_reserved must hold"},
           {"pusch-ack1", "/transmissions/0/g_sch", 2840, "g_sch must be 2880"},
           {"pusch-ack1", "/transmissions/0/antennas", 2, "iq must have 6720 bytes, not 3360"},
           {"pusch-ack1", "/transmissions/0/iq", "a=b!", "iq must be text in base64"},
           {"pusch-retx-lbrm", "/transmissions/1/lbrm_bytes", 0,
            "transmission 2: lbrm_bytes must be the same"},
           {"pdsch-3-layers", "/payload", "AAAA", "payload must have 1024 bytes, not 3"},
           {"pdsch-3-layers", "/transmissions/0/crbs/0/0", 270, "crbs must be runs"},
           {"pdsch-3-layers",
            "/transmissions/0/dmrs_ports",
            {0, 1},
            "dmrs_ports must have one for each layer"},
           {"pdsch-3-layers",
            "/transmissions/0/precoding/3",
            {{1, 0}},
            "a port of precoding must have a list of 3"}}) {
    json changed = vector(bad.id);
    changed[json::json_pointer(bad.pointer)] = bad.value;
    write("in", fmt::format("{0}{1}\n{0}", good, changed.dump()));
    EXPECT_EQ(run("codec vectors in"), 2) << bad.error;
    EXPECT_THAT(read("printed"), HasSubstr("in, line 2: "));
    const std::vector<json> got = answers();
    ASSERT_EQ(got.size(), 3);
    EXPECT_THAT(got[1].value("error", ""), HasSubstr(bad.error));
    EXPECT_EQ(got[2].at("blocks")[0], vector("pusch-srsue-msg3")["payload"]);
  }
}

TEST_F(VectorsCommand, ReadsAFileAsWindowsSavesIt) {
  const std::string line = vector("pusch-srsue-msg3").dump();
  write("in", fmt::format("\xEF\xBB\xBF{0}\r\n\r\n{0}", line));
  EXPECT_EQ(run("codec vectors in"), 0);
  EXPECT_EQ(answers(),
            std::vector(2, json{{"blocks", json::array({vector("pusch-srsue-msg3")["payload"]})}}));
}

TEST_F(VectorsCommand, RefusesWhatIsNoFileOfVectors) {
  write("empty", "\n");
  write("text", "vectors\n");
  write("deep", std::string(100'000, '[') + std::string(100'000, ']'));
  write("long", std::string((32 << 20) + 1, ' '));
  for (const auto& [file, error] : {std::pair{"absent", "cannot read absent"},
                                    {".", "cannot read ."},
                                    {"empty", "has no vectors"},
                                    {"text", "line 1: it is not one JSON object"},
                                    {"deep", "line 1: it is not one JSON object"},
                                    {"long", "line 1: it is longer than 32 MiB"}}) {
    EXPECT_EQ(run(fmt::format("codec vectors {}", file)), 2) << file;
    EXPECT_THAT(read("printed"), HasSubstr(error));
  }
}

}  // namespace
}  // namespace ranpool::phy
