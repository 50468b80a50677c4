#pragma once

#include <chrono>

#include "membership/configuration.h"

namespace ranpool::daemon {

/// Sees to it that the store has the configuration which the pool runs on, since `ranpool pool apply` numbers
/// the next one by it. The store lacks it before the first change, and after a restore.
class ConfigurationKeeper {
 public:
  /// The arguments outlive it.
  ConfigurationKeeper(const std::filesystem::path& folder, NodeKind kind, bool has_dus);

  /// On the follower's thread, with what the map has just `named`. An upper node that `has_turn` has shown
  /// that its settings fit the ledgers. What fails is tried again later.
  void look(const config::Deployment& running, protocol::Revision named, bool has_turn,
            const std::stop_token& stop);

 private:
  void keep_founding(const config::Deployment& founding, bool has_turn, const std::stop_token& stop);
  /// Returns what the store has then, of this pool.
  std::optional<membership::Configuration> offer(const membership::Configuration& own, bool may_write,
                                                 bool wins_a_tie, const std::stop_token& stop) const;

  const std::filesystem::path& folder_;
  NodeKind kind_;
  std::chrono::steady_clock::time_point next_look_;
  bool is_saved_ = false;
  bool has_corrected_ = false;  ///< once in a life, since upper nodes may differ in settings of their own
};

}  // namespace ranpool::daemon
