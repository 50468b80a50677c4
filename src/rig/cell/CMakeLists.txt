ranpool_library(cell ranpool::traffic ranpool::air ranpool::ends)
