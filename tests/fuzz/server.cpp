#include "base/ids.h"

constexpr ranpool::NodeKind kFuzzed = ranpool::NodeKind::kServer;

#include "fuzz/node_fuzzer-inl.h"
