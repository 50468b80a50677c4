# Spin checks the proof by views, and finds the loss that each of its rules prevents.
if(RANPOOL_SANITIZE)
  return()
endif()

function(check_model model name errors)
  list(JOIN ARGN " " macros)
  file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name})
  add_test(NAME model.${name} WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name}
           COMMAND sh -c "spin -DFAULTS=2 ${macros} -a \"$0\" && cc -O2 -w -DSAFETY pan.c -o pan && ./pan -E -w24"
                   ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml)
  set_tests_properties(model.${name} PROPERTIES LABELS model TIMEOUT 600 PASS_REGULAR_EXPRESSION "errors: ${errors}"
                                                FAIL_REGULAR_EXPRESSION "depth too small|out of memory")
endfunction()

check_model(views holds 0)
check_model(views holds_with_a_lagging_map 0 -DLAGGING_COPY)
foreach(rule IN ITEMS ECHO FENCE FRESH_READ LAPSE MEMBERS_ONLY WAIT)
  check_model(views needs_${rule} 1 -DNO_${rule})
endforeach()
foreach(rule IN ITEMS SAVE SINCE)
  check_model(views needs_${rule} 1 -DNO_${rule} -DLAGGING_COPY)
endforeach()
check_model(joining joining_holds 0)
foreach(rule IN ITEMS LEASE OLD_BOOTS REJOIN SERVER_FENCE)
  check_model(joining needs_${rule} 1 -DNO_${rule})
endforeach()
check_model(lineages lineages_hold 0)
foreach(rule IN ITEMS DISK FENCE HANDOVER HEARSAY KNOWN_WITNESS NEWCOMER QUORUM SAVE_FIRST TWO_DOMAINS)
  check_model(lineages lineages_need_${rule} 1 -DNO_${rule})
endforeach()
