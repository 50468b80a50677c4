#include "protocol/pusch_wire.h"

#include <cstdlib>

#include "history/digest.h"
#include "nr/modulation/aligned_vector.h"
#include "phy/uplink_compression.h"
#include "protocol/composer.h"

namespace ranpool {
namespace {

void require(bool holds) {
  if (!holds) std::abort();
}

/// Each buffer has the size that the pool would give it, so that a sanitizer sees any overrun.
void compress_and_decode(const phy::Config& config, phy::Phy& phy, const phy::Pusch& pusch,
                         std::uint8_t width) {
  const std::size_t elements = pusch.antennas * nr::grid_elements(pusch.pdu.rb_size);
  nr::AlignedVector<nr::Iq> noise(elements + nr::kPadding);
  history::fill_payload(pusch.slot,
                        {reinterpret_cast<std::uint8_t*>(noise.data()), elements * sizeof(nr::Iq)});
  std::vector<std::uint8_t> samples(phy::sample_bytes(pusch, width) + phy::kReadPadding);
  phy::compress_uplink(pusch, std::span(noise).first(elements), width,
                       std::span(samples).first(phy::sample_bytes(pusch, width)));
  nr::AlignedVector<std::uint8_t> progress(phy::progress_bytes(pusch) + phy::kReadPadding);
  nr::AlignedVector<std::uint8_t> scratch(phy::scratch_bytes(config, pusch) + phy::kReadPadding);
  phy::Decoding decoding{.reception_count = 1, .progress = progress.data(), .scratch = scratch.data()};
  decoding.receptions[0] = {pusch, width, samples.data()};
  phy.prepare(decoding);
  phy.decode(decoding, pusch.code_blocks() - 1);
  phy.finish(decoding);
}

}  // namespace
}  // namespace ranpool

/// Any bytes are safe to read as a PUSCH. One that passes is written as it was read, has a cost and a grant,
/// and is safe for a site and a server.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ranpool;
  static const protocol::Settings kSettings{.phy = {.max_iterations = 1, .antennas = 4}};
  static const auto kPhy = phy::make_phy(kSettings.phy);
  WireReader reader({data, size});
  protocol::KeptAttempt kept;
  std::uint8_t user = 0;
  if (!reader.get(kept.pusch, kept.carrier, user)) return 0;
  kept.slot = user | 1;
  const Bytes tail = reader.rest().first(std::min(reader.rest().size(), kept.pusch.tail_bytes()));
  const auto [pusch, fault] = protocol::unpack(kSettings, user, kept, tail);
  if (fault) {
    require(!fault->field.empty() && !fault->rule.empty());
    return 0;
  }
  require(!nr::find_fault(pusch.pdu, pusch.streams));
  const protocol::PackedPusch again = protocol::pack(pusch);
  kept.pusch = again.head;
  require(protocol::unpack(kSettings, user, kept, again.tail()).pusch == pusch);
  require(phy::cost(kSettings.phy, pusch) > 0 && phy::cost(kSettings.phy, pusch) < millis(1000));

  const fronthaul::Section section = protocol::uplink_section(kSettings, pusch);
  std::array<std::uint8_t, 64> memory{};
  fronthaul::EcpriWriter writer(0, memory);
  fronthaul::write_control(writer, pusch.slot, section);
  require(fronthaul::read_control(writer.bytes().subspan(fronthaul::kEcpriHeaderBytes), pusch.slot) ==
          section);
  require(section.bytes() == phy::sample_bytes(pusch, section.width));
  compress_and_decode(kSettings.phy, *kPhy, pusch, section.width);
  return 0;
}
