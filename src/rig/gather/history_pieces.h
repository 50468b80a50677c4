#pragma once

#include <functional>
#include <map>

#include "history/stream.h"

/// A node's history comes in pieces if its machine lost power or was replaced: `history/NODE` is the piece
/// being written, and `history/NODE.LIFE` an earlier one.
namespace ranpool::rig {

/// Moves the node's history out of the way of a new piece. Returns its newest life, or 0 if there is none.
Life set_history_aside(const std::filesystem::path& folder, NodeId node);

/// Each node's pieces in order. Of several copies of one piece, the longest counts. Throws InputError.
std::map<NodeId, std::vector<history::Stream>> find_pieces(std::span<const std::filesystem::path> folders);

struct RecordedLife {
  Life life = 0;
  Nanos last_act = kLongAgo;  ///< on the common clock
};

/// Writes one node's pieces as RUN_DIR/history/NODE, with `offset_of(life)` taken off every time.
std::vector<RecordedLife> join_pieces(std::span<const history::Stream> pieces,
                                      const std::function<Nanos(Life)>& offset_of,
                                      const std::filesystem::path& run_dir);

}  // namespace ranpool::rig
