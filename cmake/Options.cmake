option(RANPOOL_TESTS "Build the tests and benchmarks" ON)
option(RANPOOL_DPDK "Build the DPDK transport (needs libdpdk-dev)" OFF)
option(RANPOOL_FUZZ "Link the libFuzzer targets (needs clang)" OFF)
set(RANPOOL_SANITIZE "" CACHE STRING "Sanitizers to build with: address,undefined or thread")

# Leaving a field out of a designated initialiser is how we ask for its default.
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -g1)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # At -O3, GCC 12 raises these falsely inside std::string and std::vector.
  add_compile_options(-Wno-restrict -Wno-stringop-overread)
endif()

if(RANPOOL_FUZZ)
  if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    message(FATAL_ERROR "RANPOOL_FUZZ needs clang: add -DCMAKE_CXX_COMPILER=clang++ in a new build folder")
  endif()
  add_compile_options(-fsanitize=fuzzer-no-link)
  if(NOT RANPOOL_SANITIZE)
    set(RANPOOL_SANITIZE address,undefined)
  endif()
endif()

if(RANPOOL_SANITIZE)
  # These follow the build type's flags, so they override its -O3 and turn assertions back on.
  add_compile_options(-fsanitize=${RANPOOL_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1 -UNDEBUG)
  add_compile_definitions(RANPOOL_SANITIZED _GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${RANPOOL_SANITIZE})
endif()
