#include "node/subkeys.h"

#include <openssl/evp.h>

#include <bit>
#include <stdexcept>
#include <utility>

#include "base/wire.h"

namespace ranpool::node {

// The CMAC of one whole block is AES(block ^ K1) (SP 800-38B, 6.2). OpenSSL's own CMAC allocates when it is
// given its key again, and up to 3.0.2 does not start afresh when it is not.
ParentKey::ParentKey(const Key& key) : aes_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (!aes_ || EVP_EncryptInit_ex(aes_.get(), EVP_aes_128_ecb(), nullptr, nullptr, nullptr) != 1) {
    throw std::runtime_error("OpenSSL could not set up AES-128");
  }
  set_key(key);
}

void ParentKey::set_key(const Key& key) {
  if (EVP_EncryptInit_ex(aes_.get(), nullptr, nullptr, key.data(), nullptr) != 1) {
    throw std::runtime_error("OpenSSL could not expand a key");
  }
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  const Key of_zeros = encrypt({});
  WireReader(of_zeros).get(high, low);
  WireWriter(k1_.data()).put(high << 1 | low >> 63, low << 1 ^ (high >> 63) * 0x87);
}

Key ParentKey::encrypt(const Key& block) {
  Key result{};
  int size = 0;
  if (EVP_EncryptUpdate(aes_.get(), result.data(), &size, block.data(), static_cast<int>(block.size())) !=
      1) {
    throw std::runtime_error("OpenSSL could not derive a subkey");
  }
  return result;
}

Key ParentKey::derive(NodeId sender, Life life, std::uint64_t salt) {
  // The counter, a label and the context fill one block, so two contexts never give the same subkey.
  Key input{};
  WireWriter(input.data()).put(std::uint8_t{1}, std::uint8_t{'G'}, sender, life, salt);
  for (std::size_t i = 0; i < input.size(); ++i) input[i] ^= k1_[i];
  return encrypt(input);
}

SubkeyCache::SubkeyCache(std::size_t capacity)
    : entries_(capacity + 1), buckets_(std::bit_ceil(entries_.size())) {
  for (Entry& entry : entries_) entry.gmac = make_gmac(Key{});
}

std::size_t SubkeyCache::bucket_of(const Name& name) const {
  // One process has one salt, so its subkeys may differ in the parent alone, or in the sender alone.
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const std::uint64_t rest = std::uint64_t{name.life} << 16 | name.sender.raw();
  const std::uint64_t mixed =
      (reinterpret_cast<std::uintptr_t>(name.parent) ^ name.salt) * kGoldenRatio + rest;
  return ((mixed ^ mixed >> 32) * kGoldenRatio >> 32) & (buckets_.size() - 1);
}

Gmac* SubkeyCache::find(const Name& name) const {
  for (const Entry* entry = buckets_[bucket_of(name)]; entry != nullptr; entry = entry->next) {
    if (entry->name == name) return entry->gmac.get();
  }
  return nullptr;
}

Gmac& SubkeyCache::try_out(const Name& name) {
  Entry& spare = entries_[spare_];
  spare.name = name;
  if (std::exchange(expanded_, name.parent) != name.parent) parent_.set_key(*name.parent);
  spare.gmac->set_key(parent_.derive(name.sender, name.life, name.salt));
  return *spare.gmac;
}

void SubkeyCache::keep() {
  Entry& kept = entries_[spare_];
  kept.next = std::exchange(buckets_[bucket_of(kept.name)], &kept);
  spare_ = (spare_ + 1) % entries_.size();
  const Entry& oldest = entries_[spare_];
  if (oldest.name.parent == nullptr) return;
  Entry** link = &buckets_[bucket_of(oldest.name)];
  while (*link != &oldest) link = &(*link)->next;
  *link = oldest.next;
}

}  // namespace ranpool::node
