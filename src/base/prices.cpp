// bench/prices/fit.py writes the figures of this file.
#include "base/prices.h"

namespace ranpool {

constinit const Prices kPrices{
    .narrow_block = 0.76,
    .flat = 0.97,
    .tracked = 0.88,
    .layers = 1.02,
    .equalised = 0.95,
    .encoding = 1.07,
    .round = 1.16,
    .block = 0.68,
    .simulated_block = 1.13,
    .samples = 0.50,
    .downlink = 0.50,
};

}  // namespace ranpool
