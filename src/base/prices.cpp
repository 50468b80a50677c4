// bench/prices/fit.py writes the figures of this file.
#include "base/prices.h"

namespace ranpool {

constinit const Prices kPrices{
    .narrow_block = 1.00,
    .flat = 1.00,
    .tracked = 1.00,
    .layers = 1.00,
    .equalised = 1.00,
    .encoding = 1.00,
    .round = 1.00,
    .block = 1.00,
    .simulated_block = 1.00,
    .samples = 1.00,
    .downlink = 1.00,
};

}  // namespace ranpool
