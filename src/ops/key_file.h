#pragma once

#include <filesystem>
#include <vector>

#include "node/keys.h"

namespace ranpool::ops {

inline constexpr std::size_t kDigitsOfAName = 16;

/// Stands for a key in one pool's KeyRecord, and is no secret.
std::string name_of_key(const node::Key& key, std::int64_t epoch);
bool is_name_of_key(std::string_view word);

/// What one file of keys says: the master's, or a site's. At version 0 it is a bare key, as in every release.
struct KeyFile {
  /// What is sent with.
  node::Key key{};
  /// What is accepted too, in the first and the second part of a rotation. It has one of them at most.
  std::optional<node::Key> next = {};
  std::optional<node::Key> previous = {};
  /// In the master's: how often each site's key has been revoked.
  std::map<int, int> revoked = {};
  /// In the master's: the names of the last keys that it has retired, and of the entries of the KeyRecord
  /// that stood when it did. The oldest come first.
  std::vector<std::string> earlier = {};
  /// Of the folder, when this file last changed.
  std::int64_t version = 0;

  /// Throws InputError, which never quotes the file.
  static KeyFile read(const std::filesystem::path& file);
  /// A reader or a power cut finds the old file or the new. It keeps the old one's owner and mode, and is
  /// otherwise private. Throws std::system_error.
  void write(const std::filesystem::path& file) const;

  /// Adds a name to `earlier`, unless it is there or is empty.
  void note_earlier(const std::string& name);

  /// The file that this master gives a site.
  KeyFile of_site(int site) const;
  std::optional<node::Key> also_accepted() const { return next ? next : previous; }
  /// The older first.
  std::vector<node::Key> keys() const;
  /// Stands for all but the version, and is no secret.
  std::string digest() const;

  bool operator==(const KeyFile&) const = default;
};

}  // namespace ranpool::ops
