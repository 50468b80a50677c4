ranpool_library(site ranpool::protocol)
