ranpool_test(server_bench LIVE ranpool::server_bench)
