ranpool_library(dpdk ranpool::live)

# Without DPDK the library holds only a function that says so.
if(RANPOOL_DPDK)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(DPDK REQUIRED libdpdk)
  target_compile_definitions(ranpool_dpdk PUBLIC RANPOOL_DPDK)
  target_include_directories(ranpool_dpdk SYSTEM PRIVATE ${DPDK_INCLUDE_DIRS})
  target_compile_options(ranpool_dpdk PRIVATE ${DPDK_CFLAGS_OTHER})
  # DPDK finds its drivers by itself when it starts.
  foreach(part eal ethdev mbuf mempool ring)
    find_library(DPDK_${part} rte_${part} HINTS ${DPDK_LIBRARY_DIRS} REQUIRED)
    target_link_libraries(ranpool_dpdk PUBLIC ${DPDK_${part}})
  endforeach()
else()
  set_source_files_properties(device.cpp eal.cpp filters.cpp intake.cpp queue.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
