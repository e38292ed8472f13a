pomona_add_module(cli_tunnel DEPENDS cli_common workload PRIVATE_DEPENDS backup files units)
