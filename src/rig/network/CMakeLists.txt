ranpool_library(network ranpool::node)
