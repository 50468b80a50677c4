ranpool_library(assembly ranpool::cell ranpool::application ranpool::server ranpool::site ranpool::upper)
