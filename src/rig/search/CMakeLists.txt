ranpool_library(search ranpool::sim ranpool::witness Threads::Threads)
