#pragma once

#include <openssl/types.h>

#include <memory>
#include <vector>

#include "base/ids.h"
#include "node/gmac.h"

namespace ranpool::node {

/// A long-lived key, which makes subkeys and never a tag. One thread at a time uses one.
class ParentKey {
 public:
  explicit ParentKey(const Key& key);

  /// Neither of these allocates.
  void set_key(const Key& key);
  /// By NIST SP 800-108's counter mode with AES-CMAC.
  Key derive(NodeId sender, Life life, std::uint64_t salt);

 private:
  Key encrypt(const Key& block);

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> aes_;
  Key k1_{};
};

/// The subkeys that one thread has lately used, expanded. The oldest makes way, and is derived again if it is
/// still in use. No call allocates.
class SubkeyCache {
 public:
  struct Name {
    const Key* parent = nullptr;  ///< which stays there, unchanged, for as long as the cache does
    std::uint64_t salt = 0;
    Life life = 0;
    NodeId sender;

    bool operator==(const Name&) const = default;
  };

  explicit SubkeyCache(std::size_t capacity);

  /// Null unless it has been kept.
  Gmac* find(const Name& name) const;
  /// Derives it in a spare place, which the next `try_out` takes again unless `keep` comes first. So a name
  /// that nobody has vouched for displaces nothing.
  Gmac& try_out(const Name& name);
  void keep();

 private:
  struct Entry {
    Name name;  ///< with no parent until it is first used
    std::unique_ptr<Gmac> gmac;
    Entry* next = nullptr;  ///< in its bucket
  };

  std::size_t bucket_of(const Name& name) const;

  std::vector<Entry> entries_;  ///< a ring, in which the oldest follows the spare
  std::size_t spare_ = 0;
  std::vector<Entry*> buckets_;
  ParentKey parent_{Key{}};
  const Key* expanded_ = nullptr;  ///< in `parent_`
};

}  // namespace ranpool::node
