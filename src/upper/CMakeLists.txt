ranpool_library(upper ranpool::protocol ranpool::phy)
target_compile_definitions(ranpool_upper PRIVATE XXH_INLINE_ALL)
