ranpool_library(launch ranpool::air ranpool::api ranpool::assembly ranpool::check ranpool::daemon ranpool::gather ranpool::live ranpool::membership ranpool::ops ranpool::phy ranpool::switch)
