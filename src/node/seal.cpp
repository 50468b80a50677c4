#include "node/seal.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "base/wire.h"
#include "node/gmac.h"

namespace ranpool::node {
namespace {

Gmac::Nonce nonce_of(Bytes datagram) { return datagram.subspan<kNonceOffset, kNonceBytes>(); }
Bytes covered(Bytes datagram) { return datagram.first(datagram.size() - kTagBytes); }

std::optional<Envelope> envelope_of_sealed(Bytes datagram) {
  if (datagram.size() < kEnvelopeBytes + kTagBytes) return std::nullopt;
  return read_envelope(datagram);
}

}  // namespace

Sealer::Sealer(const Keyring& keys, const Key& first_nonce) {
  WireReader(first_nonce).get(nonce_high_, nonce_low_);
  if (keys.pool) pool_ = make_gmac(*keys.pool);
  if (!keys.sites.empty()) sites_.resize(keys.sites.rbegin()->first + 1);
  for (const auto& [site, key] : keys.sites) sites_[site] = make_gmac(key);
}

Sealer::Sealer(Sealer&&) noexcept = default;
Sealer& Sealer::operator=(Sealer&&) noexcept = default;
Sealer::~Sealer() = default;

Gmac* Sealer::key_of(const Envelope& envelope) const {
  // A site's key covers what it sends to the office, and what is sent to it alone. Otherwise it could sign as
  // a server, by naming its site as one receiver and its victim as the other.
  if (envelope.also_to.kind() == NodeKind::kSite ||
      (envelope.to.kind() == NodeKind::kSite &&
       (envelope.also_to || envelope.from.kind() == NodeKind::kSite))) {
    return nullptr;
  }
  for (const NodeId node : {envelope.from, envelope.to}) {
    if (node.kind() != NodeKind::kSite) continue;
    const auto site = static_cast<std::size_t>(node.index());
    return site < sites_.size() ? sites_[site].get() : nullptr;
  }
  return pool_.get();
}

bool Sealer::seal(MutableBytes datagram) {
  const std::optional<Envelope> envelope = envelope_of_sealed(datagram);
  Gmac* key = envelope ? key_of(*envelope) : nullptr;
  if (key == nullptr) return false;
  WireWriter(&datagram[kNonceOffset]).put(nonce_high_, nonce_low_++);
  std::ranges::copy(key->tag(nonce_of(datagram), covered(datagram)), datagram.last(kTagBytes).begin());
  return true;
}

std::optional<Envelope> Sealer::open(Bytes datagram) {
  const std::optional<Envelope> envelope = envelope_of_sealed(datagram);
  Gmac* key = envelope ? key_of(*envelope) : nullptr;
  if (key == nullptr) return std::nullopt;
  const Gmac::Tag tag = key->tag(nonce_of(datagram), covered(datagram));
  if (CRYPTO_memcmp(tag.data(), datagram.last(kTagBytes).data(), kTagBytes) != 0) return std::nullopt;
  return envelope;
}

}  // namespace ranpool::node
