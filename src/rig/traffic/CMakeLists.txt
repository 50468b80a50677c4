ranpool_library(traffic ranpool::scenario ranpool::surviving ranpool::air)
