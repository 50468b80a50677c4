# These use what `cmake --install` leaves, from a folder away from the checkout. A sanitizer would only slow them.
if(RANPOOL_SANITIZE)
  return()
endif()

set(prefix ${CMAKE_CURRENT_BINARY_DIR}/prefix)
add_test(NAME package.install COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/install.sh ${PROJECT_BINARY_DIR} ${prefix})
set_tests_properties(package.install PROPERTIES FIXTURES_SETUP installed LABELS package)

# installed_test(name script arguments...)
function(installed_test name script)
  add_test(NAME ${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${prefix} ${ARGN})
  set_tests_properties(${name} PROPERTIES FIXTURES_REQUIRED installed LABELS package TIMEOUT 300)
endfunction()
# The same for one that may run on the real clock.
function(installed_live_test name)
  installed_test(${name} ${ARGN})
  # Some take three minutes, so they start first.
  set_tests_properties(${name} PROPERTIES LABELS "package;live" RUN_SERIAL ON COST 900 TIMEOUT 600)
endfunction()

installed_test(package.commands commands.sh)
installed_test(package.host host.sh)
installed_live_test(package.outside outside.sh)
installed_live_test(package.standalone standalone.sh)

file(GLOB scenarios CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/*.yaml)
foreach(scenario IN LISTS scenarios)
  cmake_path(GET scenario STEM name)
  installed_test(scenarios.${name} scenario.sh ${name})
endforeach()
# Its 400 servers take one thread over three minutes on an idle machine, and 13 on a busy one, so it starts first.
set_tests_properties(scenarios.kestrel-x10 PROPERTIES TIMEOUT 1800 COST 900)

file(GLOB pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/docs/*.md)
foreach(page IN LISTS pages)
  cmake_path(GET page STEM name)
  installed_live_test(docs.${name} page.sh ${page})
endforeach()
installed_test(package.page_runner page_runner.sh)
