find_package(hwy REQUIRED)
ranpool_library(nr_coding ranpool::base hwy::hwy)
