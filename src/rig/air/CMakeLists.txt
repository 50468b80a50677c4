ranpool_library(air ranpool::site_signal ranpool::history ranpool::protocol)
target_link_libraries(ranpool_air PRIVATE ranpool::highway)
