// One or two HARQ-ACK bits overwrite data, which the receiver takes for erased.
#include <gtest/gtest.h>

#include "nr/coding/circular_buffer.h"
#include "support/misread_link.h"

namespace ranpool {
namespace {

/// The passes that belief propagation needs to find the message, with no noise and no limit. Nothing if it
/// gets stuck.
std::optional<int> passes_to_fill(const nr::Code& code, const std::vector<bool>& heard) {
  const int parity = nr::message_columns(code.graph) * code.z;
  std::vector<bool> known(parity + nr::row_count(code.graph) * code.z, true);
  std::copy_n(heard.begin(), code.message_bits, known.begin());
  std::copy_n(heard.begin() + code.message_bits, known.size() - parity, known.begin() + parity);
  for (int passes = 1;; ++passes) {
    const std::vector<bool> before = known;
    for (int row = 0; row < nr::row_count(code.graph); ++row) {
      for (int check = 0; check < code.z; ++check) {
        if (row >= nr::kCoreRows && !known[parity + row * code.z + check]) continue;
        std::vector<int> unknown;
        for (const nr::Edge edge : nr::lifted_graph(code).row(row)) {
          const int bit = edge.column * code.z + (check + edge.shift) % code.z;
          if (!known[bit]) unknown.push_back(bit);
        }
        if (unknown.size() == 1) known[unknown[0]] = true;
      }
    }
    if (std::all_of(known.begin(), known.begin() + parity, std::identity())) return passes;
    if (known == before) return std::nullopt;
  }
}

/// The most of any code block.
std::optional<int> passes_to_fill(const nr::PuschPdu& pdu) {
  std::vector<nr::UciMap::Position> memory(2 * pdu.elements());
  const nr::UciMap uci(pdu, memory.data());
  const nr::TransportFormat format = nr::make_format(pdu);
  const nr::CircularBuffer buffer(format.code);
  int most = 0;
  for (int block = 0; block < format.code_blocks; ++block) {
    std::vector<bool> heard(nr::CircularBuffer::kMaxEnd);
    const int symbols = format.symbols_of(block);
    buffer.walk(buffer.start(0), format.qm * symbols, [&](int position, int done, int count) {
      for (int at = 0; at < count; ++at) {
        if (!std::ranges::binary_search(uci.punctured(),
                                        (format.first_symbol(block) + (done + at) % symbols) / format.layers))
          heard[position + at] = true;
      }
    });
    const std::optional<int> passes = passes_to_fill(format.code, heard);
    if (!passes) return std::nullopt;
    most = std::max(most, *passes);
  }
  return most;
}

TEST(Punctured, CleanBlocksPassUnlessTooMuchIsErased) {
  MisreadLink link(1);
  for (int sent = 0; sent < 1500;) {
    nr::PuschPdu pdu = link.draw_pdu(8);
    const int bits = 8 * pdu.nr_of_layers * link.draw(1, 12 * pdu.rb_size);
    pdu.uci = {2, bits, bits, 0, 0};
    if (nr::find_fault(pdu, pdu.nr_of_layers) || pdu.rb_size > 40) continue;
    // Half of the decoder's limit. It gives a slow first transmission up early.
    if (const std::optional<int> passes = passes_to_fill(pdu); !passes || *passes > 4) continue;
    ++sent;
    const MisreadLink::Transmission first{pdu, pdu.uci};
    const auto fate = link.send(link.draw_block(pdu, MisreadLink::Content::kRandom), {&first, 1}, 45, false);
    EXPECT_EQ(fate, MisreadLink::Fate::kRight) << sent;
  }
}

}  // namespace
}  // namespace ranpool
