#include "phy/vectors/player.h"

#include <nlohmann/json.hpp>

#include "phy/compressed_grid.h"
#include "phy/uplink_compression.h"
#include "phy/vectors/base64.h"

namespace ranpool::phy {
namespace {

/// A server's scratch memory is not cleared either. These bytes make floats that are not numbers.
constexpr std::uint8_t kGarbage = 0xFF;

/// A transmission as a server keeps it.
struct Held {
  Held(const PuschTransmission& sent, int width, nr::PuschReceiver& receiver)
      : bytes(sample_bytes(sent.antennas, sent.pdu.rb_size, width, sent.pdu.nr_of_symbols) + kReadPadding),
        memory(nr::Equaliser::bytes(sent.pdu, sent.antennas), kGarbage),
        grid(bytes.data(), width, sent.pdu, sent.antennas),
        format(nr::make_format(sent.pdu)) {
    compress_allocated(sent.pdu, sent.samples, width, std::span(bytes).first(bytes.size() - kReadPadding));
    equaliser = &receiver.estimate(sent.pdu, grid, memory.data());
  }

  std::vector<std::uint8_t> bytes;
  nr::AlignedVector<std::uint8_t> memory;
  CompressedGrid grid;
  nr::TransportFormat format;
  const nr::Equaliser* equaliser;
};

template <class Element>
std::string grid_text(const std::vector<Element>& grid) {
  return to_base64({reinterpret_cast<const std::uint8_t*>(grid.data()), grid.size() * sizeof(Element)});
}

}  // namespace

std::vector<VectorPlayer::Block> VectorPlayer::receive(const PuschVector& transmissions) {
  const nr::TransportFormat format = nr::make_format(transmissions.front().pdu);
  std::vector<std::uint8_t> block(format.decoded_bytes());
  std::vector<Held> held;
  held.reserve(transmissions.size());
  std::vector<nr::PuschReception> receptions;
  std::vector<Block> blocks;
  // As in a server, the first code block to fail ends the attempt, and those that passed are kept.
  int passed = 0;
  for (const PuschTransmission& sent : transmissions) {
    const Held& own = held.emplace_back(sent, options_.width, receiver_);
    receptions.push_back({own.equaliser, &own.format, &own.grid});
    while (passed < format.code_blocks &&
           receiver_.decode(receptions, passed, decoder_, options_.decoding, block, options_.has_longer_check)
               .passed)
      ++passed;
    if (passed == format.code_blocks && !nr::PuschReceiver::block_passes(format, block)) passed = 0;
    blocks.emplace_back();
    if (passed == format.code_blocks) blocks.back().emplace(block.begin(), block.begin() + format.bytes);
  }
  return blocks;
}

VectorPlayer::Sent VectorPlayer::transmit(const PdschVector& vector) {
  const nr::PdschPdu& pdu = vector.pdu;
  const nr::TransportFormat format = nr::make_format(pdu);
  const nr::PointGrid points = mapper_.map(pdu, scrambler_.encode(pdu, format, vector.payload));
  Sent sent;
  sent.levels.resize(pdu.nr_of_layers * points.elements + nr::kPadding);
  nr::points_to_levels(pdu, points, sent.levels.data());
  if (vector.precoding) {
    sent.samples.resize(vector.precoding->ports * points.elements + nr::kPadding);
    nr::precode(pdu, *vector.precoding, points, sent.samples.data());
    sent.samples.resize(sent.samples.size() - nr::kPadding);
  }
  sent.levels.resize(sent.levels.size() - nr::kPadding);
  return sent;
}

std::string VectorPlayer::answer(const TestVector& vector, bool with_samples) {
  nlohmann::json answer;
  if (const auto* pusch = std::get_if<PuschVector>(&vector)) {
    for (const Block& block : receive(*pusch))
      answer["blocks"].push_back(block ? nlohmann::json(to_base64(*block)) : nlohmann::json());
  } else {
    const Sent sent = transmit(std::get<PdschVector>(vector));
    answer["levels"] = grid_text(sent.levels);
    if (with_samples && !sent.samples.empty()) answer["iq"] = grid_text(sent.samples);
  }
  return answer.dump();
}

}  // namespace ranpool::phy
