#pragma once

#include <array>
#include <vector>

#include "node/node.h"
#include "protocol/settings.h"
#include "protocol/write_ration.h"

namespace ranpool::protocol {

struct Alive;
struct Context;
struct Superseded;

/// Decides which start of each node is the present one: that of the highest life. Any other is told so, and
/// if it hears that, it has the node's address and takes a higher life. So a restart is never taken for the
/// life before it, nor ignored for long, whatever its disk and its clock say.
///
/// A site's word raises nobody's life. A node only shows that site that it is running.
/// An upper node does neither until it has taken a further turn, which one that was replaced cannot do. Until
/// then it reads nothing of a peer that follows another start.
class Incarnations {
 public:
  Incarnations(const Settings& settings, NodeId self) { grow(settings, self); }
  void grow(const Settings& settings, NodeId self);

  /// Whether the datagram is from the newest known life of its sender, and is for the node to read.
  bool is_current(Context& context, const node::Datagram& datagram);
  /// Of the node's newest known life, or 0.
  Boot boot_of(NodeId node) const { return of(node).boot; }
  Life life_of(NodeId node) const { return of(node).life; }
  /// Whether this node could hear that one.
  bool knows(NodeId node) const {
    const auto kind = static_cast<std::size_t>(node.kind());
    return kind < known_.size() && node.index() < std::ssize(known_[kind]);
  }
  /// Takes the sender for its node's present start.
  void adopt(const node::Envelope& from);
  /// Takes those that the store has as if it had heard them.
  void learn(const node::Starts& servers);

  /// Another start of this upper node that some peer follows, or 0.
  Boot rival() const { return rival_; }
  /// A turn has succeeded that began after `rival` named that start.
  void prevail_over(Boot rival);

 private:
  struct Known {
    Life life = 0;
    Boot boot = 0;
    Life highest = 0;         ///< above `life` only at a site
    std::uint32_t round = 0;  ///< rises with each change of its boot
    Boot follows = 0;         ///< a rival of this upper node
    std::uint32_t corrections = 0;
    Nanos last_sent = kLongAgo;
    Nanos corrected = kLongAgo;
    std::uint16_t keying = 0;  ///< under which all this was said
    WriteRation rivals;        ///< each that a site names costs a turn for all of this node's sites
  };

  Known& of(NodeId node) { return known_[static_cast<std::size_t>(node.kind())][node.index()]; }
  const Known& of(NodeId node) const { return known_[static_cast<std::size_t>(node.kind())][node.index()]; }
  void on_superseded(Context& context, const node::Envelope& from, const Superseded& said);
  void correct(Context& context, const node::Envelope& stale);

  /// By kind and index. A site hears no sites.
  std::array<std::vector<Known>, 3> known_;
  Boot rival_ = 0;
  std::array<Boot, 8> beaten_ = {};  ///< the latest first
};

}  // namespace ranpool::protocol
