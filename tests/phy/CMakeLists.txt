ranpool_test(phy ranpool::air)
