ranpool_test(durable ranpool::api)
target_link_options(test_durable PRIVATE LINKER:--wrap=pread,--wrap=fdatasync,--wrap=clock_gettime)
