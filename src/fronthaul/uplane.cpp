#include "fronthaul/uplane.h"

#include <bit>

namespace ranpool::fronthaul {
namespace {

constexpr std::size_t kMessageBytes = kEcpriOverheadBytes + wire_size<PlaneHeader>();
constexpr std::size_t kHeaderBytes = wire_size<SectionHeader>() + wire_size<CompressionHeader>();

// Sets a run of bits, and returns how many were clear.
int set_bits(std::uint64_t* words, int first, int count) {
  int fresh = 0;
  while (count > 0) {
    const int here = std::min(count, 64 - first % 64);
    const std::uint64_t mask = ~std::uint64_t{0} >> (64 - here) << (first % 64);
    std::uint64_t& word = words[first / 64];
    fresh += (word & mask) == 0 ? here : std::popcount(mask & ~word);
    word |= mask;
    first += here;
    count -= here;
  }
  return fresh;
}

}  // namespace

UplaneWriter::UplaneWriter(Slot slot, std::span<const SectionData> sections)
    : slot_(slot), sections_(sections) {
  for (const SectionData& entry : sections) bytes_ += entry.section.bytes();
}

void UplaneWriter::fill(EcpriWriter& writer) {
  while (!done() && fill_symbol(writer)) {
    if (++symbol_ == kSymbolsPerSlot) {
      symbol_ = 0;
      group_ = section_;
    }
    section_ = group_;
  }
}

bool UplaneWriter::fill_symbol(EcpriWriter& writer) {
  const std::uint8_t eaxc = sections_[group_].section.eaxc;
  bool opened = false;
  while (section_ < sections_.size() && sections_[section_].section.eaxc == eaxc) {
    const auto& [section, data] = sections_[section_];
    const int width = section.width_at(symbol_);
    const std::size_t prb_bytes = Section::prb_bytes(section.direction, width);
    const std::size_t headers = kHeaderBytes + (opened ? 0 : kMessageBytes);
    if (writer.room() < headers + prb_bytes) return false;
    int prbs = std::min(section.prbs - prb_, kMaxPrbsPerHeader);
    if (writer.room() < headers + prbs * prb_bytes)
      prbs = static_cast<int>((writer.room() - headers) / prb_bytes);

    if (!opened) {
      writer.open(kIqData);
      writer.extend(wire_size<PlaneHeader>())
          .put(PlaneHeader{.eaxc = eaxc,
                           .sequence = writer.next_sequence(kIqData, eaxc),
                           .timing = PlaneHeader::timing_of(section.direction, slot_, symbol_)});
      opened = true;
    }
    const std::size_t size = prbs * prb_bytes;
    WireWriter out = writer.extend(kHeaderBytes + size);
    out.put(SectionHeader::of(section.id, section.first_prb + prb_, prbs),
            CompressionHeader::of(section.direction, width));
    out.put_bytes({data + section.offset_of(symbol_) + prb_ * prb_bytes, size});
    bytes_done_ += size;
    prb_ += prbs;
    if (prb_ == section.prbs) {
      prb_ = 0;
      ++section_;
    }
  }
  return true;
}

Assembly::Assembly(Arena& arena, const Section& section)
    : section_(section), missing_(kSymbolsPerSlot * section.prbs) {
  const std::size_t sample_words = (section.bytes() + 7) / 8;
  const std::size_t seen_words = (missing_ + 63) / 64;
  buffer_ = arena.buffer(8 * (sample_words + seen_words));
  if (!buffer_) return;
  seen_ = reinterpret_cast<std::uint64_t*>(buffer_.data()) + sample_words;
  std::fill_n(seen_, seen_words, 0);
}

bool Assembly::add(const Piece& piece) {
  const Section& part = piece.part;
  const int prb = part.first_prb - section_.first_prb;
  if (part.id != section_.id || part.eaxc != section_.eaxc || part.width != section_.width_at(piece.symbol) ||
      prb < 0 || prb + part.prbs > section_.prbs) {
    return false;
  }
  if (missing_ == 0) return true;
  missing_ -= set_bits(seen_, piece.symbol * section_.prbs + prb, part.prbs);
  std::memcpy(buffer_.data() + section_.offset_of(piece.symbol) +
                  prb * Section::prb_bytes(part.direction, part.width),
              piece.data.data(), piece.data.size());
  return true;
}

}  // namespace ranpool::fronthaul
