ranpool_test(live ranpool::live ranpool::phy)
