ranpool_library(air ranpool::phy ranpool::history)
