ranpool_library(report ranpool::check)

# The page's parts are compiled in, so that a report is one file and the program needs none beside it.
find_file(RANPOOL_CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED
          DOC "Chart.js 3, from Debian's libjs-chart.js")
foreach(part IN ITEMS ${RANPOOL_CHART_JS} page/page.html page/page.css page/charts.js page/page.js)
  cmake_path(GET part FILENAME name)
  string(MAKE_C_IDENTIFIER ${name} name)
  file(READ ${part} text)
  file(CONFIGURE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/${name}.inc CONTENT "R\"embedded(@text@)embedded\"" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${part})
endforeach()
target_include_directories(ranpool_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
