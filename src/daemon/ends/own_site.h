#pragma once

#include "config/deployment.h"
#include "daemon/ends/fapi_mac.h"
#include "node/node.h"

/// A radio unit with the MAC and radio of a program of one's own.
namespace ranpool::daemon {

std::size_t own_site_bytes(const protocol::Settings& settings);
/// Leaves in `surviving` what a reboot would.
void forget_own_site(const protocol::Settings& settings, MutableBytes surviving);
/// One life. The arguments outlive it, and it sets `leftovers` as it goes.
std::unique_ptr<node::Node> make_own_site(const config::Deployment& deployment, int index, node::Host& host,
                                          MutableBytes surviving, fapi::Site& site,
                                          FapiMac::Leftovers& leftovers);

}  // namespace ranpool::daemon
