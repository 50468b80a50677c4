#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>

#include "history/file.h"
#include "history/format.h"
#include "history/stream.h"
#include "protocol/settings.h"
#include "rig/check/asked_slots.h"
#include "rig/check/moves.h"
#include "rig/check/switch_delays.h"

namespace ranpool::rig {

/// What a node recorded about itself rather than about a carrier.
struct NodeNotes {
  std::vector<history::Late> late;  ///< in order, without overlap
  std::map<Life, Nanos> last_acts;
  std::vector<Nanos> forgot;   ///< when a site started without its memory, in order
  bool marks_doubt = true;     ///< release 0.1.0 did not
  std::set<Nanos> plays_loss;  ///< the switch's: the starts of the events whose losses it recorded
  std::vector<history::LostPacket> lost_packets;  ///< in order
  AskedSlots asked;
  std::set<Slot> new_draws;  ///< from which a life of the rig's site or upper node drew its arrivals afresh

  bool late_during(Nanos from, Nanos to) const;
};

/// What the upper nodes recorded about one site.
struct SiteNotes {
  std::set<NodeId> uppers;  ///< the one that it is dealt to, and any other that has read its ledger
  std::vector<Resumption> resumptions;  ///< in order
  AskedSlots asked;
};

/// A run's events, sorted by carrier. No promise relates two carriers, so each can be checked alone. What
/// does not fit in `memory_bytes` waits in a temporary file.
class SortedHistory {
 public:
  static constexpr std::size_t kDefaultMemoryBytes = std::size_t{512} << 20;

  /// Throws InputError if a node's stream is missing, or holds an event that the node cannot have seen.
  SortedHistory(const protocol::Settings& settings, std::span<const history::Stream> streams, int threads,
                std::size_t memory_bytes = kDefaultMemoryBytes);

  /// Calls `visit(event, node)`: first for the site's events, then the servers', then the upper layers'. Each
  /// node's come in the order it wrote them, and the application's calls in the order of their Moves.
  void for_each(CarrierId carrier, auto&& visit) const {
    std::vector<std::uint8_t> buffer;
    for (const Chunk& chunk : carriers_[carrier]) {
      const NodeId node = chunk.stream->node();
      chunk.stream->visit_run(load(chunk, buffer), [&](const auto& event, Bytes) { visit(event, node); });
    }
  }

  /// So that the longest check does not start last.
  std::vector<CarrierId> carriers_largest_first() const;
  const NodeNotes& notes(NodeId node) const;
  const SiteNotes& of_site(int site) const { return sites_[site]; }
  const SwitchDelays& switch_delays() const { return switch_delays_; }
  std::uint64_t events() const { return events_; }
  std::uint64_t lost_events() const { return lost_events_; }
  /// Of the nodes that lost any.
  const std::map<NodeId, std::uint64_t>& lost_events_by_node() const { return lost_events_by_node_; }

 private:
  struct Chunk {
    const history::Stream* stream = nullptr;
    std::vector<std::uint8_t> bytes;  ///< empty if they are in the file
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  void sort_stream(const protocol::Settings& settings, const history::Stream& stream, const Moves& moves);
  void sort_spell(const protocol::Settings& settings, int site, const Moves::Spell& spell);
  void store(CarrierId carrier, const history::Stream& stream, Bytes bytes);
  Bytes load(const Chunk& chunk, std::vector<std::uint8_t>& buffer) const;

  std::vector<std::vector<Chunk>> carriers_;
  std::map<NodeId, NodeNotes> notes_;
  std::vector<SiteNotes> sites_;
  SwitchDelays switch_delays_;
  std::uint64_t lost_events_ = 0;
  std::map<NodeId, std::uint64_t> lost_events_by_node_;

  std::mutex mutex_;
  std::uint64_t events_ = 0;
  std::size_t memory_left_;
  std::optional<history::File> spill_;
  std::uint64_t spilled_ = 0;
};

}  // namespace ranpool::rig
