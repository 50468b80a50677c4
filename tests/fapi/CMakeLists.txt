ranpool_test(fapi ONE_THREAD ranpool::ends)
