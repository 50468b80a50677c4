ranpool_library(report ranpool::check)
