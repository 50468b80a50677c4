ranpool_library(durable ranpool::history ranpool::base fmt::fmt)
