ranpool_library(ends ranpool::config ranpool::node_state ranpool::site ranpool::site_signal ranpool::upper)
