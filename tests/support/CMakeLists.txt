# What support/stage.h needs.
add_library(ranpool_stage INTERFACE)
add_library(ranpool::stage ALIAS ranpool_stage)
target_link_libraries(ranpool_stage INTERFACE ranpool::air ranpool::ru ranpool::server ranpool::upper)
