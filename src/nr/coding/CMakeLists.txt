ranpool_library(nr_coding ranpool::base ranpool::nr_simd)
target_link_libraries(ranpool_nr_coding PRIVATE ranpool::highway)
# At -O3 GCC unrolls the portable target's lane loops before it can vectorise them, which makes that decoder up
# to nine times slower. The other targets run at the same speed either way.
set_source_files_properties(decoder.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O2>)
# GCC would load two fields at once that the caller has just stored apart, and such a load waits for the cache.
set_source_files_properties(format.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-vectorize)
