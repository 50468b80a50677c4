#include "node/gmac.h"

#include <stdexcept>

namespace ranpool::node {
namespace {

void encrypt_block(const unsigned char* in, unsigned char* out, const void* aes) {
  EVP_Cipher(static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(aes)), out, in, sizeof(Gmac::Tag));
}

}  // namespace

Gmac::Gmac(const Key& key)
    : aes_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), gcm_(nullptr, CRYPTO_gcm128_release) {
  if (aes_ && EVP_EncryptInit_ex(aes_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr) == 1) {
    gcm_.reset(CRYPTO_gcm128_new(aes_.get(), encrypt_block));
  }
  if (!gcm_) throw std::runtime_error("OpenSSL could not set up AES-128-GMAC");
}

Gmac::Tag Gmac::tag(Nonce nonce, Bytes data) {
  Tag tag;
  CRYPTO_gcm128_setiv(gcm_.get(), nonce.data(), nonce.size());
  CRYPTO_gcm128_aad(gcm_.get(), data.data(), data.size());
  CRYPTO_gcm128_tag(gcm_.get(), tag.data(), tag.size());
  return tag;
}

}  // namespace ranpool::node
