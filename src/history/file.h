#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/ids.h"

namespace ranpool::history {

/// RUN_DIR/history.
std::filesystem::path folder_of(const std::filesystem::path& run_dir);

/// Reads and writes at given offsets, from any threads. Throws std::system_error.
class File {
 public:
  enum class Mode : std::uint8_t { kRead, kWrite, kReplace };

  File(const std::filesystem::path& path, Mode mode);
  /// RUN_DIR/history/NODE, making the folder if need be.
  static File of_node(const std::filesystem::path& run_dir, NodeId node, Mode mode);
  /// A file with no name, in the system's folder for temporary files.
  static File temporary();
  File(File&& other) noexcept;
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  File& operator=(File&&) = delete;
  ~File();

  /// Fills `out`, unless the file ends first. Returns the bytes read.
  std::size_t read(std::uint64_t offset, MutableBytes out) const;
  void write(std::uint64_t offset, Bytes bytes) const;
  /// Returns once what was written would outlast a power cut, unless this thread uses a Syncer.
  void sync() const;
  /// From now on past the page cache, if the file system can, and until a write is not aligned as its device
  /// needs.
  void bypass_cache() const;
  void drop_cache() const;

 private:
  File(int descriptor, std::string name);

  int descriptor_;
  std::string name_;
};

}  // namespace ranpool::history
