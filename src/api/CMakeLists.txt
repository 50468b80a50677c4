ranpool_library(api ranpool::daemon ranpool::durable ranpool::ends)
