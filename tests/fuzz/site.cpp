#include "base/ids.h"

constexpr ranpool::NodeKind kFuzzed = ranpool::NodeKind::kSite;

#include "fuzz/node_fuzzer-inl.h"
