ranpool_test(history ranpool::history)
