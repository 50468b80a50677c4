#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "live/system.h"

namespace ranpool::daemon {

/// The first bytes of a state file, which say who can use it.
struct Stamp {
  /// Raise it only with a migration from the last: this is a released format.
  static constexpr std::uint64_t kFormat = 3;

  live::WallNanos epoch = 0;
  std::uint64_t format = 0;
  std::uint64_t boot = 0;   ///< of the host: what a disk kept through a power cut may be a mix of any ages
  std::uint64_t table = 0;  ///< where the PartTable is

  /// Zeros if the file has none.
  static Stamp of(const live::Descriptor& file);
  void write_to(const live::Descriptor& to) const;
};

/// These numbers are stored.
enum class Part : std::uint32_t {
  kControl = 1,
  kCounters,
  kCounterNames,  ///< in the order of their values, so that a release may add and remove counters
  kRing,
  kSurviving,
  kCarrierCounters,
  kFirstOfAnyOther = 100
};

/// Says where each node's parts lie in a state file. Parts are added as nodes come, and none ever moves, so
/// the file depends on no count of nodes, and processes of different releases can share it. One writer at a
/// time, who may die at any point. Throws std::system_error.
class PartTable {
 public:
  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };
  /// The largest page size in use.
  static constexpr std::uint64_t kPageBytes = 65'536;

  /// `file` outlives it. A file with no stamp has its table after the first page.
  explicit PartTable(const live::Descriptor& file);
  PartTable(const live::Descriptor& file, std::uint64_t offset);

  std::uint64_t offset() const { return offset_; }
  /// Of the last part.
  std::uint64_t end() const { return end_; }
  std::optional<Extent> find(NodeId node, Part part) const;
  /// Those that have this part.
  std::vector<NodeId> nodes_with(Part part) const;
  /// Empty if there is no such part.
  std::vector<std::uint8_t> read(NodeId node, Part part) const;

  /// A new part in place of any that there is: `content`, and then zeros.
  Extent add(NodeId node, Part part, std::size_t size, Bytes content = {});
  /// The same for bytes that are in the file already.
  void adopt(NodeId node, Part part, Extent extent);

 private:
  const live::Descriptor* file_;
  std::uint64_t offset_;
  std::uint64_t end_;
  std::uint64_t entries_ = 0;
  std::map<std::pair<NodeId, Part>, Extent> parts_;
};

}  // namespace ranpool::daemon
