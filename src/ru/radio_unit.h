#pragma once

#include <memory>

#include "node/node.h"
#include "protocol/edition.h"
#include "ru/mac.h"
#include "ru/radio.h"

namespace ranpool::ru {

/// The size of the memory in which a radio unit keeps the third copy.
std::size_t kept_memory_bytes(const protocol::Settings& settings);
/// As zeroing it, without touching all of it.
void forget_kept_memory(MutableBytes kept);

/// One site's radio unit. The arguments outlive it. `kept` is 64-byte aligned. It is zeroed whenever the MAC
/// has lost its users, and is otherwise as the last life left it. Without `tell`, the MAC keeps its carriers.
std::unique_ptr<node::Node> make_radio_unit(const protocol::Settings& settings, int site, node::Host& host,
                                            Mac& mac, Radio& radio, MutableBytes kept,
                                            protocol::TellProgram tell = {});

}  // namespace ranpool::ru
