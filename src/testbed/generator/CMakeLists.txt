pomona_add_module(workload_generator
  DEPENDS testbed_sim checks workload
  PRIVATE_DEPENDS load_patterns placement absl::strings
  TEST_DEPENDS placement test_support)
