ranpool_library(phy ranpool::base ranpool::compression)
target_compile_definitions(ranpool_phy PRIVATE XXH_INLINE_ALL)
