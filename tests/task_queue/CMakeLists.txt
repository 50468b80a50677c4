ranpool_test(task_queue ranpool::node)
