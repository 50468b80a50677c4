ranpool_library(compression ranpool::nr_modulation)
target_link_libraries(ranpool_compression PRIVATE ranpool::highway)
