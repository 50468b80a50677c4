ranpool_library(network ranpool::history ranpool::node ranpool::protocol)
