pomona_add_module(cli_deployment
  DEPENDS cli_common deployment
  PRIVATE_DEPENDS cli_network config files topology_import units)
