#pragma once

#include <string>

#include "live/address_book.h"
#include "membership/pool_map.h"

namespace ranpool::cli {

/// The node's own word of which site its drain waits for, or else what is likely, as a sentence.
std::string why_still_draining(NodeId node, const live::AddressBook& book,
                               const membership::PoolMap& pool_map);

}  // namespace ranpool::cli
