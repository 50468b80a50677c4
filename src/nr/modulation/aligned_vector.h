#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <vector>

namespace ranpool::nr {

/// Starts on a cache line, so that vector loads and stores do not straddle two.
template <class T>
using AlignedVector = std::vector<T, boost::alignment::aligned_allocator<T, 64>>;

}  // namespace ranpool::nr
