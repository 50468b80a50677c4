ranpool_test(rx_data ONE_THREAD ranpool::stage)
