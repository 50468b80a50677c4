ranpool_library(sizing ranpool::sim Threads::Threads)
