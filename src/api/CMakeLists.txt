ranpool_library(api ranpool::daemon ranpool::ends)
