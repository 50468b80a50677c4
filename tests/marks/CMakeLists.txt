ranpool_test(marks ONE_THREAD)

if(NOT RANPOOL_SANITIZE)
  find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
  add_test(NAME marks.scripts COMMAND Python3::Interpreter -B -m unittest test_marks
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(marks.scripts PROPERTIES LABELS marks ENVIRONMENT RANPOOL_PROGRAM=${PROJECT_BINARY_DIR}/ranpool)
endif()
