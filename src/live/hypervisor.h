#pragma once

#include "live/address_book.h"

namespace ranpool::live {

/// Whether this may be a virtual machine, and the pool has other hosts that would run on while it is paused.
bool may_be_paused_alone(const AddressBook& book);

}  // namespace ranpool::live
