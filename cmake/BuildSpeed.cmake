# ccache and precompiled headers. journal/ci-time.md says what each gains.

find_program(RANPOOL_CCACHE ccache)
if(RANPOOL_CCACHE)
  # Paths relative to the checkout let checkouts in different folders share results. ccache caches nothing that
  # uses a precompiled header without this sloppiness, which is about __DATE__ and macros that we do not use.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  CCACHE_SLOPPINESS=pch_defines,time_macros ${RANPOOL_CCACHE})
endif()

# Only sanitized builds have them. At -O3 they change what GCC 12 inlines, so the tested code would not be the
# shipped code, and it then warns falsely inside std::string.
if(RANPOOL_TESTS AND RANPOOL_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  set(headers algorithm array atomic bit charconv chrono cmath cstring deque filesystem fstream functional map
              memory mutex numeric optional set span sstream string thread unordered_map utility variant vector
              fmt/format.h)
  list(TRANSFORM headers REPLACE ".+" "<\\0>")
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/empty.cpp CONTENT "")
  foreach(kind IN ITEMS standard gtest)
    add_library(precompiled_${kind} OBJECT ${PROJECT_BINARY_DIR}/empty.cpp)
    target_precompile_headers(precompiled_${kind} PRIVATE ${headers})
    target_link_libraries(precompiled_${kind} PRIVATE fmt::fmt)
  endforeach()
  target_precompile_headers(precompiled_gtest PRIVATE <gmock/gmock.h> <gtest/gtest.h>)
  target_link_libraries(precompiled_gtest PRIVATE GTest::gmock)
endif()

# ranpool_precompile(target standard|gtest): the target starts from those precompiled headers, unless its folder
# goes on to give it compiler options of its own, as Highway and DPDK need, which the headers were not made with.
function(ranpool_precompile target kind)
  if(TARGET precompiled_${kind})
    cmake_language(EVAL CODE "cmake_language(DEFER CALL ranpool_precompile_now ${target} ${kind})")
  endif()
endfunction()

function(ranpool_precompile_now target kind)
  get_target_property(usual precompiled_${kind} COMPILE_OPTIONS)
  get_target_property(options ${target} COMPILE_OPTIONS)
  get_target_property(libraries ${target} LINK_LIBRARIES)
  if(NOT options STREQUAL usual OR ranpool::highway IN_LIST libraries)
    return()
  endif()
  target_precompile_headers(${target} REUSE_FROM precompiled_${kind})
  # Beside a precompiled header ccache goes by every -D, and a test is told the paths of its checkout. Going by
  # the preprocessed text instead lets other checkouts share the tests that never use those paths.
  if(RANPOOL_CCACHE AND kind STREQUAL "gtest")
    set(launcher ${CMAKE_CXX_COMPILER_LAUNCHER})
    list(INSERT launcher 1 CCACHE_NODIRECT=1 "CCACHE_IGNOREOPTIONS=-DRANPOOL_SOURCE_DIR=* -DRANPOOL_PROGRAM=*")
    set_target_properties(${target} PROPERTIES CXX_COMPILER_LAUNCHER "${launcher}")
  endif()
endfunction()
