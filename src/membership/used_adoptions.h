#pragma once

#include <set>

#include "membership/map_store.h"

namespace ranpool::membership {

/// The adoptions that one upper node has ended. A restored store may bring one back, and an empty ledger
/// cannot tell, so they are kept in the node's own folder.
class UsedAdoptions {
 public:
  /// `saved` keeps them across restarts, and may be null.
  explicit UsedAdoptions(std::shared_ptr<MapStore> saved) : saved_(std::move(saved)) {}

  /// Before the store is changed from the first to the second.
  void note(const TurnBook& before, const TurnBook& after);
  /// Throws std::runtime_error if the book has an adoption, and the saved ones cannot be read.
  void take_from(TurnBook& book);

 private:
  std::shared_ptr<MapStore> saved_;
  std::set<std::uint64_t> ids_;
  bool is_read_ = false;
  bool is_saved_ = true;
};

}  // namespace ranpool::membership
