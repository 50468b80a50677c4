ranpool_test(cell ranpool::cell ranpool::application)
