#pragma once

#include <memory>

#include "node/node.h"
#include "protocol/settings.h"
#include "ru/mac.h"
#include "ru/radio.h"

namespace ranpool::ru {

/// One site's radio unit. The arguments outlive it.
std::unique_ptr<node::Node> make_radio_unit(const protocol::Settings& settings, int site, node::Host& host,
                                            Mac& mac, Radio& radio);

}  // namespace ranpool::ru
