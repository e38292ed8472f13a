pomona_add_module(testbed_driver
  DEPENDS testbed_interface adjacency checks
  PRIVATE_DEPENDS nlohmann_json::nlohmann_json Threads::Threads
  TEST_DEPENDS nlohmann_json::nlohmann_json placement test_support testbed_sim)
