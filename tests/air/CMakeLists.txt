ranpool_test(air ranpool::air)
