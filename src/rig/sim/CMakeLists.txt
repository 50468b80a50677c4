ranpool_library(sim ranpool::assembly ranpool::network ranpool::phy ranpool::report ranpool::scenario)
