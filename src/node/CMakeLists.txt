ranpool_library(node ranpool::base ranpool::history)
