cmake_minimum_required(VERSION 3.25)
project(ranpool_witness LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(ranpool REQUIRED)
endif()

add_executable(witness ledger.cpp main.cpp)
target_link_libraries(witness PRIVATE ranpool::ranpool xxhash)
