#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "node/envelope.h"
#include "node/keys.h"

namespace ranpool::node {

class Gmac;

/// Writes and verifies the keyed check of datagrams: AES-128-GMAC over all that precedes the tag.
/// One thread at a time uses one, and no call allocates.
class Sealer {
 public:
  /// Nonces count up from a random 96-bit start, so that neither threads nor lives need agree on anything.
  /// Only a simulation that must repeat gives `first_nonce`.
  explicit Sealer(const Keyring& keys, const Key& first_nonce = random_key());
  Sealer(Sealer&&) noexcept;
  Sealer& operator=(Sealer&&) noexcept;
  ~Sealer();

  /// `datagram` is an envelope, messages, and kTagBytes of room. Fills in the nonce and the tag. False if it
  /// has no valid envelope or its key is not held.
  bool seal(MutableBytes datagram);

  /// The envelope, if the datagram is as a holder of its key sealed it. Any bytes are safe input.
  std::optional<Envelope> open(Bytes datagram);

 private:
  Gmac* key_of(const Envelope& envelope) const;

  std::unique_ptr<Gmac> pool_;
  std::vector<std::unique_ptr<Gmac>> sites_;
  std::uint32_t nonce_high_ = 0;
  std::uint64_t nonce_low_ = 0;
};

/// What lies between the envelope and the tag of a datagram that `open` accepted.
inline Bytes messages_of(Bytes datagram) {
  return datagram.subspan(kEnvelopeBytes, datagram.size() - kEnvelopeBytes - kTagBytes);
}

}  // namespace ranpool::node
