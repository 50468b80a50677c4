ranpool_library(fronthaul ranpool::base)
