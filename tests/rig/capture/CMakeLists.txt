ranpool_test(capture LIVE ranpool::capture ranpool::stage)
add_dependencies(test_capture ranpool)
