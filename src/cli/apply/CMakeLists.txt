pomona_add_module(cli_apply DEPENDS cli_common cli_tunnel workload PRIVATE_DEPENDS backup files units)
