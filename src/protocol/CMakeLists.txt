ranpool_library(protocol ranpool::node ranpool::fronthaul ranpool::phy)
target_compile_definitions(ranpool_protocol PRIVATE XXH_INLINE_ALL)
