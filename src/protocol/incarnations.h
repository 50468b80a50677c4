#pragma once

#include <array>
#include <vector>

#include "node/node.h"
#include "protocol/settings.h"

namespace ranpool::protocol {

struct Context;
struct Superseded;

/// Keeps every node's life rising, whatever its disk and its clock say. A node starts with its host's guess.
/// Whoever has known that life, or a later one, from another start ignores it and says so. If that start came
/// before its own, it takes the next number. So a restart is never taken for the life before it, nor ignored
/// for long. If that start came after its own, it has been replaced, and hears nobody from then on.
///
/// A site's word does neither to a server or an upper node, which only shows that site that it is running.
class Incarnations {
 public:
  Incarnations(const Settings& settings, NodeId self);

  /// Whether the datagram is from the newest known life of its sender, and is for the node to read.
  bool is_current(Context& context, const node::Datagram& datagram);
  /// Of the node's newest known life, or 0.
  Boot boot_of(NodeId node) const { return known_[static_cast<std::size_t>(node.kind())][node.index()].boot; }
  Life life_of(NodeId node) const { return known_[static_cast<std::size_t>(node.kind())][node.index()].life; }

 private:
  struct Known {
    Life life = 0;
    Life highest = 0;  ///< above `life` only at a site
    Boot boot = 0;
    std::uint32_t round = 0;  ///< rises with each change of `boot`
    Nanos met = 0;            ///< as `began_`
    Nanos last_sent = 0;
  };

  static void adopt(const Context& context, Known& known, const node::Envelope& envelope);
  void on_superseded(Context& context, const node::Envelope& from, const Superseded& said);
  void correct(Context& context, const node::Envelope& stale, const Known& known);

  /// By kind and index. A site hears no sites.
  std::array<std::vector<Known>, 3> known_;
  Nanos corrected_ = kLongAgo;
  Nanos began_ = kNever;  ///< when it first heard anybody, by a clock that nobody steps
  bool is_replaced_ = false;
};

}  // namespace ranpool::protocol
