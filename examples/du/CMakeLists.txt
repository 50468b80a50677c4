cmake_minimum_required(VERSION 3.25)
project(small_du LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(ranpool 0.7 REQUIRED)
endif()

add_executable(small_du mac.cpp main.cpp radio.cpp)
set_target_properties(small_du PROPERTIES CXX_STANDARD 17 CXX_EXTENSIONS OFF)
target_link_libraries(small_du PRIVATE ranpool::du)
