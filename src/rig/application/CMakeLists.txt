ranpool_library(application ranpool::traffic ranpool::protocol)
