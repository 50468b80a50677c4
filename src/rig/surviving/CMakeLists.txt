ranpool_library(surviving ranpool::history)
