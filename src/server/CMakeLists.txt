ranpool_library(server ranpool::cores ranpool::protocol ranpool::phy ranpool::spool)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(ranpool_server PRIVATE ${parts})
