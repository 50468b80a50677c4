#pragma once

#include <set>

#include "live/address_book.h"
#include "ops/key_file.h"
#include "protocol/settings.h"

namespace ranpool::daemon {

struct KeyLack {
  std::string why;
  bool serves_with_others = false;
};

/// Asks each node of the pool in `folder` to prove which keys it has. Returns those that are not known to
/// hold the keys of this master, each with the cause. A silent node is among them unless the pool map has it
/// out.
std::map<NodeId, KeyLack> nodes_without_keys(const ops::KeyFile& master, const std::filesystem::path& folder,
                                             const protocol::Settings& settings,
                                             const live::AddressBook& book, const std::set<NodeId>& unasked);

}  // namespace ranpool::daemon
