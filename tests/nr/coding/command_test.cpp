#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "nr/coding/block_codec.h"
#include "support/awgn_link.h"
#include "support/command.h"

namespace ranpool::nr {
namespace {

using testing::HasSubstr;

class CodecCommand : public Command {
 protected:
  /// The file "coded" as soft bits: `scale` times BPSK with noise of deviation `sigma`.
  std::string soft_bits(double scale, double sigma) {
    std::string soft;
    std::normal_distribution<double> noise;
    for (const char byte : read("coded")) {
      for (int bit = 7; bit >= 0; --bit) {
        const double value = ((byte >> bit & 1) != 0 ? -1 : 1) + sigma * noise(random);
        soft.push_back(static_cast<char>(std::lround(std::clamp(scale * value, -128.0, 127.0))));
      }
    }
    return soft;
  }

  Random random{1};
  const std::vector<std::uint8_t> bytes = random_bytes(1057, random);
  const std::string block{bytes.begin(), bytes.end()};
  const std::string encode = "codec encode --rate 658 --qm 4 --coded-bits 13200 ";
  const std::string decode = "codec decode --rate 658 --qm 4 --coded-bits 13200 --tbs 8456 ";
};

TEST_F(CodecCommand, DecodesWhatItEncodesAtAnyLlrScale) {
  write("block", block);
  ASSERT_EQ(run(encode + "--rv 0 block coded"), 0);
  for (const auto& [scale, sigma] :
       {std::pair{1.0, 0.0}, {128.0, 0.0}, {3.0, 0.66}, {50.0, 0.66}, {300.0, 0.45}}) {
    write("soft", soft_bits(scale, sigma));
    write("out", "");
    EXPECT_EQ(run(decode + "--rv 0 soft out"), 0) << scale;
    EXPECT_TRUE(read("out") == block) << scale;
  }
}

TEST_F(CodecCommand, CombinesTransmissionsThatFailAlone) {
  write("block", block);
  ASSERT_EQ(run(encode + "--rv 0 block coded"), 0);
  const std::string first = soft_bits(20, 0.95);
  write("soft", first);
  EXPECT_EQ(run(decode + "--rv 0 soft out"), 1);
  ASSERT_EQ(run(encode + "--rv 2 --vectors portable block coded"), 0);
  write("soft", first + soft_bits(20, 0.95));
  EXPECT_EQ(run(decode + "--max-iterations 1 --rv 0,2 soft out"), 1);
  EXPECT_EQ(run(decode + "--rv 0,2 soft out"), 0);
  EXPECT_TRUE(read("out") == block);
}

TEST_F(CodecCommand, HardBitsAreRefusedAndABlockOfZerosIsNot) {
  write("block", block);
  ASSERT_EQ(run(encode + "--rv 0 block coded"), 0);
  for (const char zero : {'\0', '0'}) {
    std::string hard = soft_bits(1, 0);
    for (char& bit : hard) bit = static_cast<char>(bit == 1 ? zero : zero + 1);
    write("hard", hard);
    EXPECT_EQ(run(decode + "--rv 0 hard out"), 2);
    EXPECT_THAT(read("printed"), HasSubstr("no value in hard is negative"));
  }
  const std::string zeros(block.size(), 0);
  write("block", zeros);
  ASSERT_EQ(run(encode + "--rv 0 block coded"), 0);
  for (const double sigma : {0.0, 0.1}) {
    write("soft", soft_bits(32, sigma));
    write("out", "");
    EXPECT_EQ(run(decode + "--rv 0 soft out"), 0);
    EXPECT_TRUE(read("out") == zeros);
  }
}

TEST_F(CodecCommand, SilenceFailsAndBadInputIsNamed) {
  write("silence", std::string(13200, 0));
  write("empty", "");
  EXPECT_EQ(run(decode + "--rv 0 silence out"), 1);
  for (const auto& [arguments, cause] : std::vector<std::pair<std::string, std::string>>{
           {decode + "--rv 0,2 silence out", "need 26400"},
           {decode + "--rv 4 silence out", "--rv"},
           {decode + "missing out", "cannot read missing"},
           {encode + "empty out", "is empty"},
           {encode + "--vectors mmx silence out", "no vector target 'mmx'"},
           {"bench decode --bg 1 --z 100 --coded-bits 3000 --iterations 6", "not a lifting size"}}) {
    EXPECT_EQ(run(arguments), 2) << arguments;
    EXPECT_THAT(read("printed"), HasSubstr(cause));
  }
}

TEST_F(CodecCommand, BenchRunsEveryIterationAndChecksItsAnswers) {
  ASSERT_EQ(
      run("bench decode --bg 2 --z 64 --coded-bits 960 --iterations 6 --seconds 0.01 --vectors portable"), 0);
  const auto result = nlohmann::json::parse(read("printed"));
  EXPECT_EQ(result["iterations"], 6);
  EXPECT_EQ(result["vectors"], "portable");
  EXPECT_EQ(result["blocks_correct"], result["blocks"]);
  EXPECT_NEAR(result["info_mbps"].get<double>() * result["us_per_block"].get<double>(), 640, 64);
}

}  // namespace
}  // namespace ranpool::nr
