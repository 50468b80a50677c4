ranpool_library(scenario ranpool::config)
