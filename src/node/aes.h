#pragma once

#include <openssl/types.h>

#include <memory>

#include "node/keys.h"

namespace ranpool::node {

/// OpenSSL's AES-128, for single blocks. One thread at a time uses one, and only its constructor allocates.
class Aes {
 public:
  using Block = std::array<std::uint8_t, 16>;

  /// It has no key yet.
  Aes();

  void set_key(const Key& key);
  Block encrypt(const Block& block);

 private:
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

}  // namespace ranpool::node
