# One folder is one target, so a folder's CMakeLists.txt states only its name and what it depends on.

# Adds every folder under `root` that has a CMakeLists.txt.
function(ranpool_add_folders root)
  file(GLOB_RECURSE lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${root}/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# ranpool_library(name dependencies...): this folder's sources as the library ranpool::name.
function(ranpool_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  if(sources)
    add_library(ranpool_${name} STATIC ${sources})
    ranpool_precompile(ranpool_${name} standard)
    set(scope PUBLIC)
  else()
    add_library(ranpool_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  add_library(ranpool::${name} ALIAS ranpool_${name})
  target_include_directories(ranpool_${name} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(ranpool_${name} ${scope} ${ARGN})
  cmake_language(EVAL CODE "cmake_language(DEFER CALL ranpool_note_needs ${name})")
endfunction()

# Sets the global property RANPOOL_NEEDS_name to the ranpool:: targets and the system's library files that
# ranpool_name links to, for cmake/Library.cmake.
function(ranpool_note_needs name)
  get_property(waiting TARGET ranpool_${name} PROPERTY INTERFACE_LINK_LIBRARIES)
  while(waiting)
    list(POP_FRONT waiting needed)
    string(REGEX REPLACE "^\\$<LINK_ONLY:(.*)>$" "\\1" needed "${needed}")
    if(TARGET ${needed} AND NOT needed MATCHES "^ranpool::")
      get_property(more TARGET ${needed} PROPERTY INTERFACE_LINK_LIBRARIES)
      list(APPEND waiting ${more})
      get_target_property(type ${needed} TYPE)
      if(type STREQUAL "INTERFACE_LIBRARY")
        continue()
      endif()
      get_target_property(needed ${needed} LOCATION)
    endif()
    # The name without a version outlasts the library's updates.
    string(REGEX REPLACE "\\.so[.0-9]*$" ".so" needed "${needed}")
    set_property(GLOBAL APPEND PROPERTY RANPOOL_NEEDS_${name} ${needed})
  endwhile()
endfunction()

# ranpool_test(name [LIVE] [ONE_THREAD] [TIMEOUT seconds] dependencies...): this folder's sources as the GoogleTest
# program test_name. LIVE, which the name `live` implies, is for tests on the real clock: each has its CPUs to
# itself. ONE_THREAD is for tests of single-threaded code, in which ThreadSanitizer has nothing to find.
function(ranpool_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "LIVE;ONE_THREAD" TIMEOUT "")
  if(test_ONE_THREAD AND RANPOOL_SANITIZE STREQUAL "thread")
    return()
  endif()
  if(NOT test_TIMEOUT)
    set(test_TIMEOUT 120)
  endif()
  if(RANPOOL_SANITIZE)
    math(EXPR test_TIMEOUT "${test_TIMEOUT} * 5")
  endif()
  if(test_LIVE OR name STREQUAL "live")
    set(properties LABELS live RUN_SERIAL ON)
  else()
    set(properties LABELS ${name})
  endif()

  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(test_${name} ${sources})
  ranpool_precompile(test_${name} gtest)
  target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(test_${name} PRIVATE RANPOOL_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                                  RANPOOL_PROGRAM="${PROJECT_BINARY_DIR}/ranpool")
  target_link_libraries(test_${name} PRIVATE GTest::gmock GTest::gtest_main ${test_UNPARSED_ARGUMENTS})
  # By their cost, the tests with the longest limits start first, and among equals those that simulate a pool.
  set(cost ${test_TIMEOUT})
  if(ranpool::sim IN_LIST test_UNPARSED_ARGUMENTS)
    math(EXPR cost "${cost} + 1")
  endif()
  gtest_discover_tests(test_${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX ${name}.
                       PROPERTIES TIMEOUT ${test_TIMEOUT} COST ${cost} ${properties})
endfunction()

# ranpool_benchmark(name dependencies...): this folder's sources as the Google Benchmark program bench_name.
function(ranpool_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(bench_${name} ${sources})
  target_include_directories(bench_${name} PRIVATE ${PROJECT_SOURCE_DIR}/bench ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(bench_${name} PRIVATE benchmark::benchmark_main ${ARGN})
endfunction()

# ranpool_fuzzer(name dependencies...): name.cpp as the libFuzzer program fuzz_name. Without RANPOOL_FUZZ it is
# compiled but not linked, so that it is linted and cannot rot.
function(ranpool_fuzzer name)
  if(RANPOOL_FUZZ)
    add_executable(fuzz_${name} ${name}.cpp)
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT ${name}.cpp)
  endif()
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_${name} PRIVATE ${ARGN})
endfunction()
