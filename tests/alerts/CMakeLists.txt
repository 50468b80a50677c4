find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

add_test(NAME alerts COMMAND Python3::Interpreter -B -m unittest test_alerts
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
