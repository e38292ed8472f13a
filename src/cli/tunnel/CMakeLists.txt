pomona_add_module(cli_tunnel
  DEPENDS backup cli_common workload
  PRIVATE_DEPENDS absl::strings cli_network files paths prediction topology_import units)
