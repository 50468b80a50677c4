#pragma once

#include <array>
#include <vector>

#include "node/node.h"
#include "protocol/settings.h"

namespace ranpool::protocol {

class Outbox;
struct Acquaintance;
struct Alive;
struct Inquiry;
struct Context;
struct Latest;
struct Superseded;

/// Decides which start of each node is the present one: that of the highest lineage, and then of the highest
/// life. A server or an upper node answers any other with the latest that it knows. That start then stops if
/// it has been replaced. Otherwise it takes a higher life if need be, and names its lineage. So a restart is
/// never taken for the life before it, nor ignored for long, whatever its disk and its clock say, and a start
/// that hears nobody replaces nothing. In a runtime with no lineages, a higher life is taken at its word.
///
/// A site's word does neither to a server or an upper node, which only shows that site that it is running.
class Incarnations {
 public:
  Incarnations(const Settings& settings, NodeId self, node::Lineages* lineages);

  /// Whether the datagram is from the newest known life of its sender, and is for the node to read.
  bool is_current(Context& context, const node::Datagram& datagram);
  /// Of the node's newest known life, or 0.
  Boot boot_of(NodeId node) const { return of(node).start.boot; }
  /// Of the one that it knew before that, or 0.
  Boot earlier_boot_of(NodeId node) const { return of(node).earlier; }
  /// Whether it has only its own file's word for that one.
  bool is_earlier_from_disk(NodeId node) const { return of(node).is_earlier_from_disk; }
  /// Whether the node has begun a new lineage since this start read its file.
  bool was_replaced(NodeId node) const { return of(node).start.lineage != of(node).saved.lineage; }
  /// Whether its file shows that the node has run in this pool.
  bool has_run(NodeId node) const { return of(node).saved.lineage != 0; }
  Life life_of(NodeId node) const { return of(node).start.life; }
  /// For a peer that may not have heard that start itself.
  Latest latest_of(const Context& context, NodeId node) const;
  /// On the word of a server or an upper node.
  void learn(const Context& context, NodeId node, const Latest& said);
  /// The same. Returns whether the entry was good.
  bool learn(const Context& context, const Acquaintance& said);
  /// Adds an Acquaintance for each node of that kind whose lineage it knows.
  void introduce(const Context& context, NodeKind kind, Outbox& outbox) const;
  void answer(const Context& context, const Inquiry& inquiry, Outbox& outbox) const;

 private:
  struct Known {
    node::Start start;
    node::Start saved;  ///< as this start found it
    Boot earlier = 0;
    bool is_earlier_from_disk = false;
    Life highest = 0;         ///< above the start's life only at a site
    std::uint32_t round = 0;  ///< rises with each change of its boot
    Nanos met = kLongAgo;     ///< as `began_`
    Nanos last_sent = kLongAgo;
    Nanos corrected = kLongAgo;
  };

  Known& of(NodeId node) { return known_[static_cast<std::size_t>(node.kind())][node.index()]; }
  const Known& of(NodeId node) const { return known_[static_cast<std::size_t>(node.kind())][node.index()]; }
  void adopt(NodeId node, const node::Start& start, Nanos met, Nanos last_sent);
  /// Takes in the replacements that other parts of this server have learnt of.
  void catch_up(const Context& context);
  bool is_replaced_by(const Context& context, const Latest& other) const;
  /// Takes a higher life than that start's, and if its own lineage is new, a higher lineage.
  void outrank(Context& context, const node::Start& other);
  void on_alive(const Context& context, const node::Envelope& from, const Alive& alive);
  void on_superseded(Context& context, const node::Envelope& from, const Superseded& said);
  void correct(Context& context, const node::Envelope& stale);

  node::Lineages* lineages_;
  /// By kind and index. A site hears no sites.
  std::array<std::vector<Known>, 3> known_;
  std::uint64_t fences_ = 0;
  Nanos began_ = kNever;  ///< when it first heard anybody, by a clock that nobody steps
  bool is_replaced_ = false;
};

}  // namespace ranpool::protocol
