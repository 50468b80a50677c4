# ranpool::planted is a second build of the source files that have planted bugs, with them switched on. A program that
# links it directly takes these objects in place of the libraries' own.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.cpp)
add_library(ranpool_planted OBJECT)
add_library(ranpool::planted ALIAS ranpool_planted)
ranpool_precompile(ranpool_planted standard)
foreach(source IN LISTS sources)
  file(STRINGS ${source} asks REGEX "(\\.|is_)planted\\(")
  if(asks)
    target_sources(ranpool_planted PRIVATE ${source})
  endif()
endforeach()
target_compile_definitions(ranpool_planted PRIVATE RANPOOL_PLANTS_BUGS=true)
target_link_libraries(ranpool_planted PUBLIC ranpool::ru ranpool::server ranpool::upper)
# Lint reads each file once, as the product has it.
set_target_properties(ranpool_planted PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

# The whole program with them, which is never installed.
add_executable(ranpool-planted $<TARGET_OBJECTS:ranpool>)
set_target_properties(ranpool-planted PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR} LINKER_LANGUAGE CXX)
get_target_property(libraries ranpool LINK_LIBRARIES)
list(FILTER libraries INCLUDE REGEX "^ranpool::")
target_link_libraries(ranpool-planted PRIVATE ranpool::planted ${libraries})

foreach(case IN ITEMS "ranpool;has no planted bugs" "ranpool-planted;two_copies +BROKEN")
  list(POP_FRONT case program says)
  add_test(NAME planted.${program}
           COMMAND sh -c "rm -rf run-${program} && \"$0\" simulate crash --set planted_bug=ack_before_copy --set duration_s=0.02 --set events=[] --out run-${program}"
                   $<TARGET_FILE:${program}>)
  set_tests_properties(planted.${program} PROPERTIES LABELS planted PASS_REGULAR_EXPRESSION ${says})
endforeach()
