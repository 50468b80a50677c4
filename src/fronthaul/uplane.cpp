#include "fronthaul/uplane.h"

namespace ranpool::fronthaul {

UplaneWriter::UplaneWriter(Slot slot, std::span<const SectionData> sections)
    : slot_(slot), sections_(sections) {
  // Headers count, since they are most of a narrow block, and all sites send those at the same time.
  for (const SectionData& entry : sections) {
    const Section& section = entry.section;
    const int symbols = entry.end() - entry.first();
    bytes_ += (section.prb_bytes() * section.prbs + kUplaneOverheadBytes) * section.antennas * symbols +
              kSampleRunBytes * (symbols == section.symbols ? 1 : section.antennas);
  }
}

void UplaneWriter::fill(EcpriWriter& writer) {
  for (; !done(); ++section_, row_ = 0) {
    const SectionData& entry = sections_[section_];
    const int symbols = entry.section.symbols;
    const int rows = entry.section.antennas * symbols;
    // A run has no gaps, so some of the symbols take one for each antenna.
    const int step = entry.end() - entry.first() == symbols ? rows : symbols;
    for (int start = 0; start < rows; start += step) {
      const int end = start + step - symbols + entry.end();
      row_ = std::max(row_, start + entry.first());
      if (row_ >= end) continue;
      if (!fill_run(writer, end)) return;
      bytes_done_ += kSampleRunBytes;
    }
  }
}

bool UplaneWriter::fill_run(EcpriWriter& writer, int rows) {
  const Section& section = sections_[section_].section;
  if (writer.room() < kSampleRunBytes + kUplaneOverheadBytes + phy::bfp_prb_bytes(section.width))
    return false;
  writer.open(SampleRun::kType);
  WireWriter run = writer.extend(wire_size<SampleRun>());
  const std::size_t start = (writer.bytes().size() + 3) / 4 * 4;
  const int first = row_ * section.prbs + prb_;
  const bool fitted = fill_section(writer, rows);
  run.put(SampleRun{section.id, section.width, static_cast<std::uint16_t>(first),
                    static_cast<std::uint16_t>(row_ * section.prbs + prb_ - first),
                    static_cast<std::uint16_t>(writer.bytes().size() - start)});
  return fitted;
}

bool UplaneWriter::fill_section(EcpriWriter& shared, int rows) {
  // All in locals, since a store of bytes could change anything else and it would be loaded again.
  EcpriWriter writer = shared;
  const Section section = sections_[section_].section;
  const std::uint8_t* const data = sections_[section_].data;
  const std::uint32_t timing = PlaneHeader::timing_of(section.first_tick(slot_), 0);
  int row = row_;
  int prb = prb_;
  int antenna = row / section.symbols;
  int symbol = section.first_symbol + row % section.symbols;
  const std::size_t prb_bytes = section.prb_bytes();
  const std::uint8_t* const first = data + (row * section.prbs + prb) * prb_bytes;
  const std::uint8_t* next = first;
  constexpr std::size_t kHeaders = kUplaneOverheadBytes - kEcpriOverheadBytes;
  while (row < rows) {
    if (writer.room() < kUplaneOverheadBytes + prb_bytes) break;
    const std::size_t room = writer.room() - kUplaneOverheadBytes;
    int prbs = (section.has_tail() && prb < kMaxPrbsPerHeader ? kMaxPrbsPerHeader : section.prbs) - prb;
    if (room < prbs * prb_bytes) prbs = static_cast<int>(room / prb_bytes);
    if (prbs != phy::kMaxPrbs) prbs = std::min(prbs, kMaxPrbsPerHeader);

    const std::size_t size = prbs * prb_bytes;
    writer.open(kIqData);
    WireWriter out = writer.extend(kHeaders + size);
    out.put(PlaneHeader{.eaxc = PlaneHeader::eaxc_of(section.eaxc, antenna),
                        .sequence = writer.sequence(section.eaxc, antenna).user++,
                        .timing = timing | static_cast<std::uint32_t>(symbol)},
            SectionHeader::of(section.id_at(prb), section.first_prb + prb, prbs),
            CompressionHeader::of(section.width));
    out.put_bytes({next, size});
    next += size;
    prb += prbs;
    if (prb < section.prbs) continue;
    prb = 0;
    ++row;
    if (++symbol == section.end_symbol()) {
      symbol = section.first_symbol;
      ++antenna;
    }
  }
  shared = writer;
  bytes_done_ += (next - first) + (row - row_) * kUplaneOverheadBytes;
  row_ = row;
  prb_ = prb;
  return row == rows;
}

}  // namespace ranpool::fronthaul
