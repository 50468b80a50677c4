# What the rig knows of earlier releases' files. Each source is a part of the library whose data it upgrades or reads.
target_sources(ranpool_application PRIVATE cursors.cpp)
target_sources(ranpool_cell PRIVATE cell.cpp)
target_sources(ranpool_check PRIVATE delivery.cpp symbols.cpp)
target_sources(ranpool_launch PRIVATE state.cpp)
