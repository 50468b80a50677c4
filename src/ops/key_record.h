#pragma once

#include <set>

#include "ops/key_file.h"

namespace ranpool::ops {

/// Which master key one pool has, and which of its sites' keys are revoked. Its numbers only rise, so neither
/// an old file nor an old copy of the record brings a key back. It holds no secret.
class KeyRecord {
 public:
  explicit KeyRecord(std::int64_t epoch) : epoch_(epoch) {}

  /// Until it does, it allows any.
  bool names_master() const { return masters_.contains(epoch_); }
  /// Names that file's key, whichever it has named before: at a pool's first start, or on the operator's
  /// word.
  void enter(const KeyFile& master);
  /// Takes over what `ranpool keys` has done to that file since, as it may while the store is away.
  void follow(const KeyFile& master);
  /// Adds what another's `text` has. Damage ends the reading.
  void merge(const std::string& text);
  std::string text() const;

  /// What is left of that file: the named key and those that follow it, with all revocations.
  std::optional<KeyFile> allowed_of(KeyFile master) const;

 private:
  struct Master {
    std::int64_t number = 0;
    std::string name;
    auto operator<=>(const Master&) const = default;
  };

  /// The oldest first.
  std::vector<node::Key> allowed_keys(const KeyFile& master) const;
  bool is_past(const std::string& name, const KeyFile& master) const;
  void name(const node::Key& key, std::int64_t least_number);

  std::int64_t epoch_;
  std::map<std::int64_t, Master> masters_;             ///< by epoch, since etcd's key outlives its pool
  std::map<std::string, std::map<int, int>> revoked_;  ///< by the master key's name, as in a KeyFile

  // 0.7.1 named no master, and wrote these instead. Nothing else adds to them.
  std::set<std::string> retired_;
  std::set<std::pair<std::string, std::string>> rotated_;  ///< the new key and the old, in place of `earlier`
};

}  // namespace ranpool::ops
