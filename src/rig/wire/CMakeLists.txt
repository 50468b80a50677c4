ranpool_library(wire ranpool::live)
