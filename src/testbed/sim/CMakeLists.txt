pomona_add_module(testbed_sim DEPENDS testbed_interface router liveness emulation absl::flat_hash_map
  TEST_DEPENDS placement test_support)
