#include <fstream>
#include <nlohmann/json.hpp>

#include "nr/coding/decoder.h"
#include "nr/modulation/constellation.h"
#include "nr/modulation/demapper.h"
#include "nr/modulation/mapper.h"
#include "support/every_target.h"
#include "support/shake128.h"

namespace ranpool::nr {
namespace {

/// A noise-free grid that OCUDU's receiver decodes.
struct ReferenceGrid {
  Placement placement;
  TransportFormat format;
  std::vector<std::uint8_t> block;
  float scale = 0;
  std::vector<Iq> samples;
};

std::vector<ReferenceGrid> reference_grids() {
  std::vector<ReferenceGrid> grids;
  std::ifstream file(RANPOOL_SOURCE_DIR "/tests/data/pusch_grids.jsonl");
  for (std::string line; std::getline(file, line);) {
    const auto row = nlohmann::json::parse(line);
    ReferenceGrid& grid = grids.emplace_back();
    grid.placement = {row["rnti"],      row["n_id"], row["dmrs_scrambling_id"], row["n_scid"], row["slot"],
                      row["first_prb"], row["prbs"]};
    grid.format = make_format(kMcsTable.at(row["mcs"]), row["prbs"]);
    grid.block = shake128(row["seed"].dump(), row["tbs"].get<int>() / 8);
    grid.scale = row["scale"];
    for (std::size_t at = 0; at < row["iq"].size(); at += 2)
      grid.samples.push_back({row["iq"][at], row["iq"][at + 1]});
  }
  EXPECT_EQ(grids.size(), 6);
  return grids;
}

RANPOOL_EVERY_TARGET_SUITE(ReferenceGrids);

TEST_P(ReferenceGrids, TheTransmitterMakesEverySample) {
  Mapper mapper;
  for (const ReferenceGrid& grid : reference_grids()) {
    const auto points = mapper.map(grid.placement, grid.format, 0, grid.block);
    std::vector<Complex> values(points.size(), 9);
    points_to_values(points, grid.format.qm, values.data(), grid.placement.subcarriers());
    std::vector<Iq> samples;
    samples.reserve(values.size());
    for (const Complex value : values) {
      samples.push_back({static_cast<std::int16_t>(std::lround(grid.scale * value.real())),
                         static_cast<std::int16_t>(std::lround(grid.scale * value.imag()))});
    }
    EXPECT_TRUE(samples == grid.samples) << grid.placement.prbs << " PRBs";

    std::vector<Point> decided(points.size());
    values_to_points(values.data(), grid.placement.subcarriers(), grid.format.qm, decided);
    EXPECT_TRUE(std::ranges::equal(decided, points));
  }
}

TEST_P(ReferenceGrids, TheReceiverDecodesThem) {
  Estimator estimator;
  Demapper demapper;
  Decoder decoder;
  for (const ReferenceGrid& grid : reference_grids()) {
    const int row = grid.placement.subcarriers();
    const TransportFormat& format = grid.format;
    AlignedVector<std::uint8_t> memory(Equaliser::bytes(grid.placement.prbs, 1));
    std::vector<Iq> data = grid.samples;
    data.resize(data.size() + kPadding);
    const PilotSymbols pilots = {&data[2 * row], &data[11 * row]};
    const Equaliser& equaliser =
        estimator.estimate(grid.placement, format.qm, {&pilots, 1}, 0, memory.data());
    ASSERT_EQ(equaliser.gain_shift, 0);
    data.erase(data.begin() + 11 * row, data.begin() + 12 * row);
    data.erase(data.begin() + 2 * row, data.begin() + 3 * row);

    const std::size_t stride = format.symbols + kPadding;
    std::vector<std::int8_t> planes(format.qm * stride);
    demapper.demap(grid.placement, format.qm, equaliser, {0, format.symbols, data.data()}, planes.data(),
                   stride);
    std::vector<std::uint8_t> block(format.decoded_bytes());
    for (int code_block = 0; code_block < format.code_blocks; ++code_block) {
      const SoftBits soft{&planes[format.first_symbol(code_block)], stride, 0};
      EXPECT_TRUE(decoder.decode(format, code_block, {&soft, 1}, {}, block).passed);
    }
    block.resize(format.bytes);
    EXPECT_EQ(block, grid.block);
  }
}

}  // namespace
}  // namespace ranpool::nr
