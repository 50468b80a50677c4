#pragma once

#include "live/environment.h"
#include "node/envelope.h"

namespace ranpool::live {

/// Counts the datagrams that one thread could not use.
class Unopened {
 public:
  /// A node with another epoch, or of an earlier release, has other keys, so only its unproven fingerprint
  /// can say what is wrong. Damage does not give the same one twice in a row, and path probes have none.
  void count(Bytes datagram, const Environment& environment, node::Counters& counters) {
    const auto envelope = node::read_envelope(datagram);
    if (envelope && envelope->fingerprint != 0 && environment.fingerprint &&
        envelope->fingerprint != *environment.fingerprint &&
        std::exchange(last_, envelope->fingerprint) == envelope->fingerprint)
      return counters.add_mismatch({envelope->from, envelope->fingerprint});
    counters.add(node::Counter::rejected_datagrams);
  }

 private:
  std::optional<std::uint32_t> last_;
};

}  // namespace ranpool::live
