#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "daemon/state/part_table.h"
#include "history/ring.h"
#include "node/air_clock.h"
#include "node/carrier_counters.h"
#include "node/counters.h"
#include "node/duty.h"
#include "protocol/settings.h"

namespace ranpool::daemon {

/// Servers, sites, upper nodes and the switch.
std::vector<NodeId> all_nodes(const protocol::Settings& settings);
/// Of a node's history ring.
std::size_t ring_bytes(const protocol::Settings& settings, double time_scale, NodeKind kind);

/// A part that a process reads or writes.
struct Need {
  NodeId node;
  Part part;
  std::size_t size;
};
/// Those of a node that the process runs.
std::vector<Need> own_needs(const protocol::Settings& settings, double time_scale, NodeId node,
                            std::size_t surviving_bytes);
/// Every process keeps the pool map's orders for all nodes.
std::vector<Need> common_needs(const protocol::Settings& settings);
/// Adds the part, unless one is there that will do. Counters that another release listed otherwise are
/// carried over by name. The node must not be running.
PartTable::Extent provide(PartTable& table, const Need& need);

/// All that must outlive a process: one file that any number of them map. Each part starts zeroed.
class NodeMemory {
 public:
  /// Between the launcher and a node. A process uses that of its first node, but for the clocks and
  /// `duty`.
  struct Control {
    alignas(64) std::atomic<Nanos> clock_offset;  ///< the steps of the host's clock that the launcher plays
    node::AirClock clock;
    alignas(64) std::atomic<Life> ready;  ///< the newest life that has been made and can start
    std::atomic<Nanos> start_at;          ///< when it is to
    std::atomic<Life> started;            ///< the newest life that did
    std::atomic<Nanos> started_at;
    std::atomic<Life> lives_forgotten;  ///< by reboots: the protocol's count is behind the history's
    alignas(64) node::Duty duty;
  };

  /// With the parts that the file has now.
  explicit NodeMemory(const live::Descriptor& file);

  /// 0 until the launcher has chosen one. By the monotonic clock, on which all of a run's processes agree
  /// even if the host's is stepped between their starts.
  std::atomic<live::WallNanos>& epoch() const;
  Control& control(NodeId node) const;
  /// That of a node which was added after the state was opened is in the process's own memory.
  node::Duty& duty(NodeId node) const;
  /// By the node's clock, or while that is unset by its host's.
  Nanos air_time(NodeId node, const live::Timebase& timebase) const;
  node::Counters& counters(NodeId node) const;
  /// Finds those of a site's own carriers, or at an upper node of any. Added sites' are kept as their duties
  /// are.
  std::function<node::CarrierCounters&(CarrierId)> carrier_counters(NodeId node) const;
  history::Ring ring(NodeId node) const { return history::Ring(part(node, Part::kRing)); }
  MutableBytes surviving(NodeId node) const { return part(node, Part::kSurviving); }
  MutableBytes part(NodeId node, Part which) const;

 private:
  struct Added {
    std::mutex lock;
    std::map<NodeId, node::Duty> duties;
    std::map<CarrierId, node::CarrierCounters> carriers;
  };

  std::unique_ptr<Added> added_ = std::make_unique<Added>();
  PartTable table_;
  std::unique_ptr<live::Mapping> mapping_;
};

}  // namespace ranpool::daemon
