pomona_add_module(workload_generator
  DEPENDS testbed_sim testbed_verify workload
  PRIVATE_DEPENDS load_patterns placement
  TEST_DEPENDS placement test_support)
