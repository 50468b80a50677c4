#include "nr/coding/decoder.h"

#include <algorithm>
#include <cstring>

#include "nr/coding/crc.h"
#include "nr/coding/schedule.h"
#include "nr/coding/workspace.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/coding/decoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/coding/layers-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// Writes whole vectors.
void copy_soft_bits(const std::int8_t* from, int count, std::int8_t* to) {
  for (int at = 0; at < count; at += kLanes) hn::StoreU(hn::LoadU(kSoft, from + at), kSoft, to + at);
}

void add_soft_bits(const std::int8_t* from, int count, std::int8_t* to) {
  for (int at = 0; at < count; at += kLanes) {
    const Soft more =
        hn::IfThenElseZero(hn::FirstN(kSoft, std::min(kLanes, count - at)), hn::LoadU(kSoft, from + at));
    hn::StoreU(hn::SaturatedAdd(hn::LoadU(kSoft, to + at), more), kSoft, to + at);
  }
}

/// Rate recovery: sums the transmissions by position. Returns the rows that they reach, and leaves the parity
/// of later rows as garbage.
std::uint64_t combine(const Code& code, int qm, int symbols, std::span<const SoftBits> transmissions,
                      std::int8_t* received) {
  const CircularBuffer buffer(code);
  const int bits = qm * symbols;
  std::uint64_t rows = buffer.rows_used(0, 0);
  for (const SoftBits& transmission : transmissions) rows |= buffer.rows_used(transmission.rv, bits);
  const int end = buffer.parity(std::bit_width(rows));

  // The usual first transmission lands on nothing, and is copied.
  int filled = 0;
  if (!transmissions.empty() && transmissions[0].rv == 0 && buffer.begin() + bits <= buffer.end()) {
    std::memset(received, 0, buffer.begin());
    filled = buffer.begin();
    for (int j = 0; j < qm; ++j, filled += symbols) {
      copy_soft_bits(transmissions[0].planes + j * transmissions[0].stride, symbols, received + filled);
    }
    transmissions = transmissions.subspan(1);
  }
  std::memset(received + filled, 0, end - filled);

  for (const SoftBits& transmission : transmissions) {
    int position = buffer.start(transmission.rv);
    for (int j = 0; j < qm; ++j) {
      const std::int8_t* plane = transmission.planes + j * transmission.stride;
      position = buffer.walk(position, symbols, [&](int to, int done, int count) HWY_ATTR {
        add_soft_bits(plane + done, count, received + to);
      });
    }
  }
  return rows;
}

/// Packs the signs of `workspace.soft_message`. Returns false if they are all 0 only for lack of evidence,
/// for that word would pass every check and CRC.
bool decide(int bits, Decoder::Workspace& workspace) {
  alignas(16) static constexpr std::int8_t kFirstHighest[16] = {7,  6,  5,  4,  3,  2,  1, 0,
                                                                15, 14, 13, 12, 11, 10, 9, 8};
  const Soft first_highest = hn::LoadDup128(kSoft, kFirstHighest);
  const std::int8_t* soft = workspace.soft_message.data();
  std::uint8_t* message = workspace.message.data();
  for (int at = 0; at < bits; at += kLanes) {
    const std::uint64_t signs = sign_bits(hn::TableLookupBytes(hn::Load(kSoft, soft + at), first_highest));
    std::memcpy(message + static_cast<unsigned>(at) / 8, &signs, kLanes / 8);
  }
  return std::any_of(message, message + bits / 8, std::identity()) || std::memchr(soft, 0, bits) == nullptr;
}

template <class Columns>
DecodeResult iterate(const Code& code, const Schedule& schedule, const DecodeOptions& options,
                     Decoder::Workspace& workspace) {
  Layers<Columns> layers(code, workspace);
  DecodeResult result{.layers = static_cast<int>(schedule.rows().size())};
  for (bool last = false; !last && !result.passed;) {
    const int failed = layers.iterate(schedule.rows(), result.iterations == 0);
    last = ++result.iterations >= options.max_iterations;
    if (!last && !options.stop_early) continue;
    layers.gather_message();
    const Bytes message(workspace.message.data(), workspace.message_bytes);
    result.passed = decide(code.message_bits, workspace) &&
                    (code.crc == Crc::kNone ? failed == 0 : nr::crc(code.crc, message) == 0);
  }
  return result;
}

}  // namespace

DecodeResult run_decoder(const Code& code, int qm, int symbols, std::span<const SoftBits> transmissions,
                         const DecodeOptions& options, Decoder::Workspace& workspace) {
  const Schedule schedule(code.graph, combine(code, qm, symbols, transmissions, workspace.received.data()));
#if HWY_TARGET == HWY_AVX3_DL
  if (code.z <= kLanes) return iterate<PermutedColumns<1>>(code, schedule, options, workspace);
  if (code.z <= 2 * kLanes) return iterate<PermutedColumns<2>>(code, schedule, options, workspace);
#endif
  return iterate<LoadedColumns>(code, schedule, options, workspace);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {

HWY_EXPORT(run_decoder);

Decoder::Decoder() : workspace_(std::make_unique<Workspace>()) {}
Decoder::~Decoder() = default;
Decoder::Decoder(Decoder&& other) noexcept = default;
Decoder& Decoder::operator=(Decoder&& other) noexcept = default;

DecodeResult Decoder::decode_code_block(const Code& code, int qm, int symbols,
                                        std::span<const SoftBits> transmissions,
                                        const DecodeOptions& options) {
  workspace_->message_bytes = code.message_bits / 8;
  return HWY_DYNAMIC_DISPATCH(run_decoder)(code, qm, symbols, transmissions, options, *workspace_);
}

Bytes Decoder::message() const { return {workspace_->message.data(), workspace_->message_bytes}; }

DecodeResult Decoder::decode(const TransportFormat& format, int code_block,
                             std::span<const SoftBits> transmissions, const DecodeOptions& options,
                             MutableBytes block) {
  const DecodeResult result =
      decode_code_block(format.code, format.qm, format.symbols_of(code_block), transmissions, options);
  const std::size_t segment = format.segment_bytes();
  if (result.passed) std::ranges::copy(message().first(segment), &block[code_block * segment]);
  return result;
}

bool transport_block_passes(const TransportFormat& format, Bytes block) {
  return format.code_blocks == 1 || crc(format.crc, block.first(format.decoded_bytes())) == 0;
}

}  // namespace ranpool::nr
#endif
