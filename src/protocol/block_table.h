#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/unordered_set.hpp>
#include <vector>

#include "base/arena.h"
#include "base/random.h"
#include "protocol/messages.h"

namespace ranpool::protocol {

/// Membership of one List, which ends by itself when the member is destroyed.
using ListHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T, ListHook T::*Hook>
using List = boost::intrusive::list<T, boost::intrusive::member_hook<T, ListHook, Hook>,
                                    boost::intrusive::constant_time_size<false>>;

struct BlockEntry : boost::intrusive::unordered_set_base_hook<> {
  CopyId id;
};

/// Objects derived from BlockEntry, by copy, in an arena. It is chained and never rehashes, since a rehash
/// would stall a slot.
template <typename T>
class BlockTable {
 public:
  /// `buckets` is a power of two. With a `secret`, no sender can choose blocks that share one.
  BlockTable(Arena& arena, std::size_t buckets, std::uint64_t secret = 0)
      : arena_(arena),
        buckets_(buckets),
        set_(typename Set::bucket_traits(buckets_.data(), buckets), Hash{secret}) {}
  ~BlockTable() {
    set_.clear_and_dispose([this](T* entry) { arena_.destroy(entry); });
  }
  BlockTable(const BlockTable&) = delete;
  BlockTable& operator=(const BlockTable&) = delete;

  T* find(const CopyId& id) {
    const auto found = set_.find(id);
    return found == set_.end() ? nullptr : &*found;
  }
  /// The block must be absent. Null if the arena is full.
  T* insert(const CopyId& id) {
    T* entry = arena_.create<T>();
    if (entry == nullptr) return nullptr;
    entry->id = id;
    set_.insert(*entry);
    return entry;
  }
  void erase(T& entry) {
    set_.erase(set_.iterator_to(entry));
    arena_.destroy(&entry);
  }
  auto begin() const { return set_.begin(); }
  auto end() const { return set_.end(); }
  std::size_t size() const { return set_.size(); }

 private:
  struct Key {
    using type = CopyId;
    const CopyId& operator()(const T& entry) const { return entry.id; }
  };
  struct Hash {
    std::uint64_t secret = 0;
    std::size_t operator()(const CopyId& id) const { return mix(mix(secret + id.user, id.run), id.seq); }
  };
  using Set =
      boost::intrusive::unordered_set<T, boost::intrusive::key_of_value<Key>, boost::intrusive::hash<Hash>,
                                      boost::intrusive::power_2_buckets<true>>;

  Arena& arena_;
  std::vector<typename Set::bucket_type> buckets_;
  Set set_;
};

}  // namespace ranpool::protocol
