#include "node/seal.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "base/wire.h"

namespace ranpool::node {
namespace {

Nonce nonce_of(Bytes datagram) {
  Nonce nonce;
  WireReader(datagram.subspan(kSeriesOffset)).get(nonce.series);
  WireReader(datagram.subspan(kNonceOffset)).get(nonce.salt, nonce.count);
  return nonce;
}

Gmac::Tag tag_of(Gmac& subkey, const Nonce& nonce, Bytes datagram) {
  std::array<std::uint8_t, Gmac::Nonce::extent> iv{};
  WireWriter(iv.data()).put(std::uint32_t{nonce.series}, std::uint64_t{nonce.count});
  return subkey.tag(iv, datagram.first(datagram.size() - kTagBytes));
}

// An office node has two subkeys for each site that it talks with, one each way, and one for each other
// office node. A site has its own, its upper node's, and those of up to six servers. Too few would only cost
// time.
std::size_t subkeys_needed(const Keyring& keys) {
  return (keys.added ? 512 : 64) + keys.sites.size() * (keys.pool ? 3 : 8);
}

std::optional<Envelope> envelope_of_sealed(Bytes datagram) {
  if (datagram.size() < kEnvelopeBytes + kTagBytes) return std::nullopt;
  return read_envelope(datagram);
}

}  // namespace

Sealer::Sealer(const Keyring& keys, std::shared_ptr<NonceSource> nonces)
    : added_(keys.added), subkeys_(subkeys_needed(keys)), nonces_(std::move(nonces)) {
  if (keys.pool) pool_ = std::make_unique<ParentKey>(*keys.pool);
  if (!keys.sites.empty()) sites_.resize(keys.sites.rbegin()->first + 1);
  for (const auto& [site, key] : keys.sites) sites_[site] = std::make_unique<ParentKey>(key);
}

ParentKey* Sealer::key_of_added(int site) {
  const std::optional<Key> key = added_ ? added_(site) : std::nullopt;
  if (!key) return nullptr;
  if (site >= std::ssize(sites_)) sites_.resize(site + 1);
  return (sites_[site] = std::make_unique<ParentKey>(*key)).get();
}

ParentKey* Sealer::key_of(const Envelope& envelope) {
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
    return site < sites_.size() && sites_[site] ? sites_[site].get() : key_of_added(node.index());
  }
  return pool_.get();
}

Nonce Sealer::next_nonce() {
  if (left_in_series_ == 0) {
    next_ = nonces_->begin_series();
    left_in_series_ = nonces_->series_length();
  }
  --left_in_series_;
  return {next_.salt, next_.series, next_.count++};
}

Gmac& Sealer::derive(const SubkeyCache::Name& name) {
  ++derivations_;
  return subkeys_.try_out(name);
}

bool Sealer::seal(MutableBytes datagram) {
  const std::optional<Envelope> envelope = envelope_of_sealed(datagram);
  ParentKey* key = envelope ? key_of(*envelope) : nullptr;
  if (key == nullptr) return false;
  const Nonce nonce = next_nonce();
  WireWriter(&datagram[kSeriesOffset]).put(nonce.series);
  WireWriter(&datagram[kNonceOffset])
      .put(nonce.salt, nonce.count,
           std::uint32_t{envelope->shard} << 24 |
               static_cast<std::uint32_t>((nonce.salt - nonces_->boot()) & kMostSaltRise));

  const SubkeyCache::Name name{key, nonce.salt, envelope->life, envelope->from};
  Gmac* kept = subkeys_.find(name);
  const Gmac::Tag tag = tag_of(kept != nullptr ? *kept : derive(name), nonce, datagram);
  std::ranges::copy(tag, datagram.last(kTagBytes).begin());
  if (kept == nullptr) subkeys_.keep();
  return true;
}

std::optional<Envelope> Sealer::open(Bytes datagram) {
  const std::optional<Envelope> envelope = envelope_of_sealed(datagram);
  ParentKey* key = envelope ? key_of(*envelope) : nullptr;
  if (key == nullptr) return std::nullopt;
  const Nonce nonce = nonce_of(datagram);

  const SubkeyCache::Name name{key, nonce.salt, envelope->life, envelope->from};
  Gmac* kept = subkeys_.find(name);
  const Gmac::Tag tag = tag_of(kept != nullptr ? *kept : derive(name), nonce, datagram);
  if (CRYPTO_memcmp(tag.data(), datagram.last(kTagBytes).data(), kTagBytes) != 0) return std::nullopt;
  if (kept == nullptr) subkeys_.keep();
  return envelope;
}

}  // namespace ranpool::node
