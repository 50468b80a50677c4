ranpool_library(ru ranpool::protocol)
