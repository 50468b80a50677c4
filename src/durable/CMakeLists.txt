ranpool_library(durable ranpool::history ranpool::live ranpool::base fmt::fmt)
