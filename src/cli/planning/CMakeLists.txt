pomona_add_module(cli_planning
  DEPENDS cli_common cli_network cli_tunnel prediction
  PRIVATE_DEPENDS backup
  TEST_DEPENDS scenario_fixture)
