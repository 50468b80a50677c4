#pragma once

#include <openssl/evp.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace ranpool {

/// The reference cases' payloads.
inline std::vector<std::uint8_t> shake128(const std::string& text, std::size_t bytes) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::vector<std::uint8_t> out(bytes);
  EVP_DigestInit(context.get(), EVP_shake128());
  EVP_DigestUpdate(context.get(), text.data(), text.size());
  EVP_DigestFinalXOF(context.get(), out.data(), out.size());
  return out;
}

}  // namespace ranpool
