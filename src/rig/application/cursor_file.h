#pragma once

#include <span>

#include "base/arena.h"
#include "node/counters.h"
#include "node/disk.h"
#include "protocol/settings.h"

namespace ranpool::rig {

/// An application's cursors on a real disk. It is overwritten in place, which a full disk allows. Cursors
/// only rise and none straddles a sector, so a torn write leaves each as it was or as it was to be.
class CursorFile {
 public:
  /// The disk and the counters outlive it.
  CursorFile(const protocol::Settings& settings, std::size_t places, node::Disk& disk,
             node::Counters& counters);
  CursorFile(const CursorFile&) = delete;
  CursorFile& operator=(const CursorFile&) = delete;
  ~CursorFile() { disk_.wait(); }

  /// By place, as last read or written; zeros if there was no file.
  std::span<const Seq> cursors() const { return cursors_; }
  /// Only when it is not busy.
  void write(std::span<const Seq> cursors);
  /// Of the last write. A failure is counted, and told once.
  node::Disk::State state();

 private:
  node::Disk& disk_;
  node::Counters& counters_;
  node::Disk::FileNumber file_;
  std::size_t bytes_;
  Arena pages_;
  std::span<Seq> cursors_;
  bool writing_ = false;
};

}  // namespace ranpool::rig
