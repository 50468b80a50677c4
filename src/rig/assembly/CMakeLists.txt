ranpool_library(assembly ranpool::cell ranpool::application $<TARGET_NAME_IF_EXISTS:ranpool_server>
                $<TARGET_NAME_IF_EXISTS:ranpool_ru> $<TARGET_NAME_IF_EXISTS:ranpool_upper>)
