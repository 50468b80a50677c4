ranpool_library(witness ranpool::air ranpool::ends ranpool::sim)
