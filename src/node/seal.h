#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "node/envelope.h"
#include "node/keys.h"
#include "node/nonces.h"
#include "node/subkeys.h"

namespace ranpool::node {

/// Writes and verifies the keyed check of datagrams: AES-128-GMAC over all that precedes the tag, under a
/// subkey for the sender, its life and its salt. One thread at a time uses one. No call allocates, but the
/// first for a site that has been added.
class Sealer {
 public:
  /// Those that seal for one node should share `nonces`, though it is safe not to.
  explicit Sealer(const Keyring& keys, std::shared_ptr<NonceSource> nonces = std::make_shared<NonceSource>());

  /// `datagram` is an envelope, messages, and kTagBytes of room. Fills in the nonce and the tag. False if it
  /// has no valid envelope or its key is not held.
  bool seal(MutableBytes datagram);

  /// The envelope, if the datagram is as a holder of its key sealed it. Any bytes are safe input.
  std::optional<Envelope> open(Bytes datagram);

  /// How often a subkey was not at hand.
  std::uint64_t derivations() const { return derivations_; }

 private:
  ParentKey* key_of(const Envelope& envelope);
  ParentKey* key_of_added(int site);
  Nonce next_nonce();
  Gmac& derive(const SubkeyCache::Name& name);

  std::unique_ptr<ParentKey> pool_;
  std::vector<std::unique_ptr<ParentKey>> sites_;
  decltype(Keyring::added) added_;
  SubkeyCache subkeys_;
  std::uint64_t derivations_ = 0;
  std::shared_ptr<NonceSource> nonces_;
  Nonce next_;
  std::uint64_t left_in_series_ = 0;
};

/// What lies between the envelope and the tag of a datagram that `open` accepted.
inline Bytes messages_of(Bytes datagram) {
  return datagram.subspan(kEnvelopeBytes, datagram.size() - kEnvelopeBytes - kTagBytes);
}

}  // namespace ranpool::node
