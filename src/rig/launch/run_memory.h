#pragma once

#include <atomic>
#include <map>

#include "history/ring.h"
#include "live/system.h"
#include "node/counters.h"
#include "node/duty.h"
#include "rig/capture/buffer.h"
#include "rig/scenario/scenario.h"
#include "rig/switch/port_stats.h"

namespace ranpool::rig {

inline constexpr std::size_t kMaxSwitchPorts = 16;

/// Servers, sites, upper nodes and the switch.
std::vector<NodeId> all_nodes(const protocol::Settings& settings);

/// Where each part of a RunMemory is.
struct MemoryLayout {
  struct Extent {
    std::size_t offset = 0;
    std::size_t size = 0;
  };
  struct Parts {
    Extent control;
    Extent counters;
    Extent ring;
    Extent surviving;
  };
  /// The first bytes of a saved one, which say who can use it.
  struct Stamp {
    live::WallNanos epoch = 0;
    std::uint64_t program = 0;
    std::uint64_t boot = 0;  ///< of the host: what a disk kept through a power cut may be a mix of any ages
    std::uint64_t network = 0;
    std::uint64_t file = 0;  ///< tells it from its copies, which may be of any age too
    bool operator==(const Stamp&) const = default;
  };

  explicit MemoryLayout(const Scenario& scenario);
  Stamp stamp(live::WallNanos epoch) const;
  /// All that the process of these nodes reads or writes, unless it captures packets.
  std::vector<Extent> touched_by(const std::vector<NodeId>& hosted) const;

  Extent front;
  std::map<NodeId, Parts> nodes;
  std::array<Extent, kMaxSwitchPorts> port_stats;
  Extent capture;
  std::size_t size = 0;
};

/// All of a live run that must outlive a process: one file that every process maps. It starts zeroed.
class RunMemory {
 public:
  /// Between the launcher and a node. A process uses that of its first node, but for `clock_offset` and
  /// `duty`.
  struct Control {
    alignas(64) std::atomic<Nanos> clock_offset;
    alignas(64) std::atomic<Life> ready;  ///< the newest life that has been made and can start
    std::atomic<Nanos> start_at;          ///< when it is to
    std::atomic<Life> started;            ///< the newest life that did
    std::atomic<Nanos> started_at;
    std::atomic<Life> lives_forgotten;  ///< by reboots: the protocol's count is behind the history's
    alignas(64) node::Duty duty;
  };

  /// Lengthens the file if need be.
  RunMemory(const Scenario& scenario, const live::Descriptor& file);

  /// 0 until the launcher has chosen one.
  std::atomic<live::WallNanos>& epoch() const;
  Control& control(NodeId node) const;
  node::Counters& counters(NodeId node) const;
  history::Ring ring(NodeId node) const;
  MutableBytes surviving(NodeId node) const;
  PortStats port_stats(std::size_t port) const;
  CaptureBuffer capture() const { return CaptureBuffer(bytes(layout_.capture)); }

 private:
  MutableBytes bytes(MemoryLayout::Extent extent) const {
    return mapping_->bytes().subspan(extent.offset, extent.size);
  }

  MemoryLayout layout_;
  std::unique_ptr<live::Mapping> mapping_;
};

}  // namespace ranpool::rig
