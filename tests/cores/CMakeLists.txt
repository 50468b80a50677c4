ranpool_test(cores ranpool::cores)
