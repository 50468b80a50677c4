ranpool_library(base fmt::fmt)
