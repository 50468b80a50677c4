ranpool_library(switch ranpool::capture ranpool::live ranpool::network ranpool::wire)
