#include "phy/sharing.h"

#include <algorithm>

namespace ranpool::phy {
namespace {

using nr::PduFault;

/// The site tells phones apart by the cover codes of one and the same sequence.
std::optional<PduFault> pilots_fault(const nr::PuschPdu& a, const nr::PuschPdu& b) {
  constexpr std::string_view kSame = "must be the same in PDUs that overlap";
  if ((a.ports() & b.ports()) != 0) return PduFault{"dmrs_ports", "must differ in PDUs that overlap"};
  if (a.symbols() != b.symbols()) return PduFault{"the symbols", kSame};
  if (a.dmrs_symb_pos != b.dmrs_symb_pos) return PduFault{"dmrs_symb_pos", kSame};
  if (a.dmrs_scrambling_id != b.dmrs_scrambling_id) return PduFault{"dmrs_scrambling_id", kSame};
  if (a.scid != b.scid) return PduFault{"scid", kSame};
  if (a.num_dmrs_cdm_grps_no_data != b.num_dmrs_cdm_grps_no_data)
    return PduFault{"num_dmrs_cdm_grps_no_data", kSame};
  if (a.transform_precoding != b.transform_precoding) return PduFault{"transform_precoding", kSame};
  if (a.transform_precoding && (a.rb_start != b.rb_start || a.rb_size != b.rb_size))
    return PduFault{"the PRBs", "must be the same in PDUs that overlap with transform precoding"};
  return {};
}

}  // namespace

std::optional<PduFault> UplinkSlot::find_fault(const Pusch& pusch, int most_layers) const {
  const auto place = [](const Pusch& one) { return std::pair(one.carrier, one.pdu.rb_start); };
  if (!open_.empty() && place(pusch) < place(open_.back()))
    return PduFault{"the PDUs", "are not in order of carrier and PRB"};
  int layers = pusch.pdu.nr_of_layers;
  for (const Pusch& earlier : open_) {
    if (!overlap(earlier, pusch)) continue;
    if (!pusch.is_equalised())
      return PduFault{"the PDUs", "overlap, and only a site with radio.combining: radio separates phones"};
    if (const auto fault = pilots_fault(earlier.pdu, pusch.pdu)) return fault;
    layers += earlier.pdu.nr_of_layers;
  }
  if (layers > most_layers) return PduFault{"the PDUs", "overlap with more than the carrier's ul_layers"};
  return {};
}

void UplinkSlot::add(const Pusch& pusch) {
  const auto is_past = [&](const Pusch& earlier) {
    return earlier.carrier != pusch.carrier ||
           earlier.pdu.rb_start + earlier.pdu.rb_size <= pusch.pdu.rb_start;
  };
  open_.erase(std::remove_if(open_.begin(), open_.end(), is_past), open_.end());
  open_.push_back(pusch);
}

}  // namespace ranpool::phy
