#pragma once

#include <string>
#include <vector>

namespace ranpool::live {

/// Starts DPDK's environment, unless it runs already. A receive buffer has room for `frame_bytes`, and the
/// longest frame sent is `longest_frame`. Throws InputError.
void start_eal(std::vector<std::string> arguments, std::size_t frame_bytes, std::size_t longest_frame);

}  // namespace ranpool::live
