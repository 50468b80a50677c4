ranpool_library(server_bench ranpool::sim ranpool::live Threads::Threads)
