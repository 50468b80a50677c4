#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "nr/modulation/validator.h"
#include "phy/pusch.h"

/// Several phones on the same PRBs (MU-MIMO).
namespace ranpool::phy {

/// Whether two of one slot have a resource element in common.
constexpr bool overlap(const Pusch& a, const Pusch& b) {
  return a.carrier == b.carrier && a.pdu.rb_start < b.pdu.rb_start + b.pdu.rb_size &&
         b.pdu.rb_start < a.pdu.rb_start + a.pdu.rb_size && (a.pdu.symbols() & b.pdu.symbols()) != 0;
}

/// Checks each valid PUSCH of a slot against those before it. They come by carrier, and then by first PRB.
class UplinkSlot {
 public:
  /// `most_layers` is the carrier's, on one PRB.
  std::optional<nr::PduFault> find_fault(const Pusch& pusch, int most_layers) const;
  /// Of one that has no fault.
  void add(const Pusch& pusch);

 private:
  /// Those that a later one may still overlap.
  boost::container::static_vector<Pusch, nr::kDmrsPorts * nr::kGridSymbols> open_;
};

}  // namespace ranpool::phy
