#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <string>

#include "live/address_book.h"
#include "node/known_map.h"
#include "node/turns.h"
#include "protocol/settings.h"

/// The part of the pool map that changes while traffic flows: which nodes are in service, and which upper
/// node each site belongs to. Where each site's pair lies is fixed by the settings, in protocol::Placement.
namespace ranpool::membership {

enum class State : std::uint8_t {
  kIn,
  kDraining,  ///< ordered out by an operator
  kDrained,   ///< the node itself has said that it can be stopped
  kOut        ///< not expected back
};
inline constexpr std::array<std::string_view, 4> kStateNames = {"in", "draining", "drained", "out"};
constexpr std::string_view name_of(State state) { return kStateNames.at(static_cast<std::size_t>(state)); }

/// One version of the map. Version 0 has everything in service.
class PoolMap {
 public:
  using Retired = std::map<NodeId, std::vector<node::FolderId>>;  ///< each node's oldest first
  /// For each node, so that none can make the map grow without end. Earlier ones go to Stores::long_retired.
  static constexpr std::size_t kMostRetired = 16;

  /// `settings` outlives it.
  explicit PoolMap(const protocol::Settings& settings) : settings_(&settings) {}
  /// Throws InputError, also for the map of another pool, or of a larger one.
  PoolMap(const protocol::Settings& settings, const std::string& json);
  std::string json() const;

  std::int64_t version() const { return version_; }
  /// Throws InputError if there is none.
  void next_version();
  /// For a store that has gone back, so that nodes that know `known` take this map for a newer one. What it
  /// says of when nodes went may be too early, so that is moved to the next version too.
  void advance_to(std::int64_t known);
  /// Takes back the doubts of `advance_to` about nodes that had drained, if `last` is the very version that
  /// it was given. Returns whether that is a change, for the next version.
  bool restore_drained(const node::Members& last);
  /// Has all nodes take the settings' version of the configuration.
  void name_configuration() { configuration_ = std::max(configuration_, settings_->revision()); }
  State state(NodeId node) const;
  /// A change for the next version.
  void set(NodeId node, State state);
  /// For an upper node that was away. It lasts until the server is called back.
  void note_drained(NodeId server, const node::Drained& drained) {
    if (drained.boot != 0) drained_[server] = drained;
  }
  /// The same for `out`, with a date even if it is out already as a spare.
  void declare_dead(NodeId node);
  /// The upper node that has the site whenever it runs and is in service.
  int home_of(int site) const;
  /// Throws InputError unless they are a site, and an upper node that is in service.
  void move(NodeId site, NodeId upper);
  node::Members members() const;
  /// Of the spares that have joined.
  const std::map<NodeId, live::Address>& addresses() const { return addresses_; }
  /// Those that have not joined are out, whatever is stored.
  void leave_out(std::span<const NodeId> spares);
  /// Gives a spare of the book its address, or a removed one another. Throws InputError if it cannot have
  /// that one. `added` are all the nodes of this command.
  void join(NodeId spare, live::Address address, const live::AddressBook& book,
            std::span<const NodeId> added = {});
  /// Another folder has taken that one's place, for good. It does not move the version.
  void retire(NodeId node, node::FolderId folder);
  /// The same for those that were replaced before all that it lists.
  void retire_earlier(NodeId node, std::span<const node::FolderId> folders);
  bool is_retired(NodeId node, node::FolderId folder) const;
  const Retired& retired() const { return retired_; }
  bool operator==(const PoolMap&) const = default;

  /// Reads `server-N`, `site-N` or `upper-N` of this pool. Throws InputError.
  NodeId node_named(std::string_view name) const;
  int count(NodeKind kind) const;

  /// How many servers in service share no host or rack with each other. Nothing if no site carries traffic.
  std::optional<int> domains_in_service() const;

 private:
  const protocol::Settings* settings_;
  std::int64_t version_ = 0;
  protocol::Revision configuration_;
  std::map<NodeId, State> exceptions_;         ///< all but those that are in
  std::map<NodeId, node::MapVersion> since_;   ///< of all that were ever added or removed
  std::map<NodeId, node::MapVersion> called_;  ///< of servers that were ever put back into service
  std::map<int, int> homes_;                   ///< of the sites that have been moved
  std::map<NodeId, live::Address> addresses_;
  std::map<NodeId, node::Drained> drained_;
  /// Of the nodes that have been draining ever since an `advance_to`, the version that this made.
  std::map<NodeId, node::MapVersion> advanced_;
  Retired retired_;
  bool has_dates_ = true;  ///< they were stored, and not assumed
};

enum class Change : std::uint8_t { kAdd, kDrain, kRemove, kRemoveUndrained };

/// An operator's change. Asking twice is the same as asking once. Throws InputError if it is refused.
void apply(PoolMap& pool_map, Change change, std::span<const NodeId> nodes);

}  // namespace ranpool::membership
