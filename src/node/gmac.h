#pragma once

#include <openssl/evp.h>
#include <openssl/modes.h>

#include <memory>

#include "base/bytes.h"
#include "node/keys.h"

namespace ranpool::node {

/// AES-128-GMAC (NIST SP 800-38D) under one key. It uses OpenSSL's GCM layer directly, because the EVP
/// interface looks parameters up by name on every call, which costs more than checking a small datagram.
class Gmac {
 public:
  using Nonce = std::span<const std::uint8_t, 12>;
  using Tag = std::array<std::uint8_t, 16>;

  explicit Gmac(const Key& key);
  Tag tag(Nonce nonce, Bytes data);

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> aes_;
  std::unique_ptr<GCM128_CONTEXT, decltype(&CRYPTO_gcm128_release)> gcm_;
};

}  // namespace ranpool::node
