find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(ranpool ${sources})
ranpool_precompile(ranpool standard)
set_target_properties(ranpool PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(ranpool PRIVATE RANPOOL_VERSION="${PROJECT_VERSION}")
target_link_libraries(ranpool PRIVATE
  CLI11::CLI11
  ranpool::base
  ranpool::capacity
  ranpool::gather
  ranpool::launch
  ranpool::membership
  ranpool::ops
  ranpool::phy_vectors
  ranpool::report
  ranpool::scenario
  ranpool::search
  ranpool::server_bench
  ranpool::sizing
  ranpool::nr_coding
)
