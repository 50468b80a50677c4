ranpool_test(cell ranpool::assembly)
