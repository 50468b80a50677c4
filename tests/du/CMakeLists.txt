ranpool_test(du ranpool::du_client ranpool::stage)
