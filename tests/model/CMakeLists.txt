# Spin checks the ledger's rules, and finds the violation that each of them prevents.
if(RANPOOL_SANITIZE)
  return()
endif()

# Every case with a rule taken away, and the sizes that take a few seconds. check-model has the rest.
set(quick_sizes "splice-(crashes|chain|long-chain|rollback|clones|import) |alarm-(quiet|restores|waits-quiet) ")
string(APPEND quick_sizes "|storage-(three-holders|two-uppers|forgetting|phones) |inquiry |takeover |hosts ")
file(STRINGS check-model cases REGEX "^(NO_|WANT_|LEDGER_|${quick_sizes})")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS check-model)
foreach(case IN LISTS cases)
  string(REGEX MATCH "^[^ ]+" name "${case}")
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-model "^${name} ")
  set_tests_properties(model.${name} PROPERTIES LABELS model TIMEOUT 600)
endforeach()
