cmake_minimum_required(VERSION 3.25)
project(ranpool_examples LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(ranpool 0.7 REQUIRED)
endif()

foreach(name IN ITEMS codec import_cursors own_decoder play_iq receive_file record_iq)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE ranpool::ranpool)
endforeach()
add_subdirectory(du)
