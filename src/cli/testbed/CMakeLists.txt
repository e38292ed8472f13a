pomona_add_module(cli_testbed
  DEPENDS cli_common cli_deployment
  PRIVATE_DEPENDS checks cli_tunnel files lab load_patterns placement testbed_driver testbed_exploration units workload_generator)
