#include "node/subkeys.h"

#include <bit>
#include <utility>

#include "base/wire.h"

namespace ranpool::node {

void Subkey::set_keys(const Keys& keys) {
  gmac_->set_key(keys.of_gmac);
  cover_.set_key(keys.of_cover);
}

// The CMAC of one whole block is AES(block ^ K1) (SP 800-38B, 6.2). OpenSSL's own CMAC allocates when it is
// given its key again, and up to 3.0.2 does not start afresh when it is not.
void ParentKey::set_key(const Key& key) {
  aes_.set_key(key);
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  const Key of_zeros = aes_.encrypt({});
  WireReader(of_zeros).get(high, low);
  WireWriter(k1_.data()).put(high << 1 | low >> 63, low << 1 ^ (high >> 63) * 0x87);
}

Subkey::Keys ParentKey::derive(NodeId sender, Life life, std::uint64_t salt) {
  const auto block = [&](std::uint8_t counter) {
    // The counter, a label and the context fill one block, so two contexts never give the same subkey.
    Key input{};
    WireWriter(input.data()).put(counter, std::uint8_t{'G'}, sender, life, salt);
    for (std::size_t i = 0; i < input.size(); ++i) input[i] ^= k1_[i];
    return aes_.encrypt(input);
  };
  return {block(1), block(2)};
}

SubkeyCache::SubkeyCache(std::size_t capacity)
    : entries_(capacity + 1), buckets_(std::bit_ceil(entries_.size())) {}

std::size_t SubkeyCache::bucket_of(const Name& name) const {
  // One process has one salt, so its subkeys may differ in the parent alone, or in the sender alone.
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const std::uint64_t rest = std::uint64_t{name.life} << 16 | name.sender.raw();
  const std::uint64_t mixed =
      (reinterpret_cast<std::uintptr_t>(name.parent) ^ name.salt) * kGoldenRatio + rest;
  return ((mixed ^ mixed >> 32) * kGoldenRatio >> 32) & (buckets_.size() - 1);
}

Subkey* SubkeyCache::find(const Name& name) {
  for (Entry* entry = buckets_[bucket_of(name)]; entry != nullptr; entry = entry->next) {
    if (entry->name == name) return &entry->subkey;
  }
  return nullptr;
}

Subkey& SubkeyCache::try_out(const Name& name) {
  Entry& spare = entries_[spare_];
  spare.name = name;
  if (std::exchange(expanded_, name.parent) != name.parent) parent_.set_key(*name.parent);
  spare.subkey.set_keys(parent_.derive(name.sender, name.life, name.salt));
  return spare.subkey;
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
