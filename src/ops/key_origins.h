#pragma once

#include <istream>
#include <set>

#include "ops/key_file.h"

namespace ranpool::ops {

/// Which master key each site's key was made from, by their names. A site cannot tell that from its file. It
/// keeps only the last few masters, since each takes 16 bytes a site.
class KeyOrigins {
 public:
  /// Adds the keys that this file's oldest key gives so many sites.
  void add(const KeyFile& master, int sites, std::int64_t epoch);
  /// Adds the rest of a line of `text`, after its word and the master's name.
  void read(const std::string& master, std::istream& in);
  /// Makes that master the last one, and forgets those that are then too old.
  void keep_up_to(const std::string& master);
  std::string text(std::int64_t epoch) const;

  /// The master's name, or empty if it is not known.
  std::string of(const std::string& site_key) const;

 private:
  struct List {
    int rank = 0;
    std::set<std::string> site_keys;
  };

  std::map<std::string, List> lists_;
};

}  // namespace ranpool::ops
