ranpool_library(upper ranpool::protocol ranpool::phy)
target_compile_definitions(ranpool_upper PRIVATE XXH_INLINE_ALL)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(ranpool_upper PRIVATE ${parts})
