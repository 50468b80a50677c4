ranpool_library(capture ranpool::protocol fmt::fmt)
