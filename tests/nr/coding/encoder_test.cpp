#include "nr/coding/encoder.h"

#include "nr/coding/block_codec.h"
#include "nr/coding/circular_buffer.h"
#include "nr/coding/crc.h"
#include "support/awgn_link.h"
#include "support/every_target.h"

namespace ranpool::nr {
namespace {

int bit_of(std::span<const std::uint64_t> words, int at) {
  return static_cast<int>(words[at / 64] >> at % 64 & 1);
}

/// The first `bits` of a redundancy version, in one plane.
std::vector<std::uint64_t> sent_bits(const Code& code, int rv, Bytes message, int bits) {
  std::vector<std::uint64_t> words(plane_words(bits));
  encode_code_block(code, rv, message, 1, 0, bits, {words.data(), words.size()});
  return words;
}

/// How many checks of the standard's matrix fail, or -1 if the word does not start with the message.
int failed_checks(const Code& code, Bytes message) {
  const CircularBuffer buffer(code);
  const auto sent = sent_bits(code, 0, message, buffer.end() - buffer.begin());
  const auto message_bit = [&](int at) { return message[at / 8] >> (7 - at % 8) & 1; };
  for (int at = buffer.begin(); at < code.message_bits; ++at) {
    if (bit_of(sent, at - buffer.begin()) != message_bit(at)) return -1;
  }
  const int first_parity = message_columns(code.graph);
  const auto bit = [&](int column, int index) {
    if (column >= first_parity)
      return bit_of(sent, buffer.parity(column - first_parity) + index - buffer.begin());
    const int at = column * code.z + index;
    return at < code.message_bits ? message_bit(at) : 0;
  };
  int failed = 0;
  for (int row = 0; row < row_count(code.graph); ++row) {
    for (int check = 0; check < code.z; ++check) {
      int sum = row < kCoreRows ? 0 : bit(first_parity + row, check);
      for (const Edge edge : lifted_graph(code).row(row))
        sum ^= bit(edge.column, (check + edge.shift) % code.z);
      failed += sum;
    }
  }
  return failed;
}

RANPOOL_EVERY_TARGET_SUITE(Encoding);

TEST_P(Encoding, EveryCheckHoldsOnBothGraphsAtEveryLiftingSize) {
  Random random(1);
  for (int z = 2; z <= kMaxLiftingSize; ++z) {
    if (lifting_set(z) < 0) continue;
    for (const BaseGraph graph : {BaseGraph::k1, BaseGraph::k2}) {
      for (const int filler_columns : {0, 3}) {
        const Code code{graph, Crc::kNone, z, (message_columns(graph) - filler_columns) * z / 8 * 8};
        EXPECT_EQ(failed_checks(code, random_bytes(code.message_bits / 8, random)), 0)
            << "graph " << static_cast<int>(graph) << ", Z " << z << ", filler " << filler_columns;
      }
    }
  }
}

TEST_P(Encoding, ARedundancyVersionIsItsPartOfTheWholeWord) {
  Random random(2);
  for (const int z : {15, 64, 120, 240, 352, 384}) {
    const Code code{BaseGraph::k1, Crc::kNone, z, 21 * z / 8 * 8};
    const CircularBuffer buffer(code);
    const int length = buffer.end() - buffer.begin();
    const auto message = random_bytes(code.message_bits / 8, random);
    const auto whole = sent_bits(code, 0, message, length);
    for (int rv = 0; rv < 4; ++rv) {
      for (const int bits : {5 * z + 3, 24 * z + 1, 70 * z}) {
        const auto part = sent_bits(code, rv, message, bits);
        int wrong = 0;
        for (int at = 0; at < bits; ++at)
          wrong += bit_of(part, at) ^ bit_of(whole, (buffer.start(rv) - buffer.begin() + at) % length);
        EXPECT_EQ(wrong, 0) << "Z " << z << ", rv " << rv << ", bits " << bits;
      }
    }
  }
}

TEST_P(Encoding, ABlockIsItsCodeBlocksOneAfterTheOther) {
  Random random(3);
  for (int trial = 0; trial < 56; ++trial) {
    const TransportFormat format = make_format(kMcsTable[trial % kMcsTable.size()], 1 + trial * 37 % 50);
    const int rv = trial / 3 % 4;
    const auto block = random_bytes(format.bytes, random);
    auto checked = block;
    checked.resize(format.decoded_bytes());
    write_crc(format.crc, crc(format.crc, block), &checked[format.bytes]);

    const std::size_t stride = plane_words(format.symbols);
    std::vector<std::uint64_t> words(format.qm * stride, ~std::uint64_t{0});
    const std::size_t segment = format.segment_bytes();
    for (int index = 0; index < format.code_blocks; ++index) {
      encode_code_block(format.code, rv, Bytes(checked).subspan(index * segment, segment), format.qm,
                        format.first_symbol(index), format.symbols_of(index), {words.data(), stride});
    }
    EXPECT_EQ(encode_block(format, rv, block), interleave({words.data(), stride}, format.qm, format.symbols))
        << trial;
  }
}

}  // namespace
}  // namespace ranpool::nr
