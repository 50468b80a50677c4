ranpool_library(capacity ranpool::launch ranpool::report ranpool::sim)
