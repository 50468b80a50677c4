option(RANPOOL_TESTS "Build the tests and benchmarks" ON)
# With DPDK a carrier-slot costs the servers about 0.6 of what it does with UDP. It is off since it needs DPDK's
# libraries. Turn it on for `fronthaul.transport: dpdk` (journal/transports.md and journal/udp-trains.md).
option(RANPOOL_DPDK "Build the DPDK transport (needs libdpdk-dev)" OFF)
# Guided by coverage, the fuzzers reach inputs that the tests' fixed mutations do not. It is off since it needs clang
# and slows every target. Turn it on after changing a parser or a message (journal/testing-the-nodes.md).
option(RANPOOL_FUZZ "Link the libFuzzer targets (needs clang)" OFF)
# Sanitizers find bad memory accesses or races, and with them live nodes check their invariants. They are off since
# they slow the nodes several times. Turn one on for tests, or to trace a live fault (journal/invariants.md).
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
