ranpool_test(du ONE_THREAD ranpool::du_client ranpool::stage)
