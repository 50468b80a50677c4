ranpool_library(sim ranpool::assembly ranpool::capture ranpool::live ranpool::membership ranpool::network ranpool::phy ranpool::report ranpool::scenario)
