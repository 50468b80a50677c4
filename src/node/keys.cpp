#include "node/keys.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <stdexcept>

#include "base/ids.h"

namespace ranpool::node {

Key derive_key(const Key& master, const std::string& label) {
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> digest{};
  if (HMAC(EVP_sha256(), master.data(), static_cast<int>(master.size()),
           reinterpret_cast<const std::uint8_t*>(label.data()), label.size(), digest.data(),
           nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL could not derive a key");
  }
  Key key{};
  std::copy_n(digest.begin(), key.size(), key.begin());
  return key;
}

Key random_key() {
  Key key{};
  if (RAND_bytes(key.data(), static_cast<int>(key.size())) != 1) {
    throw std::runtime_error("OpenSSL has no random bytes");
  }
  return key;
}

std::string to_hex(const Key& key) {
  std::string hex;
  boost::algorithm::hex_lower(key, std::back_inserter(hex));
  return hex;
}

std::optional<Key> key_from_hex(std::string_view hex) {
  Key key{};
  if (hex.size() != 2 * key.size()) return std::nullopt;
  try {
    boost::algorithm::unhex(hex, key.begin());
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
  return key;
}

Key derive_pool_key(const Key& master) { return derive_key(master, "pool"); }

Key derive_site_key(const Key& master, int site, int revocations) {
  const std::string name = NodeId::site(site).name();
  return derive_key(master, revocations == 0 ? name : name + " revoked " + std::to_string(revocations));
}

Keyring Keyring::derive(const Key& master, int site_count) {
  Keyring keys;
  keys.pool = derive_pool_key(master);
  for (int site = 0; site < site_count; ++site) keys.sites[site] = derive_site_key(master, site);
  return keys;
}

Keyring Keyring::bound_to(std::int64_t epoch) const {
  const std::string label = "epoch " + std::to_string(epoch);
  Keyring keys = *this;
  if (pool) keys.pool = derive_key(*pool, label);
  for (const auto& [site, key] : sites) keys.sites[site] = derive_key(key, label);
  return keys;
}

}  // namespace ranpool::node
