#include "base/ids.h"

constexpr ranpool::NodeKind kFuzzed = ranpool::NodeKind::kUpper;

#include "fuzz/node_fuzzer-inl.h"
