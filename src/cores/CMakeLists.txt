ranpool_library(cores ranpool::base)
