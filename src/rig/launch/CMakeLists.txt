ranpool_library(launch ranpool::api ranpool::assembly ranpool::check ranpool::daemon ranpool::gather ranpool::live ranpool::membership ranpool::ops ranpool::phy ranpool::switch)
