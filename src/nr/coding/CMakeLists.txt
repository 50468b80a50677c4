ranpool_library(nr_coding ranpool::base ranpool::nr_simd)
target_link_libraries(ranpool_nr_coding PRIVATE ranpool::highway)
