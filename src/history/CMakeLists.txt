ranpool_library(history ranpool::base)
target_compile_definitions(ranpool_history PRIVATE XXH_INLINE_ALL)
