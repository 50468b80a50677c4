ranpool_test(sizing ranpool::sizing)
