#pragma once

#include <memory>

#include "node/node.h"
#include "protocol/edition.h"
#include "upper/application.h"

/// The upper layers' end of the pool: uplink blocks in order and exactly once, and downlink slots in.
namespace ranpool::upper {

/// The endpoint of upper node `index`. The arguments outlive it. Without `tell`, the application keeps its
/// sites and carriers.
std::unique_ptr<node::Node> make_endpoint(const protocol::Settings& settings, int index, node::Host& host,
                                          Application& application, protocol::TellProgram tell = {});

}  // namespace ranpool::upper
