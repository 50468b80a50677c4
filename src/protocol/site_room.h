#pragma once

#include "fronthaul/ecpri.h"
#include "node/envelope.h"
#include "protocol/ledger_messages.h"
#include "protocol/settings.h"
#include "protocol/tenure_messages.h"

/// Nothing to or from a site may be longer than the MTU. So a message that grows with the settings or with
/// state goes in pages, whose size is taken from here, and not from the pool's own MTU.
namespace ranpool::protocol {

/// The most bytes that may follow the entry, behind all that a RunOutbox begins a datagram with.
template <typename Entry>
inline constexpr std::size_t kRoomAfter = Settings::kLeastMtu - node::kIpUdpBytes - node::kTagBytes -
                                          node::kEnvelopeBytes -
                                          wire_size<Tenure>() - wire_size<RunContext>() -
                                          3 * fronthaul::kEcpriOverheadBytes - wire_size<Entry>();

/// How many items one page holds.
template <typename Entry, typename Item>
inline constexpr std::size_t kItemsAfter = kRoomAfter<Entry> / wire_size<Item>();

/// Servers in each RolledLives but the last.
inline constexpr std::size_t kLivesInAPage = kItemsAfter<RolledLives, Life>;

}  // namespace ranpool::protocol
