#pragma once

#include <memory>

#include <ocudu/phy/upper/upper_phy.h>

#include "pool.h"

namespace ranpool::connector {

/// OCUDU's upper PHY of one cell, wrapped so that `channels` hears of its slots, its grants and its stop.
std::unique_ptr<ocudu::upper_phy> wrap_cell(std::unique_ptr<ocudu::upper_phy> phy, int number,
                                            std::shared_ptr<Channels> channels);

}  // namespace ranpool::connector
