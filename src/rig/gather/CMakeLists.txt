ranpool_library(gather ranpool::check ranpool::live ranpool::network)
