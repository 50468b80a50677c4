ranpool_library(application ranpool::ends ranpool::traffic ranpool::protocol)
