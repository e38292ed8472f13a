pomona_add_module(cli_testbed
  DEPENDS cli_common
  PRIVATE_DEPENDS checks cli_network files lab load_patterns placement testbed_driver testbed_exploration units workload_generator)
