#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/messages.h"
#include "protocol/pool_map.h"
#include "server/admission/cost_scale.h"
#include "server/admission/request.h"

namespace ranpool::server {

/// What one shard has measured since it last told its host.
struct Measurements {
  JobTimes jobs;
  Nanos quickest_trip = kNever;  ///< to a site and back
  /// All of its core time so far that was not jobs, by a monotonic clock.
  Nanos overhead = 0;
  /// The decoding that is not done yet, of slots whose samples have all come.
  Nanos unfinished = 0;
  Nanos shortest_wait = kNever;  ///< of a plan, in its queue
};

/// What a shard needs of its host on the slot path. It is a slot old at most.
struct Outlook {
  double scale = 1;              ///< as CostScale
  Nanos largest_block = kNever;  ///< decoding beyond this much is left for the block's next attempt
  Nanos packets = kNever;        ///< what the shard can handle for the uplink in a slot
  bool cut_link = false;
};

/// Decides what one host takes on. Its shards post requests and collect the answers, from any threads at
/// once.
class HostAdmission {
 public:
  /// One site's requests for one slot.
  struct Posting {
    Direction direction = Direction::kUplink;
    Place place;
    /// If this server is the site's owner, and so has its share of the link: what its messages take of that.
    std::optional<std::int64_t> message_bytes;
    Nanos most_packets = kNever;   ///< what the standby can take
    Nanos quickest_trip = kNever;  ///< as in Measurements
  };

  virtual ~HostAdmission() = default;

  /// Each request comes back once, answered, from `collect`.
  virtual void post(const Posting& posting, std::span<Request> requests) = 0;
  /// Swaps the shard's answers into an empty vector. Returns when there may be more.
  virtual Nanos collect(Direction direction, int shard, Nanos now, std::vector<Request>& answers) = 0;
  /// Once a slot, from each shard.
  virtual Outlook tick(int shard, Nanos now, const Measurements& measured) = 0;

  // A baseline needs none of the rest.

  /// All of the core time that the host's heartbeats have taken so far. This takes no lock.
  virtual void on_heartbeats(Nanos /*overhead*/) {}
  /// The uplink work that the partner is expected to have granted has changed by this much.
  virtual void expect(const Place& /*place*/, Work /*more*/) {}
  /// A plan for a partner has come, and its work is expected. A slot's own requests wait for these.
  virtual void on_partners_plan(Slot /*slot*/) {}
  /// The site is running, whichever servers it uses.
  virtual void hear(int /*site*/, Slot /*slot*/) {}

  /// The uplink work that would still have fitted after this server's own sites had been served, if they
  /// have.
  virtual std::optional<Nanos> room_after(Slot /*slot*/) { return std::nullopt; }
  /// The partner's.
  virtual void on_room(NodeId /*partner*/, Slot /*slot*/, Nanos /*room*/) {}
  /// Books a block that already has its link bytes, if it fits.
  virtual bool try_take(const Request& /*request*/) { return false; }

  /// The work that could be added now without making any admitted slot late.
  virtual Nanos slack(int /*lane*/) { return 0; }
  /// Whether some of the cores' time is wanted by nobody, for work that can wait. This takes no lock.
  virtual bool has_spare_time() const { return true; }
  /// Books work that starts now and was never admitted: a hedge, or the recovery of a block.
  virtual void add_unplanned(int /*lane*/, Nanos /*work*/) {}

  /// For the shard that talks to the dealer: a report to send, and in `wake` when to ask again.
  virtual std::optional<protocol::LinkReport> take_report(Nanos /*now*/, Nanos& /*wake*/) {
    return std::nullopt;
  }
  virtual void on_deal(Direction /*direction*/, Slot /*slot*/, std::int64_t /*bytes*/) {}
};

/// What one host has to admit against.
struct HostShape {
  NodeId self;
  int shards = 1;
  int lanes = 1;  ///< core c runs only the jobs of lane `c % lanes`
};

/// The one that the settings' policy names. `settings` outlives it.
std::unique_ptr<HostAdmission> make_host_admission(const protocol::Settings& settings,
                                                   const protocol::PoolMap& map, HostShape shape);

}  // namespace ranpool::server
