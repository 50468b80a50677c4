ranpool_test(ops ranpool::ops)
