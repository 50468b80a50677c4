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

Gmac::Tag tag_of(Subkey& subkey, const Nonce& nonce, Bytes datagram) {
  std::array<std::uint8_t, Gmac::Nonce::extent> iv{};
  WireWriter(iv.data()).put(std::uint32_t{nonce.series}, std::uint64_t{nonce.count});
  return subkey.tag(iv, datagram.first(datagram.size() - kTagBytes));
}

// An office node has two subkeys for each site that it talks with, one each way, and one for each other
// office node. A site has its own, its upper node's, and those of up to six servers. Too few would only cost
// time. An office node has room for sites that are added later. A DU's upper node talks with all servers.
std::size_t subkeys_needed(const HeldKeys& keys) {
  return keys.of_pool().used != nullptr || keys.has_dus() ? 512 + keys.site_count() * 3
                                                          : 64 + keys.site_count() * 8;
}

std::optional<Envelope> envelope_of_sealed(Bytes datagram) {
  if (datagram.size() < kEnvelopeBytes + kTagBytes) return std::nullopt;
  return read_envelope(datagram);
}

}  // namespace

Sealer::Sealer(HeldKeys keys, std::shared_ptr<NonceSource> nonces)
    : keys_(std::move(keys)),
      subkeys_(subkeys_needed(keys_)),
      nonces_(std::move(nonces)),
      uses_other_key_(std::size_t{1} << 8 * sizeof(NodeId)) {}

[[gnu::always_inline]] inline HeldKeys::Pair Sealer::keys_of(const Envelope& envelope) const {
  // A site's key covers what it sends to the office, and what is sent to it alone. Otherwise it could sign as
  // a server, by naming its site as one receiver and its victim as the other.
  if (envelope.also_to.kind() == NodeKind::kSite ||
      (envelope.to.kind() == NodeKind::kSite &&
       (envelope.also_to || envelope.from.kind() == NodeKind::kSite))) {
    return {};
  }
  if (envelope.from.kind() == NodeKind::kSite) return keys_.of_site(envelope.from.index());
  if (envelope.to.kind() == NodeKind::kSite) return keys_.of_site(envelope.to.index());
  if (!keys_.has_dus()) return keys_.of_pool();
  // The same holds for the upper node that shares that key.
  const auto is_upper = [](NodeId node) { return node.kind() == NodeKind::kUpper; };
  if (is_upper(envelope.also_to) || (is_upper(envelope.to) && (envelope.also_to || is_upper(envelope.from))))
    return {};
  if (is_upper(envelope.from)) return keys_.of_site(envelope.from.index());
  return is_upper(envelope.to) ? keys_.of_site(envelope.to.index()) : keys_.of_pool();
}

Nonce Sealer::next_nonce() {
  if (left_in_series_ == 0) {
    next_ = nonces_->begin_series();
    left_in_series_ = nonces_->series_length();
  }
  --left_in_series_;
  return {next_.salt, next_.series, next_.count++};
}

Subkey& Sealer::derive(const SubkeyCache::Name& name) {
  ++derivations_;
  return subkeys_.try_out(name);
}

bool Sealer::seal(MutableBytes datagram) {
  const std::optional<Envelope> envelope = envelope_of_sealed(datagram);
  const Key* key = envelope ? keys_of(*envelope).used : nullptr;
  if (key == nullptr) return false;
  const Nonce nonce = next_nonce();
  WireWriter(&datagram[kSeriesOffset]).put(nonce.series);
  WireWriter(&datagram[kNonceOffset])
      .put(nonce.salt, nonce.count,
           std::uint32_t{envelope->shard} << 24 |
               static_cast<std::uint32_t>((nonce.salt - nonces_->boot()) & kMostSaltRise));

  const SubkeyCache::Name name{key, nonce.salt, envelope->life, envelope->from};
  Subkey* kept = subkeys_.find(name);
  const Gmac::Tag tag = tag_of(kept != nullptr ? *kept : derive(name), nonce, datagram);
  std::ranges::copy(tag, datagram.last(kTagBytes).begin());
  if (kept == nullptr) subkeys_.keep();
  return true;
}

[[gnu::always_inline]] inline bool Sealer::is_sealed_with(const Key* key, const Envelope& envelope,
                                                          Bytes datagram) {
  const Nonce nonce = nonce_of(datagram);
  const SubkeyCache::Name name{key, nonce.salt, envelope.life, envelope.from};
  Subkey* kept = subkeys_.find(name);
  const Gmac::Tag tag = tag_of(kept != nullptr ? *kept : derive(name), nonce, datagram);
  if (CRYPTO_memcmp(tag.data(), datagram.last(kTagBytes).data(), kTagBytes) != 0) return false;
  if (kept == nullptr) subkeys_.keep();
  return true;
}

bool Sealer::is_sealed_with_either(HeldKeys::Pair keys, const Envelope& envelope, Bytes datagram) {
  const Key* first = keys.used;
  const Key* second = keys.also_accepted;
  if (uses_other_key_[envelope.from.raw()]) std::swap(first, second);
  if (is_sealed_with(first, envelope, datagram)) return true;
  if (!is_sealed_with(second, envelope, datagram)) return false;
  uses_other_key_[envelope.from.raw()].flip();
  return true;
}

std::optional<Envelope> Sealer::open(Bytes datagram) {
  // Returned in place: a copy would wait for the narrow stores that have just filled it.
  std::optional<Envelope> envelope = envelope_of_sealed(datagram);
  const HeldKeys::Pair keys = envelope ? keys_of(*envelope) : HeldKeys::Pair{};
  const bool is_genuine = envelope && keys.used != nullptr &&
                          (keys.also_accepted == nullptr ? is_sealed_with(keys.used, *envelope, datagram)
                                                         : is_sealed_with_either(keys, *envelope, datagram));
  if (is_genuine) {
    envelope->keying = keys.keying;
  } else {
    envelope.reset();
  }
  return envelope;
}

}  // namespace ranpool::node
