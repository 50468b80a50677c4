ranpool_library(phy ranpool::base ranpool::nr_coding)
target_compile_definitions(ranpool_phy PRIVATE XXH_INLINE_ALL)
