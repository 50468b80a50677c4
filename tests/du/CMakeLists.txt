ranpool_test(du ONE_THREAD ranpool::du_client ranpool::stage)
if(TARGET test_du)
  target_include_directories(test_du PRIVATE ${PROJECT_SOURCE_DIR}/integrations)
endif()
