pomona_add_module(cli_tunnel
  DEPENDS backup cli_common workload
  PRIVATE_DEPENDS cli_network files paths prediction topology_import units)
