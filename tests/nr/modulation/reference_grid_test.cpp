#include <fstream>
#include <nlohmann/json.hpp>

#include "nr/coding/decoder.h"
#include "nr/modulation/constellation.h"
#include "nr/modulation/mapper.h"
#include "nr/modulation/pusch_receiver.h"
#include "nr/modulation/scrambler.h"
#include "support/every_target.h"
#include "support/plain_samples.h"
#include "support/shake128.h"

namespace ranpool::nr {
namespace {

/// A noise-free grid that OCUDU's receiver decodes.
struct ReferenceGrid {
  PuschPdu pdu;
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
    grid.format = make_format(kMcsTable.at(row["mcs"]), row["prbs"]);
    grid.pdu.slot = row["slot"];
    grid.pdu.rnti = row["rnti"];
    grid.pdu.data_scrambling_id = row["n_id"];
    grid.pdu.dmrs_scrambling_id = row["dmrs_scrambling_id"];
    grid.pdu.scid = row["n_scid"];
    grid.pdu.qam_mod_order = grid.format.qm;
    grid.pdu.rb_start = row["first_prb"];
    grid.pdu.rb_size = row["prbs"];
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
  Scrambler scrambler;
  Mapper mapper;
  for (const ReferenceGrid& grid : reference_grids()) {
    const auto points =
        mapper.map(as_pdsch(grid.pdu), scrambler.encode(grid.pdu, grid.format, grid.block)).layer(0);
    std::vector<Complex> values(points.size(), 9);
    points_to_values(points, grid.format.qm, values.data(), grid.pdu.subcarriers());
    std::vector<Iq> samples;
    samples.reserve(values.size());
    for (const Complex value : values) {
      samples.push_back({static_cast<std::int16_t>(std::lround(grid.scale * value.real())),
                         static_cast<std::int16_t>(std::lround(grid.scale * value.imag()))});
    }
    EXPECT_TRUE(samples == grid.samples) << grid.pdu.rb_size << " PRBs";

    std::vector<Point> decided(points.size());
    values_to_points(values.data(), grid.pdu.subcarriers(), grid.format.qm, decided);
    EXPECT_TRUE(std::ranges::equal(decided, points));
  }
}

TEST_P(ReferenceGrids, TheReceiverDecodesThem) {
  PuschReceiver receiver({});
  BuiltInDecoder decoder;
  for (const ReferenceGrid& grid : reference_grids()) {
    const TransportFormat& format = grid.format;
    AlignedVector<std::uint8_t> memory(Equaliser::bytes(grid.pdu, 1));
    const PlainSamples samples(grid.samples, 1);
    const Equaliser& equaliser = receiver.estimate(grid.pdu, samples, memory.data());
    ASSERT_EQ(equaliser.gain_shift, 0);
    std::vector<std::uint8_t> block(format.decoded_bytes());
    for (int code_block = 0; code_block < format.code_blocks; ++code_block) {
      const PuschReception reception{&equaliser, &format, &samples};
      EXPECT_TRUE(receiver.decode({&reception, 1}, code_block, decoder, {}, block).passed);
    }
    block.resize(format.bytes);
    EXPECT_EQ(block, grid.block);
  }
}

}  // namespace
}  // namespace ranpool::nr
