#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace ranpool::node {

using Key = std::array<std::uint8_t, 16>;

/// From the operating system's generator.
Key random_key();
std::string to_hex(const Key& key);
std::optional<Key> key_from_hex(std::string_view hex);

/// The keys that one process holds. A datagram to or from a site is checked with that site's key, and any
/// other with the pool's, so whoever opens a rooftop box can speak for that site alone.
struct Keyring {
  std::optional<Key> pool;
  std::map<int, Key> sites;
  bool has_dus = false;  ///< upper node N then talks with the servers under the key of site N

  /// Every key of a network, as servers and upper nodes hold them.
  static Keyring derive(const Key& master, int site_count);
  /// The keys of the one pool that has this epoch. Key files can outlive a pool, and its datagrams must not.
  Keyring bound_to(std::int64_t epoch) const;
};

/// The first half of HMAC-SHA-256.
Key derive_key(const Key& master, const std::string& label);
Key derive_pool_key(const Key& master);
/// Each revocation gives the site a key that its earlier ones say nothing of.
Key derive_site_key(const Key& master, int site, int revocations = 0);

}  // namespace ranpool::node
