ranpool_test(sim TIMEOUT 400 ranpool::sim ranpool::planted)
# As ONE_THREAD, for one file. It simulates seconds of air time on one thread, which ThreadSanitizer makes an hour.
if(RANPOOL_SANITIZE STREQUAL "thread")
  set_source_files_properties(clock_step_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
