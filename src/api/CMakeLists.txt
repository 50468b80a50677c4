ranpool_library(api ranpool::launch)
