ranpool_library(search ranpool::sim Threads::Threads)
