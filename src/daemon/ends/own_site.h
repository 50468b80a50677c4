#pragma once

#include <exception>

#include "config/deployment.h"
#include "node/node.h"
#include "protocol/edition.h"
#include "ru/fapi.h"

/// A radio unit with the MAC and radio of a program of one's own.
namespace ranpool::daemon {

struct SiteStop {
  std::size_t unsafe_ues = 0;
  std::exception_ptr thrown;  ///< by the MAC, as it heard of its open PDUs
};

std::size_t own_site_bytes(const protocol::Settings& settings);
/// As daemon::Role's calls of like names.
std::size_t released_own_site_bytes(const protocol::Settings& settings);
bool own_site_describes_itself(const protocol::Settings& settings, Bytes surviving);
/// One life. The arguments outlive it, and it sets `stop` as it goes.
std::unique_ptr<node::Node> make_own_site(const config::Deployment& deployment, int index, node::Host& host,
                                          MutableBytes surviving, fapi::Site& site, SiteStop& stop,
                                          const protocol::TellProgram& tell = {});

}  // namespace ranpool::daemon
