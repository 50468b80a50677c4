ranpool_library(protocol ranpool::node)
target_compile_definitions(ranpool_protocol PRIVATE XXH_INLINE_ALL)
