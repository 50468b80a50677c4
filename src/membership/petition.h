#pragma once

#include <set>

#include "membership/turn_book.h"
#include "node/known_map.h"

namespace ranpool::membership {

/// What a DU asks a server to write. Each change names what it replaces, so one that comes late or twice does
/// nothing. See node::Petitions.
struct Petition {
  /// Nothing if it is damaged, or asks for more than that upper node may write. Any text is safe input.
  static std::optional<Petition> read(const protocol::Settings& settings, int upper,
                                      const node::Petitions::Heard& heard);
  /// Empty if it asks for nothing.
  std::string text(const protocol::Settings& settings) const;

  /// These have the site's turn, its folder, both or neither.
  TurnBook from;
  TurnBook to;
  std::set<NodeId> drained = {};
  node::MapVersion drained_in = 0;  ///< whose orders they obeyed
};

}  // namespace ranpool::membership
