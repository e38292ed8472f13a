pomona_add_module(cli_lab DEPENDS cli_common PRIVATE_DEPENDS cli_policy files lab load_patterns testbed_verify units)
