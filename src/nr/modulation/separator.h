#pragma once

#include <span>

#include "nr/modulation/equaliser.h"

namespace ranpool::nr {

/// A site's MMSE equaliser for any number of antennas, and for all the phones on some PRBs at once.
///
/// The normal equations are sums over the antennas. So it takes four antennas at a time through the one
/// estimator, adds their share, and solves once. Its working memory does not grow with the antennas
/// (journal/massive-mimo.md). An instance is one thread's scratch memory, and only the constructor allocates.
class Separator {
 public:
  Separator();

  /// Separates the layers of `ports`, which are all that send on these `prbs` of the PDU, from `first_prb` of
  /// the carrier. `samples` are each antenna's 14 symbols of the PDU's own PRBs, followed by kPadding. Calls
  /// go up through the carrier. With transform precoding, they are for the whole PDU.
  void separate(const PuschPdu& pdu, std::span<const Iq> samples, int first_prb, int prbs, PortMask ports);

  /// For a PDU whose PRBs have all been separated. It reads no samples, and lasts until the next call.
  const Equaliser& equaliser_of(const PuschPdu& pdu);

 private:
  void separate_piece(const PuschPdu& pdu, std::span<const Iq> samples, const PuschPdu& piece,
                      PortMask ports);
  float* separated(int port, int prb);

  PilotReader reader_{2};
  RobustTracker tracker_{2};
  PortTracker ports_{kDmrsPorts};
  AlignedVector<float> planes_;
  AlignedVector<float> equations_;
  /// By port, as MatchedFilter::separated.
  AlignedVector<float> separated_;
  /// By PRB and port. A piece has its own at its first PRB.
  std::vector<std::array<PortTracker::Sums, kDmrsPorts>> sums_;
  Equaliser equaliser_;
};

}  // namespace ranpool::nr
