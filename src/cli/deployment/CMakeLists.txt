pomona_add_module(cli_deployment
  DEPENDS cli_common cli_network deployment
  PRIVATE_DEPENDS config files topology_import units)
