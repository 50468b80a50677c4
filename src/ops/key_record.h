#pragma once

#include <set>

#include "ops/key_file.h"
#include "ops/key_origins.h"

namespace ranpool::ops {

/// Which master key one pool has, and which of its sites' keys are revoked. It holds no secret.
///
/// What a command writes to the map's store is an *entry*, with a random name, and the record lists the
/// entries that have been replaced. So a copy tells a store that has gone back, whose entry it knows, from a
/// command that could not know of that copy. It mends the first, and obeys the second.
class KeyRecord {
 public:
  enum class From : std::uint8_t { kStore, kCopy };

  explicit KeyRecord(std::int64_t epoch) : epoch_(epoch) {}

  /// Until it does, it allows any.
  bool names_master() const { return masters_.contains(epoch_); }
  /// Empty until a command has named a key.
  std::string entry() const { return names_master() ? masters_.at(epoch_).entry : ""; }

  /// Names that file's key if it names none, as at a pool's first start. That yields to any entry.
  void propose(const KeyFile& master);
  /// Names that file's key in a new entry, unless it is known to be retired. It is for the store alone.
  void enter(const KeyFile& master);
  /// Says that a command has just given the site this count. It is for the store alone.
  void enter_revocation(int site, int times);
  /// Takes over what `ranpool keys` has done to that file since the entry, as it may while the store is away.
  void follow(const KeyFile& master);
  /// Lets so many sites tell that their keys are of the named master, if that file has it.
  void list_sites(const KeyFile& master, int sites);
  /// Adds what another's `text` has. Damage ends the reading.
  void merge(const std::string& text, From from = From::kStore);
  std::string text() const;

  /// What is left of that file: the named key and those that follow it, with all revocations.
  std::optional<KeyFile> allowed_of(KeyFile master) const;
  /// And of a site's, without the keys of masters that the pool no longer has.
  std::optional<KeyFile> allowed_of_site(const KeyFile& site) const;

 private:
  struct Master {
    std::int64_t number = 0;  ///< orders only those of one entry
    std::string name;
    std::string entry = {};
    auto operator<=>(const Master&) const = default;
  };
  using Revocations = std::map<std::string, std::pair<int, int>>;  ///< a site and its count, by entry

  /// The oldest first.
  std::vector<node::Key> allowed_keys(const KeyFile& master) const;
  bool is_past(const Master& named, const KeyFile& master) const;
  bool is_retired(const std::string& name) const;
  bool name_oldest(const KeyFile& master);
  void name(const node::Key& key, std::int64_t least_number);
  void take(Master& own, const Master& other, const std::set<std::string>& its_replaced, From from);
  void obey(const Revocations& stored);

  std::int64_t epoch_;
  std::map<std::int64_t, Master> masters_;             ///< by epoch, since etcd's key outlives its pool
  std::set<std::string> replaced_;                     ///< entries
  std::map<std::string, std::map<int, int>> revoked_;  ///< by the master key's name, as in a KeyFile
  Revocations revocations_;
  std::set<std::string> retired_;
  KeyOrigins origins_;
  /// The new key and the old. 0.7.1 wrote them in place of `earlier`, and nothing else adds to them.
  std::set<std::pair<std::string, std::string>> rotated_;
};

}  // namespace ranpool::ops
