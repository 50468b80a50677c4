find_package(hwy REQUIRED)

# Link this PRIVATE wherever Highway kernels are compiled, so that all are built for the same targets.
add_library(ranpool_highway INTERFACE)
add_library(ranpool::highway ALIAS ranpool_highway)
target_link_libraries(ranpool_highway INTERFACE hwy::hwy)
# The portable target has 16-byte vectors rather than one lane. Highway turns it off before GCC 12.3, whose
# type-based alias analysis can miscompile it, so that analysis is turned off instead.
target_compile_definitions(ranpool_highway INTERFACE HWY_WANT_AVX3_DL HWY_BROKEN_EMU128=0
                                                     "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4)")
target_compile_options(ranpool_highway INTERFACE -fno-strict-aliasing)

ranpool_note_needs(highway)

ranpool_library(nr_simd ranpool::base)
target_link_libraries(ranpool_nr_simd PRIVATE ranpool::highway)
