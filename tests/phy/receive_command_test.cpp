// `ranpool codec receive`, on grids that OCUDU's receiver decodes and through a channel that is not the
// rig's.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <complex>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numbers>
#include <random>

#include "nr/modulation/constellation.h"
#include "phy/tables.h"
#include "phy/transmitter.h"
#include "support/command.h"
#include "support/shake128.h"

namespace ranpool::phy {
namespace {

using testing::HasSubstr;

class ReceiveCommand : public Command {
 protected:
  /// Two echoes that differ by antenna, 300 Hz of offset, and noise.
  std::string through_the_air(std::span<const nr::Complex> grid, int antennas, double amplitude,
                              double snr_db) {
    std::normal_distribution<double> noise(0, amplitude * std::pow(10, -snr_db / 20) / std::numbers::sqrt2);
    const std::size_t row = grid.size() / nr::kGridSymbols;
    std::string file;
    for (int antenna = 0; antenna < antennas; ++antenna) {
      for (std::size_t at = 0; at < grid.size(); ++at) {
        const auto turn = [](double turns) { return std::polar(1.0, 2 * std::numbers::pi * turns); };
        const double hertz = 30e3 * (at % row);
        const std::size_t symbol = at / row;
        const auto channel = (0.9 * turn(-hertz * 100e-9) + 0.44 * turn(0.3 * antenna - hertz * 900e-9)) *
                             turn(0.4 * antenna + 300 * 0.5e-3 * symbol / 14);
        const auto value = amplitude * channel * std::complex<double>(grid[at]);
        for (const double part : {value.real(), value.imag()}) {
          const long sample = std::lround(std::clamp(part + noise(random_), -32768.0, 32767.0));
          file += {static_cast<char>(sample), static_cast<char>(sample >> 8)};
        }
      }
    }
    return file;
  }

  /// At the edges of every identity's range.
  std::string transmission(int rv, int slot, int antennas, double amplitude, double snr_db) {
    nr::PuschPdu pdu = make_pusch({}, slot, 0, {.rb_start = 264, .rb_size = 11, .mcs = 9}).pdu;
    pdu.rnti = 65535;
    pdu.data_scrambling_id = pdu.dmrs_scrambling_id = 1023;
    pdu.rv_index = rv;
    std::vector<nr::Complex> grid(nr::grid_elements(11));
    nr::points_to_values(Transmitter().send(pdu, bytes).points.layer(0), 4, grid.data(), 132);
    return through_the_air(grid, antennas, amplitude, snr_db);
  }

  const std::vector<std::uint8_t> bytes = shake128("1", short_block_bytes(11, 9));
  const std::string block{bytes.begin(), bytes.end()};
  const std::string receive = "codec receive --prbs 11 --mcs 9 --first-prb 264 --rnti 65535 --n-id 1023 ";

 private:
  std::mt19937 random_;
};

TEST_F(ReceiveCommand, DecodesTheReferenceGrids) {
  std::ifstream file(RANPOOL_SOURCE_DIR "/tests/data/pusch_grids.jsonl");
  int tried = 0;
  for (std::string line; std::getline(file, line);) {
    const auto row = nlohmann::json::parse(line);
    if (row["n_id"] != row["dmrs_scrambling_id"] || row["n_scid"] != 0) continue;
    std::vector<nr::Complex> grid;
    for (std::size_t at = 0; at < row["iq"].size(); at += 2)
      grid.push_back(nr::Complex(row["iq"][at], row["iq"][at + 1]) / row["scale"].get<float>());
    write("in", through_the_air(grid, 2, 1000, 40));
    ASSERT_EQ(run(fmt::format("codec receive --prbs {} --mcs {} --first-prb {} --rnti {} --n-id {} "
                              "--antennas 2 --slots {} in out",
                              row["prbs"].dump(), row["mcs"].dump(), row["first_prb"].dump(),
                              row["rnti"].dump(), row["n_id"].dump(), row["slot"].dump())),
              0);
    const auto expected = shake128(row["seed"].dump(), row["tbs"].get<int>() / 8);
    EXPECT_TRUE(read("out") == std::string(expected.begin(), expected.end()));
    ++tried;
  }
  EXPECT_GT(tried, 0);
}

TEST_F(ReceiveCommand, TakesAnyLevelAndAnySnr) {
  for (const int antennas : {1, 4}) {
    for (const auto& [amplitude, snr_db] :
         {std::pair{8.0, 16.0}, {8.0, 200.0}, {12000.0, 14.0}, {12000.0, 200.0}}) {
      write("in", transmission(0, 7, antennas, amplitude, snr_db));
      write("out", "");
      EXPECT_EQ(run(receive + fmt::format("--antennas {} --slots 7 in out", antennas)), 0)
          << amplitude << ", " << snr_db;
      EXPECT_TRUE(read("out") == block);
    }
  }
}

TEST_F(ReceiveCommand, CombinesTransmissionsThatFailAlone) {
  std::string all = transmission(0, 19, 2, 500, -1);
  write("in", all);
  EXPECT_EQ(run(receive + "--antennas 2 --slots 19 in out"), 1);
  all +=
      transmission(2, 29, 2, 5000, -1) + transmission(3, 39, 2, 50, -1) + transmission(1, 1049, 2, 500, -1);
  write("in", all);
  EXPECT_EQ(run(receive + "--antennas 2 --slots 19,29,39,1049 in out"), 0);
  EXPECT_TRUE(read("out") == block);
}

TEST_F(ReceiveCommand, CombinesRepeatsOfOneRedundancyVersion) {
  write("in", transmission(0, 3, 1, 500, 7.5) + transmission(0, 13, 1, 500, 7.5) +
                  transmission(0, 23, 1, 500, 7.5));
  EXPECT_EQ(run(receive + "--slots 3,13,23 in out"), 1);
  EXPECT_EQ(run(receive + "--slots 3,13,23 --rv 0,0,0 in out"), 0);
  EXPECT_TRUE(read("out") == block);
}

TEST_F(ReceiveCommand, NamesWhatIsWrong) {
  write("in", std::string(4 * nr::grid_elements(11), 0));
  EXPECT_EQ(run(receive + "--slots 0 in out"), 1);
  for (const auto& [arguments, cause] :
       {std::pair{receive + "--antennas 2 --slots 0 in out", "need 14784"},
        {receive + "--antennas 3 --slots 0 in out", "--antennas"},
        {receive + "--slots 0,1,2,3,4 in out", "the most is 4"},
        {receive + "--slots 0 --rv 0,0 in out", "--rv names 2"},
        {receive + "--slots 0 --rv 4 in out", "--rv"},
        {receive + "--slots -1 in out", "--slots"},
        {receive + "--slots 0 absent out", "cannot read absent"},
        {"codec receive --prbs 11 --mcs 9 --first-prb 265 --rnti 1 --n-id 1 --slots 0 in out", "275 PRBs"}}) {
    EXPECT_EQ(run(arguments), 2) << arguments;
    EXPECT_THAT(read("printed"), HasSubstr(cause));
  }
}

}  // namespace
}  // namespace ranpool::phy
