ranpool_test(inventory ONE_THREAD ranpool::sizing)
