#pragma once

#include "base/bytes.h"
#include "protocol/settings.h"

namespace ranpool::rig {

/// The endpoint's record of the pool map, in memory or a file that a crash may leave half written. It has two
/// checked halves, and a new record spares one of them. Zeroed bytes hold the empty record, with serial 0.
class SavedMap {
 public:
  struct Record {
    std::uint64_t serial = 0;  ///< rises with each
    Bytes bytes;
  };

  static std::size_t bytes_for(const protocol::Settings& settings);

  /// `memory` outlives it.
  explicit SavedMap(MutableBytes memory);

  /// Its bytes are valid until the next `put`.
  Record latest() const { return latest_; }
  /// Ignores a record that is no newer. It spares the latest, unless that is not known to be whole.
  void put(const Record& record, bool latest_is_whole = true);
  /// Forgets all that is newer than `other`'s.
  void go_back_to(const SavedMap& other);

 private:
  MutableBytes half(int which) const {
    return memory_.subspan(which * memory_.size() / 2, memory_.size() / 2);
  }
  void find_latest();

  MutableBytes memory_;
  Record latest_;
  int latest_half_ = 0;
};

}  // namespace ranpool::rig
