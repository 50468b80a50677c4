#pragma once

#include <memory>

#include "node/node.h"
#include "protocol/settings.h"

namespace ranpool::server {

/// One pool server. The arguments outlive it, and its runtime stops running jobs before destroying it.
std::unique_ptr<node::Node> make_server(const protocol::Settings& settings, int index, node::Host& host);

}  // namespace ranpool::server
