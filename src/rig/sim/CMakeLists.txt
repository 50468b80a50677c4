ranpool_library(sim ranpool::assembly ranpool::capture ranpool::network ranpool::phy ranpool::report ranpool::scenario)
