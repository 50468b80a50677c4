ranpool_library(launch ranpool::assembly ranpool::check ranpool::live ranpool::phy ranpool::switch)
