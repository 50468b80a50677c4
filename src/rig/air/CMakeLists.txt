ranpool_library(air ranpool::ru_signal ranpool::history)
target_link_libraries(ranpool_air PRIVATE ranpool::highway)
