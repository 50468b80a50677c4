ranpool_library(assembly ranpool::cell ranpool::application ranpool::server ranpool::ru ranpool::upper)
