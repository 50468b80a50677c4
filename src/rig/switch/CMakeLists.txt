ranpool_library(switch ranpool::live ranpool::network)
