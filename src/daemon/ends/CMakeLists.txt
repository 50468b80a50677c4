ranpool_library(ends ranpool::config ranpool::node_state ranpool::ru ranpool::ru_signal ranpool::upper)
