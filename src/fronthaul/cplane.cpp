#include "fronthaul/cplane.h"

namespace ranpool::fronthaul {
namespace {

constexpr std::uint8_t kSectionType = 1;
constexpr std::uint16_t kHasExtension = 0x8000;

/// Section extension 10, which gives a section to the following ports too, with a common beam. One port needs
/// none.
constexpr std::uint32_t ports_extension(int antennas) {
  return antennas == 1 ? 0 : 10U << 24 | 1U << 16 | static_cast<std::uint32_t>(antennas - 1) << 8;
}

/// One of O-RAN's sections, as the C-plane gives it.
struct Description {
  SectionHeader header;
  std::uint16_t coverage = 0;  ///< reMask and numSymbol
  std::uint32_t extension = 0;
};

/// Calls `visit(description)` for each, until it returns false.
template <typename Visit>
bool describe(const Section& section, Visit&& visit) {
  const auto part = [&](int prb, int prbs) {
    return visit(Description{SectionHeader::of(section.id_at(prb), section.first_prb + prb, prbs),
                             static_cast<std::uint16_t>(nr::kEverySubcarrier << 4 | section.symbols),
                             ports_extension(section.antennas)});
  };
  const int head = section.has_tail() ? kMaxPrbsPerHeader : section.prbs;
  return part(0, head) && (head == section.prbs || part(head, section.prbs - head));
}

std::uint8_t description_count(const Section& section) { return section.has_tail() ? 2 : 1; }

bool read_description(WireReader& reader, int carrier_prbs, Description& description) {
  std::uint16_t beam = 0;
  SectionHeader& header = description.header;
  if (!reader.get(header, description.coverage, beam) || header.skips()) return false;
  const auto [first_prb, prbs] = header.range(carrier_prbs);
  header = SectionHeader::of(header.id(), first_prb, prbs);
  return (beam & kHasExtension) == 0 || reader.get(description.extension);
}

/// The block that the first descriptions suggest. `section` has its eAxC, width and first symbol.
bool outline(WireReader reader, int carrier_prbs, Section& section) {
  Description head;
  if (!read_description(reader, carrier_prbs, head)) return false;
  section.id = head.header.id();
  std::tie(section.first_prb, section.prbs) = head.header.range(carrier_prbs);
  if (Description tail; section.prbs == kMaxPrbsPerHeader && read_description(reader, carrier_prbs, tail)) {
    section.prbs += tail.header.prbs();
  }
  section.antennas = (head.extension >> 8 & 0x3F) + 1;
  section.symbols = head.coverage & 0xF;
  return section.antennas <= nr::kMaxAntennas && section.symbols > 0 &&
         section.end_symbol() <= kSymbolsPerSlot;
}

}  // namespace

void write_control(EcpriWriter& writer, Slot slot, const Section& section) {
  writer.open(kRealTimeControl);
  WireWriter out = writer.extend(control_bytes(section) - kEcpriOverheadBytes);
  out.put(PlaneHeader{.eaxc = PlaneHeader::eaxc_of(section.eaxc, 0),
                      .sequence = writer.sequence(section.eaxc, 0).control++,
                      .timing = PlaneHeader::timing_of(section.first_tick(slot), section.first_symbol)},
          description_count(section), kSectionType,
          CompressionHeader::of(section.width, section.has_layers()));
  describe(section, [&](const Description& description) {
    out.put(description.header, description.coverage,
            static_cast<std::uint16_t>(description.extension != 0 ? kHasExtension : 0));
    if (description.extension != 0) out.put(description.extension);
    return true;
  });
}

std::optional<Section> read_control(Bytes payload, Slot slot, int carrier_prbs) {
  WireReader reader(payload);
  PlaneHeader plane;
  std::uint8_t count = 0;
  std::uint8_t type = 0;
  CompressionHeader compression;
  if (!reader.get(plane, count, type, compression) || type != kSectionType ||
      plane.carrier() >= EcpriWriter::kMaxEaxc || plane.antenna() != 0 ||
      !(compression.is_allowed() ||
        (compression.has_layers() && CompressionHeader::allows(compression.width())))) {
    return std::nullopt;
  }
  Section section{.eaxc = static_cast<std::uint8_t>(plane.carrier()), .width = compression.width()};
  if (compression.has_layers()) section.form = phy::SampleForm::kLayers;
  section.first_symbol = static_cast<std::uint8_t>(plane.symbol());
  section.ticks = slot % 2 == 0 || plane.is_in(slot) ? 1 : 2;
  if (!plane.is_in(section.first_tick(slot)) || plane.symbol() != section.first_symbol) return std::nullopt;
  const auto comes_next = [&](const Description& expected) {
    Description next;
    return read_description(reader, carrier_prbs, next) && next.header.word == expected.header.word &&
           next.coverage == expected.coverage && next.extension == expected.extension;
  };
  if (!outline(reader, carrier_prbs, section) || section.first_prb + section.prbs > carrier_prbs ||
      count != description_count(section) || !describe(section, comes_next)) {
    return std::nullopt;
  }
  return section;
}

}  // namespace ranpool::fronthaul
