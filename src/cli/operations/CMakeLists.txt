pomona_add_module(cli_operations DEPENDS cli_common PRIVATE_DEPENDS cli_live_network units workload absl::time)
