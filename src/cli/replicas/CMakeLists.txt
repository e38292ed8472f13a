pomona_add_module(cli_replicas DEPENDS cli_common PRIVATE_DEPENDS config deployment files lab)
