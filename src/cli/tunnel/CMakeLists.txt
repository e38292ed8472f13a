pomona_add_module(cli_tunnel
  DEPENDS backup cli_common prediction workload
  PRIVATE_DEPENDS absl::strings cli_network files paths topology_import units
  TEST_DEPENDS scenario_fixture)
