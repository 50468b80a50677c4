ranpool_test(shapes ONE_THREAD ranpool::ends ranpool::stage ranpool::phy_vectors)
