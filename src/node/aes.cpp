#include "node/aes.h"

#include <openssl/evp.h>

#include <stdexcept>

namespace ranpool::node {

Aes::Aes() : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (!context_ || EVP_EncryptInit_ex(context_.get(), EVP_aes_128_ecb(), nullptr, nullptr, nullptr) != 1)
    throw std::runtime_error("OpenSSL could not set up AES-128");
}

void Aes::set_key(const Key& key) {
  if (EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, key.data(), nullptr) != 1)
    throw std::runtime_error("OpenSSL could not expand a key");
}

Aes::Block Aes::encrypt(const Block& block) {
  Block result{};
  if (EVP_Cipher(context_.get(), result.data(), block.data(), sizeof block) <= 0)
    throw std::runtime_error("OpenSSL could not encrypt a block");
  return result;
}

}  // namespace ranpool::node
