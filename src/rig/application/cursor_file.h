#pragma once

#include <span>

#include "base/arena.h"
#include "node/counters.h"
#include "node/disk.h"
#include "protocol/settings.h"
#include "rig/application/saved_map.h"

namespace ranpool::rig {

/// An application's cursors on a real disk. It is overwritten in place, which a full disk allows. Cursors
/// do not straddle sectors, so a torn write leaves each as it was or as it was to be. Those of users that are
/// set aside follow the places' own. They seldom change, and are then synced before the places' are written.
/// So is the record of the pool map, which comes last.
///
/// The layout depends on the pool's size, so each size has a file. The others are read, and never written.
class CursorFile {
 public:
  /// The disk and the counters outlive it. Throws rather than start from less than was saved.
  CursorFile(const protocol::Settings& settings, int upper, node::Disk& disk, node::Counters& counters);
  CursorFile(const CursorFile&) = delete;
  CursorFile& operator=(const CursorFile&) = delete;
  ~CursorFile() { disk_.wait(); }

  /// A file of 0.3.0 or earlier does not say how many sites its pool had, so an empty one beside it must.
  /// Returns that one if it is yet to be made. The pool is known to have had `least_sites`. It writes
  /// nothing, and throws InputError if the file could be of several sizes, or as the constructor would.
  static std::optional<node::Disk::FileNumber> find_missing_date(const protocol::Settings& settings,
                                                                 int upper, int least_sites,
                                                                 node::Disk& disk);
  /// Makes that file, before the constructor takes the pool to have had today's size.
  static void date(const protocol::Settings& settings, int upper, int least_sites, node::Disk& disk);

  /// As found at the start; zeros if there was no file.
  std::span<const Seq> cursors() const { return found_; }
  SavedMap::Record map() const { return map_.latest(); }
  /// Whether an earlier life saved anything for this very size.
  bool is_inherited() const { return is_inherited_; }
  /// Only when it is not busy.
  void write(std::span<const Seq> cursors, bool aside_changed, const SavedMap::Record& map);
  /// Of the last write. A failure is counted, and told once.
  node::Disk::State state();
  /// Whether it must be written though nothing has changed. Not while a write is under way.
  bool is_lost();
  /// Takes it for lost.
  void distrust();

 private:
  struct Layout {
    Layout(const protocol::Settings& settings, int upper);
    std::size_t places;
    std::size_t cursors;
    std::size_t map_at;
    std::size_t map_bytes;
    std::size_t bytes;
  };

  void start(std::size_t bytes);
  /// Zeros where the file has nothing.
  std::vector<std::uint8_t> read(node::Disk::FileNumber file, const Layout& layout) const;
  MutableBytes load();
  void take_over(const protocol::Settings& settings, int upper);
  /// For each place, keeps whichever is further, and `file`'s if neither is.
  void merge(Bytes file, const Layout& layout);
  void keep(const SavedMap::Record& map);

  node::Disk& disk_;
  node::Counters& counters_;
  node::Disk::FileNumber file_;
  Layout layout_;
  Arena pages_;
  MutableBytes image_;
  std::span<Seq> cursors_;
  SavedMap map_;
  std::vector<Seq> of_places_;  ///< that wait for the others' sync
  std::vector<Seq> found_;
  bool is_inherited_;
  bool writing_ = false;
  bool aside_unsynced_ = false;
  bool map_unsynced_ = false;
  bool is_whole_ = false;
  bool is_lost_ = false;
  std::uint64_t losses_ = 0;  ///< the disk's
};

}  // namespace ranpool::rig
