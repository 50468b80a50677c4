ranpool_library(phy ranpool::base)
