#pragma once

#include <rte_ethdev.h>

#include "live/dpdk/dpdk.h"

/// What a started device must be told, for frames to our own addresses to reach the right queue.
namespace ranpool::live {

/// One that is not a card has no filter, and states limits that it does not have.
bool is_virtual(const rte_eth_dev_info& info);

/// Makes it pass what is for `options.nodes`. Throws InputError if it will not.
void admit_addresses(std::uint16_t device, const rte_eth_dev_info& info, const DpdkOptions& options);

/// Makes it put each frame for a server on its shard's queue. Returns the driver's reason if it will not, and
/// then leaves no rule behind.
std::optional<std::string> steer_to_shards(std::uint16_t device, const DpdkOptions& options);

}  // namespace ranpool::live
