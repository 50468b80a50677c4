#pragma once

#include "base/arena.h"
#include "fronthaul/ecpri.h"
#include "fronthaul/section.h"

/// O-RAN U-plane. A message has one section header, which is all that some receivers read, and a udCompHdr.
namespace ranpool::fronthaul {

struct SectionData {
  Section section;
  const std::uint8_t* data = nullptr;  ///< each antenna's symbols in turn
  /// Only the slot's symbols from `from` up to `to` are sent. The section has at least one of them.
  std::uint8_t from = 0;
  std::uint8_t to = kSymbolsPerSlot;

  /// The same, counted among the section's own symbols.
  int first() const { return std::max(from - section.first_symbol, 0); }
  int end() const { return std::min<int>(to - section.first_symbol, section.symbols); }
};

/// A vendor message before each uplink section's messages in a datagram. It lets a server see that a block is
/// whole without reading its samples, which a standby then never has to.
struct SampleRun {
  static constexpr std::uint8_t kType = 74;
  std::uint16_t section = 0;
  std::uint8_t width = 0;
  std::uint16_t first =
      0;  ///< counts PRBs from the start of its first symbol, through all symbols and antennas
  std::uint16_t count = 0;
  std::uint16_t bytes = 0;  ///< of the messages
  constexpr auto fields() { return std::tie(section, width, first, count, bytes); }
};
inline constexpr std::size_t kSampleRunBytes = kEcpriOverheadBytes + wire_size<SampleRun>();

/// The most that a message takes beyond its samples.
inline constexpr std::size_t kUplaneOverheadBytes = kEcpriOverheadBytes + wire_size<PlaneHeader>() +
                                                    wire_size<SectionHeader>() +
                                                    wire_size<CompressionHeader>();
/// What a section adds to a stream beyond its samples.
inline std::size_t uplane_overhead_bytes(const Section& section) {
  return kSampleRunBytes +
         (section.has_tail() ? 2 : 1) * section.antennas * section.symbols * kUplaneOverheadBytes;
}

/// Cuts one site's slot into messages: section by section, so that the first blocks are whole early.
class UplaneWriter {
 public:
  UplaneWriter() = default;
  /// The sections outlive the writer.
  UplaneWriter(Slot slot, std::span<const SectionData> sections);

  /// Writes as much as fits.
  void fill(EcpriWriter& writer);
  bool done() const { return section_ == sections_.size(); }
  /// How many of the first sections are written in full.
  std::size_t sections_done() const { return section_; }
  std::size_t bytes_done() const { return bytes_done_; }
  std::size_t bytes() const { return bytes_; }

 private:
  /// These return whether the current section fitted, up to that row.
  bool fill_run(EcpriWriter& writer, int rows);
  bool fill_section(EcpriWriter& shared, int rows);

  Slot slot_ = 0;
  std::span<const SectionData> sections_;
  std::size_t bytes_ = 0;
  std::size_t bytes_done_ = 0;
  std::size_t section_ = 0;
  int row_ = 0;  ///< counts symbols through all antennas
  int prb_ = 0;
};

/// Some PRBs of one symbol of one section.
struct Piece {
  Section part;  ///< its `id` is the sectionId on the wire
  int symbol = 0;
  Bytes data;
  int antenna = 0;
};

/// Calls `visit(piece)`, which returns whether it was good. Returns whether the whole message was.
template <typename Visit>
bool for_each_piece(Bytes payload, Slot slot, Visit&& visit) {
  WireReader reader(payload);
  PlaneHeader plane;
  if (!reader.get(plane) || !plane.is_in(slot) || plane.carrier() >= EcpriWriter::kMaxEaxc ||
      plane.antenna() >= nr::kMaxAntennas) {
    return false;
  }
  while (!reader.rest().empty()) {
    SectionHeader header;
    CompressionHeader compression;
    if (!reader.get(header, compression) || !compression.is_allowed()) return false;
    // A section of every PRB leaves none for another, so it is the rest of the message.
    const std::size_t prb_bytes = phy::bfp_prb_bytes(compression.width());
    const auto [first_prb, prbs] = header.range(header.prbs() == 0 ? reader.rest().size() / prb_bytes : 0);
    if (prbs == 0 || header.skips()) return false;
    Piece piece{.part = {header.id(), first_prb, prbs, static_cast<std::uint8_t>(plane.carrier()),
                         compression.width()},
                .symbol = plane.symbol(),
                .data = {},
                .antenna = plane.antenna()};
    if (!reader.get_bytes(prbs * prb_bytes, piece.data) || !visit(piece)) return false;
  }
  return true;
}

}  // namespace ranpool::fronthaul
